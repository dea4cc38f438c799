"""A node's worker processes: starting, supervising and calling them."""

"""One node's process, which connects its services to peers, ports and background loops."""

"""The uploads' fragments on this node: writes, reads, repair and deletion."""

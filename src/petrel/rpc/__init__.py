"""Calls between nodes: addresses, the version handshake, frames and failure detection."""

"""What the clients of the public port may cost a node: descriptors, memory and CPU time.

A client is a token. All requests without a valid token are one client, ANONYMOUS. The package
knows nothing of routes or metadata. The acceptor runs in the node, and each connection in a byte
worker. journal/public-port.md has the reasons for the constants.
"""

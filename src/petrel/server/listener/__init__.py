"""What the clients of the public port may cost one process: descriptors, memory and CPU time.

A client is a token. All requests without a valid token are one client, ANONYMOUS. The package
knows nothing of routes or metadata. journal/public-port.md has the reasons for its constants.
"""

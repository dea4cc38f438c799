"""The documents and files from which a cluster recovers a lost history."""

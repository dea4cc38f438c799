"""The processes that carry a node's bytes: public connections, uploads, fragments and downloads.

A worker has no metadata and decides nothing, so its loss costs its clients a retry and no more.
"""

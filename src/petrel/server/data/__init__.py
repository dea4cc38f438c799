"""Fragments and blobs across the cluster: storing, reading, repair, archives and deletion."""

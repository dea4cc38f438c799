"""Waiting for teacher versions, and downloading, verifying and caching them."""

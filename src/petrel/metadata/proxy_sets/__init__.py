"""Proxy sets and their reference labels."""

"""Rounds and their uploads, from the opening to the close."""

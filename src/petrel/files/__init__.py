"""Durable file operations that sites and nodes share."""

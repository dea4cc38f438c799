"""Backups, restores and forks: continuing after a history is lost."""

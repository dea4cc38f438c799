"""Replicated immutable files: teachers, statistics, archived receipts and their index."""

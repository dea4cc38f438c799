"""A package, so that the shared cluster of conftest.py stops after its last test."""

"""The `petrel` command."""

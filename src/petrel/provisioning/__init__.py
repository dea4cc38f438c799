"""Creation and renewal of the files that nodes start from."""

"""The histories of versions and of sites, which the coordinator records after each publication."""

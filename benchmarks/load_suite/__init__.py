"""The load mode: full-size uploads and downloads at the lowest possible cost to the sender."""

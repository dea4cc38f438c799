"""The proxy images: packing them into shards, fetching them, and reading them verified."""

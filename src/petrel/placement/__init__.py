"""Which node owns a shard and stores a fragment, as pure functions."""

"""Shard layout, erasure coding, encryption and the on-disk stores."""

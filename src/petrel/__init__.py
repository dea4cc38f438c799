"""Petrel: federated distillation without moving scans or weights."""

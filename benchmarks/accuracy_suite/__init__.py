"""The experiments of benchmarks/accuracy.py."""

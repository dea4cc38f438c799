"""The experiments of benchmarks/departure_leak.py."""

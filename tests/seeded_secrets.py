"""Cluster secrets that depend only on the test's ID, so that a teacher's noise is reproducible.

`petrel cluster rotate-keys`, and `petrel cluster init` outside LocalCluster, draw random secrets
in their own processes unless those run SEEDED_COMMANDS_CODE. The fault suite keeps random secrets.
"""

import hashlib
import os
from collections import Counter
from types import SimpleNamespace

from petrel.aggregation import aggregator
from petrel.server import config
from petrel.simulation.local_cluster import LocalCluster

SEEDED_COMMANDS_CODE = """
import sys
if commands := {"init", "rotate-keys"}.intersection(sys.orig_argv):
    import os, random, types
    from petrel.server import config
    generator = random.Random(f"{os.environ['PYTEST_CURRENT_TEST']} {commands}")
    config.secrets = types.SimpleNamespace(token_hex=lambda count: generator.randbytes(count).hex())
"""
"""For a `sitecustomize.py`. A test that runs either command twice gets the same secrets twice."""

_draw_counts = Counter()


def draw_bytes(count):
    test_id = os.environ.get("PYTEST_CURRENT_TEST", "")
    if not test_id or test_id.startswith("tests/faults/"):
        return os.urandom(count)
    _draw_counts[test_id] += 1
    return hashlib.shake_256(f"{test_id} {_draw_counts[test_id]}".encode()).digest(count)


def replace_cluster_secret(cluster):
    """Edit the text, which every release's secrets.toml has in the same form."""
    previous = config.read_secrets(cluster.get_node_directory(0)).cluster_secret
    seeded = draw_bytes(32).hex()
    for index in range(cluster.node_count):
        path = cluster.get_node_directory(index) / config.SECRETS_FILE
        path.write_text(path.read_text().replace(previous, seeded))


def seed_secrets(monkeypatch):
    generator = SimpleNamespace(token_bytes=draw_bytes, token_hex=lambda n: draw_bytes(n).hex())
    monkeypatch.setattr(aggregator, "secrets", generator)
    monkeypatch.setattr(config, "secrets", generator)
    create_cluster = LocalCluster.__init__

    def create_seeded_cluster(cluster, *arguments, **options):
        create_cluster(cluster, *arguments, **options)
        replace_cluster_secret(cluster)

    monkeypatch.setattr(LocalCluster, "__init__", create_seeded_cluster)

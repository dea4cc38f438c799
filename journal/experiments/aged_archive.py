"""Time one node's blob reconciler for an hour without rounds, on a history of many rounds.

    PYTHONPATH=.:benchmarks python journal/experiments/aged_archive.py 720 8760

The history repeats the archived records of a real round under new numbers. Every blob but the
archive's pages is empty, and the hour is simulated. journal/cost-per-round.md has the results.
"""

import asyncio
import sys
import tempfile
import time
from pathlib import Path
from types import SimpleNamespace

import msgspec
import numpy as np
from interfaces import SETTINGS
from msgspec.structs import replace

from petrel import Client
from petrel.etcd.transaction import Transaction
from petrel.metadata import records
from petrel.metadata.teachers.publication import ROUNDS_PER_ARCHIVE_PAGE, get_page_index
from petrel.server.blobs import reconciler
from petrel.simulation.local_cluster import LocalCluster
from tests.server.isolated_node import run_metadata_store
from tests.server.test_blob_reconciler import IsolatedNode

LOOP_IDLE_SECONDS = 15


def create_real_page(directory):
    settings = SETTINGS | {"storage.kept_state_count": 1}
    with LocalCluster(directory / "cluster", 1, 1000, 20, settings) as cluster:
        clients = [Client(site, state_directory=directory) for site in cluster.add_sites("ab")]
        for _ in range(6):
            for client in clients:
                receipt = client.upload_predictions(np.random.default_rng().random((1000, 20)))
            client.wait_for_teacher(receipt.round)
        time.sleep(2)
    path = max(cluster.get_data_directory(0).glob("blobs/index-*"))
    return msgspec.json.decode(path.read_bytes(), type=records.ArchivePage)


async def measure_history(directory, page, round_count):
    archived, version = page.rounds[-1], page.versions[-1]
    async with run_metadata_store() as store:
        node = IsolatedNode(directory, store)
        for first in range(1, round_count + 1, ROUNDS_PER_ARCHIVE_PAGE):
            numbers = range(first, round_count + 1)[:ROUNDS_PER_ARCHIVE_PAGE]
            rounds = [replace(archived, round=replace(archived.round, number=n)) for n in numbers]
            manifests = [replace(version.manifest, version=n, round=n) for n in numbers]
            versions = [
                replace(version, manifest_json=msgspec.Raw(msgspec.json.encode(manifest)))
                for manifest in manifests
            ]
            content = msgspec.json.encode(replace(page, rounds=rounds, versions=versions))
            name = node.blob_store.write_blob("index", numbers[-1], content)
            pointer = records.ArchivePointer(numbers[-1], numbers[-1], name.sha256)
            index = get_page_index(first)
            await store.run_transaction(Transaction.put, records.ARCHIVE, index, pointer)
        names = await node.reconciler.list_referenced_blobs(await store.read_snapshot())
        for name in names:
            (directory / "blobs" / str(name)).touch()
        await node.reconciler.reconcile_blobs()
        pass_seconds, start_time = [], time.monotonic()
        for offset in range(LOOP_IDLE_SECONDS, 3601, LOOP_IDLE_SECONDS):
            reconciler.time = SimpleNamespace(monotonic=lambda now=start_time + offset: now)
            initial_seconds = time.process_time()
            await node.reconciler.reconcile_blobs()
            pass_seconds.append(time.process_time() - initial_seconds)
        reconciler.time = time
        assert node.reconciler.repair_backlog == 0
    print(
        f"{round_count} rounds, {len(names)} blobs: {sum(pass_seconds):.2f} core-s an hour, "
        f"longest pass {max(pass_seconds):.3f} core-s"
    )


with tempfile.TemporaryDirectory() as root:
    real_page = create_real_page(Path(root))
    for count in sys.argv[1:]:
        Path(root, count).mkdir()
        asyncio.run(measure_history(Path(root, count), real_page, int(count)))

"""Seeded rounds of the real gateway and publisher, with lost messages, nodes and workers."""

import asyncio
import hashlib
import io
import json
import os
import random
import time
from collections import Counter, defaultdict
from datetime import UTC, datetime

import numpy as np
import pytest

from petrel.aggregation import Aggregator
from petrel.metadata.access import enrolment
from petrel.metadata.cluster import migrations
from petrel.metadata.rounds import attempts
from petrel.metadata.rounds.queries import get_newest_round
from petrel.metadata.teachers import publication
from petrel.protocol.codes import decode_codes
from petrel.protocol.errors import ApiError
from petrel.protocol.operator.sites import NewSite, SiteEnrolment
from petrel.protocol.settings import Settings, override_settings
from petrel.server.blobs.receipts import compute_key_digests
from petrel.server.blobs.teacher_blobs import get_teacher_blobs
from petrel.server.methods.uploads import ResumeRequest
from petrel.server.upload.messages import BodyDescription
from tests.server.simulated_cluster import InlineExecutorLoop, SimulatedCluster

pytestmark = pytest.mark.usefixtures("collect_simulated_nodes")

NODE_COUNT, SITE_COUNT, ROUND_COUNT, SHAPE = 5, 6, 4, (96, 2)
MAX_VIRTUAL_SECONDS = 3000
SEED_COUNT = int(os.environ.get("PETREL_SIMULATION_SEED_COUNT", "5"))
SETTINGS = override_settings(
    Settings(),
    {
        "round.period_seconds": 0,
        "round.window_seconds": 86400,
        "aggregation.min_contributors": 4,
        "aggregation.noise_sigma_logits": 1.6,
        "aggregation.shard_cell_count": 64,
    },
)
TRUTH = np.random.default_rng(0).normal(-1, 2, SHAPE)


def create_predictions(site_index, upload_index):
    logits = TRUTH + np.random.default_rng([site_index, upload_index]).normal(0, 0.5, SHAPE)
    return (1 / (1 + np.exp(-logits))).astype(np.float16)


class Scenario:
    """Each site uploads once per round, and sends each upload again after its receipt."""

    def __init__(self, path, generator, monkeypatch):
        self.generator = generator
        self.cluster = SimulatedCluster(path, NODE_COUNT, SHAPE, SETTINGS, generator, monkeypatch)
        self.predictions = defaultdict(dict)
        """By the round of the receipt, and the site's index."""
        self.error_counts = Counter()

    async def call_with_retries(self, call):
        while True:
            try:
                return await call(self.generator.choice(self.cluster.nodes))
            except ApiError as error:
                self.error_counts[type(error).__name__] += 1
                await asyncio.sleep(self.generator.uniform(0, 2))

    async def enrol_sites(self, node):
        sites = SiteEnrolment([NewSite(str(i), f"{i:064x}") for i in range(SITE_COUNT)])
        findings = node.core.directory.config.proxy_set.findings
        await node.core.store.run_transaction(
            enrolment.enrol_sites, sites, findings, "admin", datetime.now(UTC)
        )

    async def send_upload(self, node, site_index, upload_index):
        buffer, name, key = io.BytesIO(), str(site_index), f"key-{upload_index}"
        np.save(buffer, create_predictions(site_index, upload_index))
        body = buffer.getvalue()
        number = get_newest_round(await node.core.store.read_snapshot()).number
        digest = compute_key_digests(node.core.keyring, name, key)
        started = await node.uploads.gateway.start_upload(
            attempts.UploadRequest(name, f"{site_index:064x}", number, key, digest),
            BodyDescription("", len(body), hashlib.sha256(body).hexdigest()),
            await self.cluster.select_writer(node),
        )
        for offset, chunk in [(0, body[:300]), (300, body[300:])]:
            step = ResumeRequest(name, started.progress.upload_id, offset)
            outcome = await node.uploads.resume_router.resume_upload(
                node.core.peers.node_index, step, chunk
            )
        return json.loads(outcome.receipt)

    async def run_site(self, site_index):
        for index in range(ROUND_COUNT):

            def send_upload(node, index=index):
                return self.send_upload(node, site_index, index)

            receipt = await self.call_with_retries(send_upload)
            assert site_index not in self.predictions[receipt["round"]], "two uploads in a round"
            self.predictions[receipt["round"]][site_index] = create_predictions(site_index, index)
            await asyncio.sleep(self.generator.uniform(0, 10))
            assert await self.call_with_retries(send_upload) == receipt, "a retry counts again"

    async def cut_off_nodes(self):
        while True:
            await asyncio.sleep(self.generator.uniform(0, 15))
            count = self.generator.randint(0, NODE_COUNT // 2)
            self.cluster.cut_off_nodes = set(self.generator.sample(range(NODE_COUNT), count))

    async def kill_byte_workers(self):
        while True:
            await asyncio.sleep(self.generator.uniform(0, 1))
            self.cluster.kill_byte_worker()

    async def read_labels(self, version):
        async def read_codes(node):
            manifest = await node.catalog.archive.find_manifest(
                await node.core.store.read_snapshot(), version
            )
            return await node.core.blobs.read_range(get_teacher_blobs(manifest)["codes"])

        while publication.get_latest_version(self.cluster.etcd.snapshot) < version:
            await asyncio.sleep(1)
        codes = await self.call_with_retries(read_codes)
        return decode_codes(np.frombuffer(codes, np.uint8).reshape(SHAPE))

    async def run(self):
        """Return each version's labels."""
        async with asyncio.timeout(MAX_VIRTUAL_SECONDS), asyncio.TaskGroup() as group:
            tasks = self.cluster.start_nodes(group)
            while not migrations.is_current(self.cluster.etcd.snapshot):
                await asyncio.sleep(1)
            await self.call_with_retries(self.enrol_sites)
            tasks.append(group.create_task(self.cut_off_nodes()))
            tasks.append(group.create_task(self.kill_byte_workers()))
            await asyncio.gather(*map(self.run_site, range(SITE_COUNT)))
            labels = [await self.read_labels(index + 1) for index in range(ROUND_COUNT)]
            for task in tasks:
                task.cancel()
        return labels


def run_scenario(seed, path, scenario_class=Scenario):
    generator, start_time = random.Random(seed), time.time()
    random.seed(seed)

    async def create_scenario():
        return scenario_class(path, generator, monkeypatch)

    with (
        pytest.MonkeyPatch.context() as monkeypatch,
        asyncio.Runner(loop_factory=lambda: InlineExecutorLoop(generator)) as runner,
    ):
        loop = runner.get_loop()
        monkeypatch.setattr(time, "monotonic", loop.time)
        monkeypatch.setattr(time, "time", lambda: start_time + loop.time())
        scenario = runner.run(create_scenario())
        return scenario, runner.run(scenario.run())


def test_every_teacher_is_that_of_its_receipts(tmp_path):
    error_counts = Counter()
    for seed in range(SEED_COUNT):
        scenario, teachers = run_scenario(seed, tmp_path / str(seed))
        secret = scenario.cluster.nodes[0].core.keyring.get_secret(1)
        aggregator = Aggregator(SITE_COUNT, *SHAPE, settings=SETTINGS.aggregation, secret=secret)
        for number, labels in enumerate(teachers, 1):
            expected = aggregator.combine_round(scenario.predictions[number])
            assert labels.tobytes() == expected.tobytes(), f"seed {seed}, round {number}"
            assert not np.isnan(labels).all()
        error_counts += scenario.error_counts
    assert error_counts["UnavailableError"] + error_counts["NotDurableError"] > 0


def test_forgotten_idempotency_keys_are_detected(tmp_path, monkeypatch):
    monkeypatch.setattr(attempts, "find_saved_round", lambda *arguments: None)
    with pytest.RaisesGroup(pytest.RaisesExc(AssertionError, match="a retry counts again")):
        run_scenario(0, tmp_path)

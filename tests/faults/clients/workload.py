"""The continuous load: sites that upload in every round, and readers on every node."""

import asyncio
from contextlib import suppress
from functools import partial

from petrel.metadata.rounds.schedule import ARRIVAL_GRACE
from tests.faults.clients.hostile_traffic import HOSTILE_BEHAVIOURS
from tests.faults.clients.sender import Sender

LATE_UPLOAD_PROBABILITY = 0.02
HEDGE_DELAY_SECONDS = 0.5


class Workload:
    """In each round, each of `hostile_behaviours` is applied by a site with probability 1/2."""

    def __init__(self, sender: Sender, hostile_behaviours=HOSTILE_BEHAVIOURS, spread_seconds=0.8):
        self._sender = sender
        self._recorder = sender.recorder
        self._progress = sender.progress
        self._random = sender.random
        self._hostile_behaviours = hostile_behaviours
        self._spread_seconds = spread_seconds

    def start(self):
        self.start_readers()
        self.start_sites(self._sender.deployment.site_names)

    def start_readers(self):
        for loop in (self._poll_round, self._follow_versions, self._read_at_random):
            self._sender.start_task(loop())

    def start_sites(self, site_names):
        for site in site_names:
            self._sender.start_task(self._run_site(site))

    async def _run_site(self, site):
        round_number = 0
        while True:
            await self._progress.wait_for_change(
                lambda previous=round_number: self._progress.open_round > previous
            )
            round_number = self._progress.open_round
            await self._upload_in_round(site, round_number)

    async def _upload_in_round(self, site, round_number):
        sender = self._sender
        upload = sender.create_upload(site)
        if self._random.random() < LATE_UPLOAD_PROBABILITY * self._spread_seconds:
            window_seconds = sender.deployment.settings.round.window_seconds
            # The round closes ARRIVAL_GRACE after its deadline, and the upload must race that.
            delay_seconds = window_seconds * self._random.uniform(0.9, 1.05)
            await asyncio.sleep(delay_seconds + ARRIVAL_GRACE.total_seconds())
        else:
            await asyncio.sleep(self._random.uniform(0, self._spread_seconds))
        site_count = len(sender.deployment.site_names)
        if self._random.random() < len(self._hostile_behaviours) / site_count / 2:
            await self._random.choice(self._hostile_behaviours)(sender, round_number, upload)
        send_whole_body = partial(sender.send_upload, delay=HEDGE_DELAY_SECONDS)
        send = self._random.choice([send_whole_body] * 3 + [sender.send_resumable_upload])
        operation = await send(round_number, upload)
        if operation.error_code == "round_closed":
            # A job that reads the round number again and retries with the same key.
            sender.start_task(sender.send_upload(round_number + 1, upload))
        sender.start_task(
            self._recorder.read_receipt_by_key(site, sender.choose_node(), upload.key)
        )

    async def _poll_round(self):
        sender = self._sender
        while True:
            request = self._recorder.read_round(sender.choose_site(), sender.choose_node())
            await sender.wait_for_tasks([request], timeout=0.3)
            await asyncio.sleep(min(0.1, self._spread_seconds))

    async def _follow_versions(self):
        """Ask every node for the latest version as soon as one node has reported a new one."""
        sender, recorder = self._sender, self._recorder
        while True:
            version = self._progress.latest_version
            sender.start_task(
                recorder.read_latest(sender.choose_site(), sender.choose_node(), version)
            )
            with suppress(TimeoutError):
                await asyncio.wait_for(
                    self._progress.wait_for_change(
                        lambda previous=version: self._progress.latest_version > previous
                    ),
                    timeout=1,
                )
                for node_index in sender.deployment.node_indices:
                    site = sender.choose_site()
                    sender.start_task(recorder.read_latest(site, node_index))
                    sender.start_task(
                        self._download_version(site, node_index, self._progress.latest_version)
                    )

    async def _read_at_random(self):
        sender, recorder = self._sender, self._recorder
        while True:
            site, node_index = sender.choose_site(), sender.choose_node()
            # Versions and rounds include the next one, which must not be visible yet.
            version = self._choose_recent(self._progress.latest_version + 1)
            round_number = self._choose_recent(self._progress.open_round + 1)
            requests = [
                recorder.read_latest(site, node_index),
                recorder.read_receipt(site, node_index, round_number),
                recorder.read_manifest(site, node_index, version),
                self._download_version(site, node_index, version),
            ]
            await sender.wait_for_tasks(requests, timeout=0.3)
            await asyncio.sleep(0.15)

    def _choose_recent(self, maximum):
        return self._random.randint(self._random.choice([1, max(1, maximum - 2)]), maximum)

    async def _download_version(self, site, node_index, version):
        file_name = self._random.choice(["labels.npy", "codes", "patch", "provisional"])
        byte_range = None
        if file_name in ("labels.npy", "codes") and self._random.random() < 0.5:
            image_count, finding_count = self._sender.deployment.shape
            byte_range = tuple(sorted(self._random.sample(range(image_count * finding_count), 2)))
        await self._recorder.download_file(site, node_index, version, file_name, byte_range)

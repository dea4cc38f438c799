"""The queue in which a node computes old versions for downloads, in virtual time."""

import asyncio
from contextlib import suppress
from datetime import UTC, datetime
from types import SimpleNamespace

import pytest

from petrel.server.blobs import teacher_codes
from petrel.server.http import teachers
from petrel.server.http.exchange import EXCHANGE
from petrel.server.http.teacher_reader import TeacherReader
from petrel.storage.blob_store import BlobMissingError
from tests.metadata.simulated_etcd import Snapshot, VirtualTimeLoop

COMPUTATION_SECONDS = 1


class PatchArchive:
    """Every version is stored as patches."""

    async def find_version(self, snapshot, number):
        names = dict.fromkeys(["version", "sha256", "codes_sha256"], number)
        manifest = SimpleNamespace(
            **names, parent_version=None, proxy_set="", image_count=8, findings=["finding"]
        )
        manifest.published_at = datetime.now(UTC)
        return SimpleNamespace(has_codes=False, manifest=manifest)


class TimedCodes(teacher_codes.TeacherCodes):
    """The real queue, around a computation that only takes time."""

    def __init__(self, store):
        super().__init__(store, PatchArchive(), None, None, None)
        self.computed_versions, self.stall_seconds = [], 0

    async def _compute_file(self, number, name):
        await asyncio.sleep(COMPUTATION_SECONDS + self.stall_seconds)
        self.computed_versions.append(number)

    async def _read_computed(self, name, start, stop):
        if name not in self.computed_versions:
            raise BlobMissingError(str(name))
        return bytes(8)[start:stop]


class Downloads:
    def __init__(self):
        store = SimpleNamespace(snapshot=Snapshot())
        self.codes = TimedCodes(store)
        reader = TeacherReader(None, self.codes)
        self._handlers = teachers.TeacherHandlers(store, PatchArchive(), reader, None)
        self._handlers._get_idle_timeout = lambda: 60

    async def time_download(self, client, version, base=None):
        """Return the seconds until the first byte of the labels, or of the patch from `base`."""
        loop, request = (
            asyncio.get_running_loop(),
            {EXCHANGE: SimpleNamespace(client=client, head=SimpleNamespace(shared_tokens=()))},
        )
        started_at = loop.time()
        if base is None:
            await self._handlers.get_teacher_labels(request, version)
        else:
            await self._handlers.get_teacher_patch(request, version, base)
        return loop.time() - started_at


@pytest.fixture
def runner(monkeypatch):
    with asyncio.Runner(loop_factory=VirtualTimeLoop) as runner:
        monkeypatch.setattr(
            teacher_codes, "time", SimpleNamespace(monotonic=runner.get_loop().time)
        )
        monkeypatch.setattr(teacher_codes, "get_teacher_blobs", lambda m: {"codes": m.version})
        monkeypatch.setattr(teachers, "send_file", lambda *_: asyncio.sleep(0))
        yield runner


@pytest.mark.parametrize("base", [None, 99], ids=["labels", "patch"])
def test_abandoned_downloads_leave_the_queue(runner, base):
    downloads = Downloads()
    for version in range(10, 70):
        with suppress(TimeoutError):
            runner.run(asyncio.wait_for(downloads.time_download("first", version, base), 0.3))

    assert runner.run(downloads.time_download("second", 2)) <= 6 * COMPUTATION_SECONDS


def test_concurrent_downloads_of_one_token_take_one_turn(runner):
    downloads = Downloads()

    async def download_after_others():
        others = asyncio.gather(*(downloads.time_download("first", v) for v in range(10, 26)))
        await asyncio.sleep(0.1)
        delays = await asyncio.gather(*(downloads.time_download(name, 2) for name in "abc"))
        await others
        return max(delays)

    assert runner.run(download_after_others()) <= 6 * COMPUTATION_SECONDS
    assert sorted(downloads.codes.computed_versions) == [2, *range(10, 26)]


def test_stall_does_not_lengthen_the_pause_after_a_computation(runner):
    downloads = Downloads()
    downloads.codes.stall_seconds = 45
    runner.run(downloads.time_download("first", 1))
    downloads.codes.stall_seconds = 0

    assert runner.run(downloads.time_download("second", 2)) <= 6 * COMPUTATION_SECONDS

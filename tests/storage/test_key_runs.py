"""The key index and the index of a round's archived receipts, against dictionaries."""

import random

import msgspec
import pytest

from petrel.metadata.records import KeyRun, ReceiptArchive
from petrel.server.blobs.key_index import extend_index, find_indexed_round
from petrel.server.blobs.receipt_files import ReceiptFiles
from petrel.storage import key_runs
from petrel.storage.blob_store import BlobStore
from tests.expected_failures import expect_failure


class LocalBlobs:
    """Stands in for the ReplicatedBlobs of a single node."""

    def __init__(self, directory):
        self.store = BlobStore(directory / "blobs", directory / "tmp")
        self.read_sizes = []

    async def replicate_blob(self, kind, round_number, content):
        return self.store.write_blob(kind, round_number, content), {0: 1}

    async def ensure_blob(self, name):
        self.store.verify_blob(name)

    async def read_range(self, name, start=0, stop=2**40):
        content = self.store.read_range(name, start, stop)
        self.read_sizes.append(len(content))
        return content


@pytest.fixture
def blobs(tmp_path, monkeypatch):
    monkeypatch.setattr("os.fsync", lambda _: None)
    monkeypatch.setattr("os.fdatasync", lambda _: None)
    return LocalBlobs(tmp_path)


@pytest.mark.parametrize(
    ("partition_entry_count", "max_entry_count", "max_read_count"),
    [(2**20, 2**24, 6), (500, 2**24, 6), (500, 3000, 12)],
)
async def test_merged_runs_find_every_digest_and_no_other(
    blobs, monkeypatch, partition_entry_count, max_entry_count, max_read_count
):
    monkeypatch.setattr(key_runs, "PARTITION_ENTRY_COUNT", partition_entry_count)
    monkeypatch.setattr(key_runs, "MAX_ENTRY_COUNT", max_entry_count)
    generator, runs, expected = random.Random(0), [], {}
    for round_number in range(1, 301):
        entry_count = generator.choice([0, 1, 40, 200])
        entries = [(generator.randbytes(12).hex(), round_number) for _ in range(entry_count)]
        expected.update(entries)
        runs, acknowledgements = await extend_index(blobs, runs, entries, round_number)
        assert len(acknowledgements) == runs[-1].partition_count
        assert sum(run.entry_count for run in runs) == len(expected)
        assert max(run.entry_count for run in runs) < 1.2 * partition_entry_count
    for digest in generator.sample(sorted(expected), 500):
        assert await find_indexed_round(blobs, runs, digest) == expected[digest]
        blobs.read_sizes.clear()
        assert await find_indexed_round(blobs, runs, generator.randbytes(12).hex()) is None
        assert len(blobs.read_sizes) <= max_read_count


async def test_digests_with_zero_bytes_and_at_partition_bounds_are_distinct(blobs, monkeypatch):
    monkeypatch.setattr(key_runs, "PARTITION_ENTRY_COUNT", 3)
    digests = ["00" * 12, "00" * 11 + "01", "01" + "00" * 11]
    digests += ["7f" + "ff" * 11, "80" + "00" * 11, "ff" * 12]
    entries = [(digest, index + 1) for index, digest in enumerate(digests)]
    runs, _ = await extend_index(blobs, [], entries, 6)
    assert [run.entry_count for run in runs] == [4, 2]
    assert [(d, await find_indexed_round(blobs, runs, d)) for d in digests] == entries


async def test_run_of_format_4_is_one_partition(blobs):
    digest = "ab" * 12
    name, _ = await blobs.replicate_blob("keys", 7, bytes.fromhex(digest) + b"\7\0\0\0")
    record = {"last_round": 7, "entry_count": 1, "sha256": name.sha256}
    assert await find_indexed_round(blobs, [msgspec.convert(record, KeyRun)], digest) == 7


@pytest.mark.parametrize("site_count", [0, 1, 300])
async def test_each_archived_receipt_is_read_alone(blobs, site_count):
    generator = random.Random(0)
    names = [f"site-é{number}" for number in generator.sample(range(1000), site_count)]
    receipts = {name: generator.randbytes(generator.randrange(200, 400)) for name in names}
    content = msgspec.msgpack.encode(ReceiptArchive(5, receipts, b"details"))
    (name, _), files = await blobs.replicate_blob("receipts", 1, content), ReceiptFiles(blobs)
    for absent_name in ("a", "site", "site-é", "site-é9990", "z" * 64):
        assert await files.find_receipt(name, absent_name) is None
    assert {each: await files.find_receipt(name, each) for each in names} == receipts
    assert blobs.read_sizes == [len(content), *map(len, receipts.values())]


@expect_failure("a lookup reads every run, and runs of MAX_ENTRY_COUNT are never merged")
async def test_lookup_reads_no_more_files_after_a_year_than_in_its_first_quarter(
    blobs, monkeypatch
):
    """Each entry stands for an hourly round of 20,000 sites. They are archived daily."""
    monkeypatch.setattr(key_runs, "MAX_ENTRY_COUNT", key_runs.MAX_ENTRY_COUNT // 20_000)
    generator, runs, read_counts = random.Random(0), [], []
    for day in range(1, 366):
        entries = [(generator.randbytes(12).hex(), day) for _ in range(24)]
        runs, _ = await extend_index(blobs, runs, entries, day)
        blobs.read_sizes.clear()
        await find_indexed_round(blobs, runs, generator.randbytes(12).hex())
        read_counts.append(len(blobs.read_sizes))
    assert read_counts[-1] <= max(read_counts[:91])

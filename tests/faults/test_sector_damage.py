"""A node looks for damage on its disk, not in the page cache."""

import fcntl
import os
import struct

import pytest

from petrel.storage.fragment_index import ENTRY_FIELDS
from petrel.storage.fragment_store import (
    RECORD_HEADER_SIZE,
    AttemptKey,
    Extent,
    FragmentStore,
    build_header,
)
from tests.admin.operator_support import wait_until
from tests.admin.small_network import start_small_network
from tests.faults.testbed.commands import run_command
from tests.faults.testbed.disk import Disk

FIBMAP = 1
BLOCK_SIZE = 4096
DAMAGE = b"damaged!"


def locate_first_block(path):
    with path.open("rb") as file:
        return BLOCK_SIZE * struct.unpack("i", fcntl.ioctl(file, FIBMAP, bytes(4)))[0]


def find_first_record(log_path):
    """Return the attempt and the extent of the record that starts an undamaged log."""
    content = log_path.read_bytes()
    encoded_id, offset, _, _ = ENTRY_FIELDS.unpack_from(log_path.with_suffix(".index").read_bytes())
    name = AttemptKey(int(log_path.parent.name), encoded_id.decode())
    fragments = (memoryview(content)[RECORD_HEADER_SIZE:stop] for stop in range(len(content) + 1))
    fragment = next(f for f in fragments if content.startswith(build_header(name, offset, f)))
    return {name: [Extent(offset, len(fragment))]}


@pytest.mark.isolated
def test_only_copies_are_rewritten_from_the_page_cache(tmp_path):
    run_command("ip", "link", "set", "lo", "up")
    Disk(tmp_path / "disk")
    with (
        start_small_network(tmp_path / "disk", 1) as network,
        (tmp_path / "disk.img").open("r+b") as image,
    ):
        cluster = network.cluster
        network.publish_round()
        network.upload_round()
        data_path = cluster.get_data_directory(0)
        patterns = "fragments/2/*.log", "blobs/codes-*"
        log_path, blob_path = paths = [next(data_path.glob(pattern)) for pattern in patterns]

        def list_damaged_paths():
            return [
                p for p in paths if os.pread(image.fileno(), 8, locate_first_block(p)) == DAMAGE
            ]

        cluster.kill_node(0)
        store, record = FragmentStore(data_path / "fragments"), find_first_record(log_path)
        for path in paths:
            path.read_bytes()
            os.pwrite(image.fileno(), DAMAGE, locate_first_block(path))
        assert list_damaged_paths() == paths
        assert store.find_damaged_extents(record) == record
        # A start scrubs at once, and the page cache outlives the process.
        cluster.start_node(0)
        wait_until(lambda: blob_path not in list_damaged_paths())
        # A log keeps its damaged record, and another log gets the copy.
        wait_until(lambda: not store.find_damaged_extents(record))
        cluster.wait_until_ready()

        cluster.kill_node(0)
        for path in [*log_path.parent.iterdir(), blob_path]:
            with path.open("rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        cluster.start_node(0)
        cluster.wait_until_ready()
        assert network.close_round(2) == 2
        assert network.operator.transport.send_request("GET", "/v1/teachers/1/codes").status == 200

"""A node looks for damage on its disk, not in the page cache."""

import fcntl
import os
import struct

import pytest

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
        paths = [next(data_path.glob(pattern)) for pattern in ("fragments/2/*", "blobs/codes-*")]

        def list_damaged_paths():
            return [
                p for p in paths if os.pread(image.fileno(), 8, locate_first_block(p)) == DAMAGE
            ]

        cluster.kill_node(0)
        for path in paths:
            path.read_bytes()
            os.pwrite(image.fileno(), DAMAGE, locate_first_block(path))
        assert list_damaged_paths() == paths
        # A start scrubs at once, and the page cache outlives the process.
        cluster.start_node(0)
        wait_until(lambda: not list_damaged_paths())
        cluster.wait_until_ready()

        cluster.kill_node(0)
        for path in paths:
            with path.open("rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        cluster.start_node(0)
        cluster.wait_until_ready()
        assert network.close_round(2) == 2
        assert network.operator.transport.send_request("GET", "/v1/teachers/1/codes").status == 200

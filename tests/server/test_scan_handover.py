"""A collusion scan keeps its finished work when its coordinator changes, or when it has several."""

import pytest

from tests.admin.operator_support import wait_until
from tests.server import test_scan_interruptions as interruptions
from tests.server.test_scan_interruptions import check_teacher, count_outcomes, upload_round

pytestmark = pytest.mark.slow
cluster, sites = interruptions.cluster, interruptions.sites

HANDOVER_GATES = """
    from petrel.rpc.peers import Peers
    from petrel.server.publishing.scan_coordinator import ScanCoordinator

    get_coordinator = Peers.get_coordinator
    scan_shard, select_images = ScanWorker._scan_shard, ScanCoordinator._select_images

    def append_event(name, *values):
        with Path(__file__).with_name(name).open("a") as file:
            file.write(" ".join(map(str, values)) + "\\n")

    def get_assigned_coordinator(peers):
        for path in Path(__file__).parent.glob("coordinator-*"):
            return int(path.name.removeprefix("coordinator-"))
        return get_coordinator(peers)

    async def scan_and_log_shard(worker, progress, shard_index):
        await scan_shard(worker, progress, shard_index)
        append_event("scanned-shards", worker._peers.node_index, shard_index)

    async def select_images_and_wait(coordinator, *arguments):
        shards_by_node = await select_images(coordinator, *arguments)
        append_event("selections", coordinator._peers.node_index)
        while Path(__file__).with_name("search").exists():
            await asyncio.sleep(0.02)
        return shards_by_node

    async def log_and_check_round(checker, number):
        append_event("checks", os.getpid())
        await check_round_after_gate(checker, number)

    Peers.get_coordinator, ScanWorker._scan_shard = get_assigned_coordinator, scan_and_log_shard
    ScanCoordinator._select_images = select_images_and_wait
    UploadChecker.check_round = log_and_check_round
"""


@pytest.fixture(autouse=True)
def add_handover_gates(monkeypatch):
    monkeypatch.setattr(interruptions, "GATES", interruptions.GATES + HANDOVER_GATES)


def read_events(path):
    return path.read_text().splitlines() if path.exists() else []


def test_later_coordinators_repeat_no_finished_shard_or_search(tmp_path, cluster, sites):
    """Node 0 selects, node 1 takes over while node 0's attempt continues, and node 2 finishes."""
    (tmp_path / "coordinator-0").touch()
    upload_round(sites, shift=0)
    wait_until(lambda: count_outcomes(cluster)["completed"])
    for name in ("scanned-shards", "selections", "checks"):
        (tmp_path / name).unlink()
    for name in ("search", "check"):
        (tmp_path / name).touch()

    upload_round(sites, shift=6)
    wait_until(lambda: "0" in read_events(tmp_path / "selections"))
    (tmp_path / "coordinator-0").rename(tmp_path / "coordinator-1")
    wait_until(lambda: "1" in read_events(tmp_path / "selections"))
    (tmp_path / "search").unlink()
    wait_until(lambda: read_events(tmp_path / "checks"))
    (tmp_path / "coordinator-1").rename(tmp_path / "coordinator-2")
    wait_until(lambda: str(cluster.get_process_id(2)) in read_events(tmp_path / "checks"))

    scanned_shards = read_events(tmp_path / "scanned-shards")
    assert len(scanned_shards) == len(set(scanned_shards))
    assert "2" not in read_events(tmp_path / "selections")
    (tmp_path / "check").unlink()
    upload_round(sites, shift=0)
    check_teacher(cluster, sites, [0, 6, 0])

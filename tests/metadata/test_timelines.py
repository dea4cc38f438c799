"""Which logs and checksums count as another history, and what a node then does with its data."""

import asyncio

import pytest

from petrel.etcd.client import encode_key, encode_prefix
from petrel.etcd.supervisor.key_hashes import find_hash_conflict
from petrel.etcd.supervisor.member_directory import MemberDirectory
from petrel.etcd.supervisor.messages import KeyHash
from petrel.etcd.supervisor.timelines import (
    LogEnd,
    Timeline,
    find_divergence,
    get_first_term,
    select_history,
)
from tests.metadata.member_cluster import MemberCluster, retry_request

TERM_1, TERM_2 = get_first_term(1), get_first_term(2)
FIRST = Timeline("first", 3, 40, lost_nodes=())
WITHOUT_NODE_0 = Timeline("second", TERM_1 + 1, 100, lost_nodes=(0,), is_rollback=True)
HISTORY = {1: FIRST, 2: WITHOUT_NODE_0}


@pytest.mark.parametrize(
    ("node_index", "log", "own_history", "is_diverged"),
    [
        (0, LogEnd(TERM_2 + 1, 500, 500, (TERM_2 + 1, 500)), HISTORY, False),
        (0, LogEnd(TERM_1 + 1, 100, 100, (TERM_1 + 1, 100)), {1: FIRST}, False),
        (0, LogEnd(3, 40, 40, (3, 40)), {}, False),
        (0, LogEnd(TERM_1 + 1, 101, 100, (TERM_1 + 1, 101)), {1: FIRST}, True),
        (0, LogEnd(TERM_1 + 2, 90, 80, (TERM_1 + 2, 90)), {}, True),
        (1, LogEnd(TERM_1 + 1, 101, 100, (TERM_1 + 1, 101)), {1: FIRST}, False),
        (1, LogEnd(TERM_1 + 1, 101, 101, (TERM_1 + 1, 101)), {1: FIRST}, True),
        (1, LogEnd(3, 60, 60, (3, 60)), {}, True),
        (
            1,
            LogEnd(TERM_1 + 1, 50, 50, (TERM_1 + 1, 50)),
            {1: FIRST._replace(recovery_id="other")},
            True,
        ),
        (1, LogEnd(TERM_2 + 6, 50, 50, (TERM_2 + 6, 50)), HISTORY, True),
    ],
)
def test_log_is_compared_with_the_recovery_that_followed_it(
    node_index, log, own_history, is_diverged
):
    reason = find_divergence(node_index, log, own_history, HISTORY, cluster_term=TERM_2 + 5)
    assert (reason is not None) == is_diverged


def test_selected_history_has_no_recovery_that_wrote_nothing():
    assert select_history([{}, HISTORY], TERM_1 + 1) == {1: FIRST}
    assert select_history([HISTORY], 3) == {}
    assert select_history([{1: FIRST}], TERM_2) is None


def test_changed_history_file_reads_as_empty(tmp_path):
    directory = MemberDirectory(tmp_path, tmp_path / "token")
    directory.write_history(HISTORY)
    assert directory.read_history() == HISTORY
    path = tmp_path / "history.json"
    path.write_bytes(path.read_bytes().replace(b"first", b"fitst"))
    assert directory.read_history() == {}


@pytest.mark.parametrize(
    ("peer_hashes", "is_conflict"),
    [
        ([KeyHash(9, 2, 7), KeyHash(9, 2, 7)], True),
        ([KeyHash(8, 2, 6), KeyHash(7, 0, 5)], True),
        ([KeyHash(8, 2, 6), KeyHash(9, 2, 7)], False),
        ([KeyHash(9, 3, 7), KeyHash(9, 3, 7)], False),
    ],
)
def test_quorum_with_another_checksum_or_an_earlier_revision_is_a_conflict(
    peer_hashes, is_conflict
):
    assert bool(find_hash_conflict(KeyHash(9, 2, 1), peer_hashes, quorum_size=2)) == is_conflict


async def test_node_keeps_commits_that_the_cluster_lacks(tmp_path):
    async with MemberCluster(tmp_path, 3) as cluster:
        await cluster.leave_receipts_on_first_of_three_nodes()
        cluster.start(1, 2)
        await cluster.wait_for_status(1, "nodes [0] do not answer and may")
        await cluster.supervisors[1].declare_lost([0])
        await cluster.wait_until_serving()
        member_path = cluster.get_etcd_path(0) / "member"
        files = {path: path.stat().st_mtime_ns for path in member_path.rglob("*")}

        cluster.start(0)
        await cluster.wait_for_status(0, "holds commits that the cluster lacks")
        await cluster.kill(0, 1, 2)
        cluster.start(0, 1, 2)
        await cluster.wait_until_serving(1, 2)
        assert cluster.supervisors[0].is_diverged and cluster.find_etcd_process(0) is None
        assert {path: path.stat().st_mtime_ns for path in member_path.rglob("*")} == files

        cluster.receipts.clear()
        await cluster.write_receipts(1)
        await cluster.kill(0)
        cluster.erase_disk(0)
        cluster.start(0)
        await cluster.check_receipts()


async def restart_declared_leader(cluster, requests):
    """Return the index of a leader that has logged `requests` alone, and was declared lost."""
    await cluster.write_receipts(0)
    voter_ids = await cluster.get_voter_ids(0)
    async with cluster.open_admin(0) as admin:
        leader_id = (await retry_request(admin.get_position)).leader_id
    leader, *followers = sorted(voter_ids, key=lambda index: voter_ids[index] != leader_id)
    cluster.pause(*followers)
    client = cluster.clients[leader]
    await asyncio.gather(*(client.call(*each) for each in requests), return_exceptions=True)
    await cluster.kill(leader, *followers)
    cluster.start(*followers)
    await cluster.wait_for_status(followers[0], f"nodes [{leader}] do not answer and may")
    await cluster.supervisors[followers[0]].declare_lost([leader])
    await cluster.wait_until_serving()
    cluster.start(leader)
    supervisor = cluster.supervisors[leader]
    await cluster.wait_until(lambda: supervisor.is_serving or supervisor.is_diverged)
    return leader


@pytest.mark.slow
async def test_declared_leader_with_uncommitted_writes_rejoins(tmp_path):
    requests = [("kv/put", {"key": encode_key("/key")}), ("kv/deleterange", encode_prefix("/"))]
    async with MemberCluster(tmp_path, 3) as cluster:
        leader = await restart_declared_leader(cluster, requests)
        assert not cluster.supervisors[leader].is_diverged
        await cluster.check_receipts()


def test_uncommitted_write_of_a_declared_leader_is_no_divergence():
    history = {1: Timeline("recovery", base_term=2, base_index=35, lost_nodes=(0,))}
    assert find_divergence(0, LogEnd(2, 37, 35, (2, 36)), {}, history, get_first_term(1)) is None

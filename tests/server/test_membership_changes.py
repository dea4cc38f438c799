"""A node's confirmation of its blobs during a change of the nodes."""

from types import SimpleNamespace

from petrel.metadata import records
from petrel.placement.membership import create_first_membership
from petrel.protocol.operator.tasks import FirstProxySet
from petrel.protocol.tasks import DEFAULT_TASK
from petrel.server.epoch import StorageEpoch
from petrel.server.membership_changes import MembershipChanges
from tests.server.isolated_node import create_isolated_peers, run_metadata_store


def begin_change(transaction):
    transaction.put(records.MEMBERSHIP, "", create_first_membership(3))
    transaction.put(records.MEMBERSHIP_CHANGE, "", records.MembershipChange(1))
    transaction.put(records.TASKS, "second", records.Task(FirstProxySet("id", 100, ["finding"])))


def archive_round(transaction, number):
    pointer = records.ArchivePointer(number, number, "0" * 64)
    transaction.select_task("second").put(records.ARCHIVE, 0, pointer)


async def test_task_is_verified_against_the_archive_page_that_is_current_at_its_turn(tmp_path):
    """Nodes delete a replaced page, so no pass that outlasts a round could list its blobs."""
    verified_rounds = []

    async def ensure_referenced_blobs(view):
        if view.task == DEFAULT_TASK:
            await store.run_transaction(archive_round, 2)
        else:
            verified_rounds.append(view.get(records.ARCHIVE, 0).last_round)

    async with run_metadata_store() as store:
        await store.run_transaction(begin_change)
        await store.run_transaction(archive_round, 1)
        blobs = SimpleNamespace(ensure_referenced_blobs=ensure_referenced_blobs)
        peers, epoch = create_isolated_peers(tmp_path, 3), StorageEpoch(0, store)

        await MembershipChanges(peers, store, lambda _: blobs, epoch, None).confirm_blobs()

        assert verified_rounds == [2]
        assert (await store.read_snapshot()).get(records.BLOB_CONFIRMATIONS, 0)

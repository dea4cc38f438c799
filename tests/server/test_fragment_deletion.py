"""A few aborted attempts outlast a burst, whose uploads a deletion would have read back."""

from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from petrel.etcd.transaction import Snapshot
from petrel.protocol.tasks import DEFAULT_TASK, RoundKey
from petrel.server.fragments import deletion
from petrel.server.fragments.deletion import FragmentDeleter


@pytest.mark.parametrize(
    ("live_count", "saved_count", "aborted_count", "has_free_space", "is_deleted"),
    [
        (4, 10, 2, True, False),
        (4, 10, 3, True, True),
        (3, 11, 1, True, True),
        (4, 10, 1, False, True),
    ],
    ids=["burst", "many", "quiet", "full disk"],
)
async def test_busy_node_keeps_aborted_attempts_up_to_an_eighth(
    monkeypatch, live_count, saved_count, aborted_count, has_free_space, is_deleted
):
    live_ids, saved_ids, aborted_ids = (
        {f"{kind}-{index}" for index in range(count)}
        for kind, count in enumerate([live_count, saved_count, aborted_count])
    )
    monkeypatch.setattr(deletion, "needs_round", lambda *_: True)
    monkeypatch.setattr(deletion, "list_live_attempts", lambda *_: live_ids)
    monkeypatch.setattr(deletion, "list_needed_attempts", lambda *_: live_ids | saved_ids)
    key = RoundKey(DEFAULT_TASK, 1)
    fragments = Mock(list_rounds=lambda: {key})
    fragments.load_index(key).list_attempts.return_value = live_ids | saved_ids | aborted_ids
    store = SimpleNamespace(snapshot=Snapshot(), read_snapshot=AsyncMock(return_value=Snapshot()))
    deleter = FragmentDeleter(store, fragments, lambda: has_free_space)
    deleter._saved[key] = Snapshot(), set(saved_ids)
    await deleter.delete_unneeded_fragments()
    deletions = [call.args for call in fragments.delete_attempts.call_args_list]
    assert deletions == ([(key, aborted_ids)] if is_deleted else [])

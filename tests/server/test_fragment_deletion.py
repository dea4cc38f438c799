"""A few aborted attempts outlast a burst, whose uploads a deletion would have read back."""

from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from petrel.etcd.transaction import Snapshot
from petrel.protocol.tasks import DEFAULT_TASK, RoundKey
from petrel.server.fragments import deletion
from petrel.server.fragments.deletion import FragmentDeleter

LIVE_IDS = {f"live-{index}" for index in range(14)}


@pytest.mark.parametrize(
    ("is_busy", "aborted_count", "is_deleted"),
    [(True, 2, False), (True, 3, True), (False, 1, True)],
)
async def test_busy_node_keeps_aborted_attempts_up_to_an_eighth(
    monkeypatch, is_busy, aborted_count, is_deleted
):
    monkeypatch.setattr(deletion, "needs_round", lambda *_: True)
    for name in ("list_live_attempts", "list_needed_attempts"):
        monkeypatch.setattr(deletion, name, lambda *_: LIVE_IDS)
    key, aborted_ids = RoundKey(DEFAULT_TASK, 1), set(map(str, range(aborted_count)))
    fragments = Mock(list_rounds=lambda: {key})
    fragments.load_index(key).list_attempts.return_value = LIVE_IDS | aborted_ids
    store = SimpleNamespace(snapshot=Snapshot(), read_snapshot=AsyncMock(return_value=Snapshot()))
    await FragmentDeleter(store, fragments, lambda: is_busy).delete_unneeded_fragments()
    deletions = [call.args for call in fragments.delete_attempts.call_args_list]
    assert deletions == ([(key, aborted_ids)] if is_deleted else [])

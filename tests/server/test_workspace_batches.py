"""A restarted node derives the keys of a large round's uploads between its other work."""

import asyncio
from collections import Counter
from unittest.mock import Mock

from petrel.metadata import records
from petrel.server.publishing import workspace

UPLOAD_COUNT, CALLER_COUNT = 5000, 3


async def test_uploads_are_described_once_and_in_batches(monkeypatch):
    round_, counts, iteration_index = Mock(number=1, state="closed"), Counter(), 0
    tables = {
        records.ROUNDS: {"1": round_},
        records.UPLOADS.select_round(1): dict.fromkeys(range(UPLOAD_COUNT)),
    }
    store = Mock(snapshot=Mock(get_all=tables.get, get=lambda *_: round_))
    planner = Mock(describe_upload=lambda *_: counts.update([iteration_index]))
    monkeypatch.setattr(workspace, "find_active_round", lambda _: round_)
    monkeypatch.setattr(workspace, "load_closed_round", lambda *_: Mock(round=round_))
    monkeypatch.setattr(workspace, "RoundWorkspace", lambda closed, *_: Mock(closed=closed))
    workspaces = workspace.Workspaces(store, planner, None, None, None)

    calls = asyncio.gather(*(workspaces.open_workspace(1) for _ in range(CALLER_COUNT)))
    while not calls.done():
        iteration_index += 1
        await asyncio.sleep(0)

    assert len(set(calls.result())) == 1
    assert counts.total() == UPLOAD_COUNT and max(counts.values()) < UPLOAD_COUNT / 2

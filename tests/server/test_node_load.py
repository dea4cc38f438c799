"""When a node's optional work pauses for uploads."""

import time
from datetime import UTC, datetime, timedelta
from types import SimpleNamespace

import pytest

from petrel.rpc.methods import NodeStatus
from petrel.server import node_load
from petrel.server.node_load import NodeLoad


@pytest.mark.parametrize(("counts", "expected"), [([3] * 9, False), ([0] * 8 + [4], True)])
def test_optional_work_pauses_until_the_slowest_gateway_has_no_backlog(counts, expected):
    statuses = {
        index: NodeStatus(index, True, True, 1, waiting_upload_count=count)
        for index, count in enumerate(counts)
    }
    assert NodeLoad(SimpleNamespace(statuses=statuses), None).has_upload_backlog is expected


def test_wait_for_downloads_ends_although_the_clock_is_behind(monkeypatch):
    published_at = datetime.now(UTC) + timedelta(hours=1)
    manifest = SimpleNamespace(
        version=1, round=1, image_count=10**6, findings=["a"], published_at=published_at
    )
    monkeypatch.setattr(
        node_load, "get_latest_teacher", lambda _: SimpleNamespace(manifest=manifest)
    )
    store = SimpleNamespace(snapshot=SimpleNamespace(count_records=lambda _: 1))
    load = NodeLoad(SimpleNamespace(list_operational_nodes=lambda: [0]), store)
    time.sleep(2 * load.estimate_download_seconds())
    assert load.estimate_download_seconds() == 0

"""When a node's optional work pauses for uploads."""

from types import SimpleNamespace

import pytest

from petrel.rpc.methods import NodeStatus
from petrel.server.node_load import NodeLoad


@pytest.mark.parametrize(("counts", "expected"), [([3] * 9, False), ([0] * 8 + [4], True)])
def test_optional_work_pauses_until_the_slowest_gateway_has_no_backlog(counts, expected):
    statuses = {
        index: NodeStatus(index, True, True, 1, waiting_upload_count=count)
        for index, count in enumerate(counts)
    }
    assert NodeLoad(SimpleNamespace(statuses=statuses), None).has_upload_backlog is expected

"""Version 1's scan starts during the check for first releases, which still decides its findings."""

import asyncio
from unittest.mock import Mock

import numpy as np
import pytest

from petrel.aggregation.collusion_scan import Selection
from petrel.server.methods.publishing import BuildKey
from petrel.server.publishing import publisher
from petrel.server.publishing.shared_selections import SharedSelections
from tests.aggregation.synthetic_votes import create_inputs, create_statistics

SITE_COUNT, FINDING_COUNT = 200, 3


@pytest.mark.parametrize("parent_version", [0, 1])
@pytest.mark.parametrize("confirmed", [{0, 1, 2}, {1}, set()])
async def test_only_confirmed_findings_are_recorded(monkeypatch, parent_version, confirmed):
    monkeypatch.setattr(publisher, "is_scan_pending", lambda *_: True)
    events, is_checked = [], asyncio.Event()

    async def scan_closed_round(round_, sha256, findings):
        events.append(findings)
        await is_checked.wait()
        return dict.fromkeys(findings, ()), findings

    async def list_first_release_findings(*_):
        await asyncio.sleep(0)
        events.append("checked")
        is_checked.set()
        return frozenset(confirmed)

    coordinator = publisher.Publisher(*[Mock()] * 10)
    coordinator._scanner = Mock(scan_closed_round=scan_closed_round)
    coordinator._list_first_release_findings = list_first_release_findings
    limited_sites, record = await coordinator._scan_first_releases(
        Mock(**{"closed.inputs": create_inputs(SITE_COUNT, FINDING_COUNT)}),
        BuildKey(1, parent_version, "", 7),
        create_statistics(np.ones((SITE_COUNT, FINDING_COUNT))),
        np.zeros((1, FINDING_COUNT), np.uint32),
        Mock(),
    )

    assert (limited_sites.keys(), record) == (confirmed, confirmed or None)
    assert events[0] == ("checked" if parent_version else {0, 1, 2})
    assert events.count(confirmed) == bool(confirmed)


@pytest.mark.parametrize("image_counts", [(3, 0, 5), (2, 0), (0, 0)])
def test_shared_selections_keep_their_votes(image_counts):
    generator = np.random.default_rng(0)
    selections = {
        2 * index: Selection(
            np.arange(count),
            generator.random((4, count), np.float32),
            generator.integers(0, 256, (7, count), np.uint8).T,
        )
        for index, count in enumerate(image_counts)
    }
    mapped = SharedSelections(selections.items()).map_selections()
    np.testing.assert_equal(*({i: vars(s[i]) for i in s} for s in (mapped, selections)))

"""Version 1's scan starts during the check for first releases, which still decides its findings."""

import asyncio
from unittest.mock import Mock

import numpy as np
import pytest

from petrel.aggregation.collusion_scan import Selection
from petrel.aggregation.collusion_scan.selection import get_max_image_count, merge_selections
from petrel.server.methods.publishing import BuildKey
from petrel.server.publishing import publisher
from petrel.server.publishing.shared_selections import SharedSelections, add_shard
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


def count_retained_bytes(selections):
    """A view retains the whole mapping of its shard."""
    buffers = (
        part.votes if part.votes.base is None else part.votes.base
        for parts in selections.values()
        for part in parts
    )
    return sum(map(len, {id(each): memoryview(each).cast("B") for each in buffers}.values()))


def test_finding_with_short_selections_retains_no_votes_of_merged_ones():
    """`_split_findings` allows twice the largest selection for each finding."""
    generator, image_counts = np.random.default_rng(0), [256] * 9 + [128]
    selections, last_parts, peak_bytes = {}, [], 0
    for shard_index in range(80):
        shard = [
            Selection(
                shard_index * 1000 + np.arange(count),
                generator.random((4, count), np.float32),
                generator.integers(0, 256, (count, SITE_COUNT), np.uint8),
            )
            for count in image_counts
        ]
        last_parts.append(shard[-1])
        selections = add_shard(selections, [SharedSelections(enumerate(shard))])
        peak_bytes = max(peak_bytes, count_retained_bytes(selections))
    assert peak_bytes <= len(image_counts) * 2 * get_max_image_count(SITE_COUNT) * SITE_COUNT
    assert np.array_equal(merge_selections(selections[9]).votes, merge_selections(last_parts).votes)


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

"""Only a round that can get a teacher reserves disk space for it."""

from unittest.mock import Mock

import pytest

from petrel.metadata import records
from petrel.server import proxy_sets


@pytest.mark.parametrize(
    ("site_count", "is_closed", "expected_round_count"),
    [(1, False, 2), (0, False, 1), (1, True, 1)],
)
def test_open_round_counts_only_if_it_can_get_uploads(
    monkeypatch, site_count, is_closed, expected_round_count
):
    states = [(False, False), (False, True), (True, False)]
    rounds = [Mock(is_open=is_open, awaits_publication=awaits) for is_open, awaits in states]
    monkeypatch.setattr(proxy_sets, "list_rounds", lambda snapshot: rounds)
    sets = Mock(get_set=lambda number: Mock(shape=(100, 3)))
    sets._store.snapshot.count_records = {records.SITES: site_count}.get
    sets._store.snapshot.get.return_value = Mock(closed_at="yesterday" if is_closed else None)

    assert proxy_sets.ProxySets.count_unpublished_cells(sets) == 300 * expected_round_count

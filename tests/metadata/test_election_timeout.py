"""etcd's election timeout follows the round trips to a quorum."""

import pytest

from petrel.etcd.supervisor.election_timeout import compute_election_timeout_ms


@pytest.mark.parametrize(
    ("round_trip_seconds", "expected_ms"),
    [
        ([], 1000),
        ([0.0003, 0.4], 1000),
        ([0.001] * 8 + [0.07] * 18, 1700),
        ([0.001] * 8 + [0.07] * 9, 1700),
        ([0.4] * 4, 2500),
    ],
    ids=["alone", "one slow peer", "three regions", "one region lost", "own slow link"],
)
def test_timeout_follows_the_distance_to_a_quorum(round_trip_seconds, expected_ms):
    assert compute_election_timeout_ms(round_trip_seconds) == expected_ms

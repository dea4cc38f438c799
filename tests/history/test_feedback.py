"""Which images of an upload are checked, and which problems its site is told about."""

import numpy as np
import pytest
from scipy.special import expit

from petrel.placement.geometry import Geometry
from petrel.protocol.codes import encode_by_finding
from petrel.server.history import feedback

FINDINGS = ["a", "b", "c"]
SIGNAL = np.random.default_rng(0).normal(-2, 2, (3, feedback.CHECKED_IMAGE_COUNT))
NOISE = np.random.default_rng(1).normal(0, 2, SIGNAL.shape)
TEACHER = encode_by_finding(expit(SIGNAL).T).T


@pytest.mark.parametrize(
    ("logits", "expected"),
    [
        (SIGNAL + 3 * NOISE, [None, None, None]),
        (SIGNAL[:, ::-1], ["shuffled"] * 3),
        (SIGNAL[[1, 0, 2]], ["swapped", "swapped", None]),
        ([-SIGNAL[0], 0 * SIGNAL[1], SIGNAL[2]], ["inverted", "constant", None]),
        ([SIGNAL[0], NOISE[1], np.nan * SIGNAL[2]], [None, "uncorrelated"]),
    ],
)
def test_each_bug_has_its_own_diagnosis(logits, expected):
    kinds = feedback.diagnose_upload(expit(logits).astype(np.float16), TEACHER, FINDINGS)
    assert list(kinds.values()) == expected


def test_only_three_failures_in_a_row_are_reported():
    streaks, reported = {}, []
    for number, has_failed in enumerate([1, 1, 0, 1, 1, 1, 1, 0], 1):
        streaks = feedback.extend_streaks(
            streaks, {"a": "inverted" if has_failed else None}, number
        )
        reported += [(p.since_round, p.last_round) for p in feedback.list_problems(streaks)]
    assert reported == [(4, 6), (4, 7)]


@pytest.mark.parametrize(
    ("image_count", "shard_image_count"), [(1, 128), (300, 128), (2049, 256), (10**6, 8192)]
)
def test_every_round_checks_enough_distinct_images(image_count, shard_image_count):
    geometry = Geometry(image_count, 3, shard_image_count, 0)
    for number in range(1, 130):
        images = [
            geometry.get_image_range(index)[offset]
            for index, offsets in feedback.select_checked_shards(geometry, number)
            for offset in offsets
        ]
        assert len(set(images)) == len(images) == min(image_count, feedback.CHECKED_IMAGE_COUNT)

"""A black-box privacy audit of the production code, and the defects that it must detect.

Each check returns a measurement divided by its limit, so a value above 1 fails. The limits are the
documented figures as literals: a changed default fails the audit too.
"""

import os
from functools import cache, partial

import numpy as np
import pytest
from msgspec.structs import replace

from petrel.aggregation import (
    AggregationSettings,
    Aggregator,
    describe_privacy,
    get_teacher_codes,
    keys,
    noise,
    release,
    select_pool_indices,
    smoothing,
)
from petrel.protocol.codes import CODES_PER_LOGIT, MAX_CODE, NAN_CODE, encode_by_finding

KEY = bytes(range(32))
DEFAULTS = AggregationSettings()
NOISELESS = replace(DEFAULTS, noise_sigma_logits=1e-6)
FAULT_BUDGET = 90
CELL_COUNT = 20_000
MAX_CORRELATION = 0.08
SITE_COUNT, FINDING_COUNT, IMAGE_COUNT = 200, 2, 4000
SMALL_SHARDS = replace(DEFAULTS, sample_image_count=300, shard_cell_count=IMAGE_COUNT)


def release_finding(votes, parent_state=None, settings=DEFAULTS, key=KEY, first_image_index=0):
    site_count, image_count = votes.shape
    if parent_state is None:
        parent_state = np.zeros((image_count, 1), np.uint16)
    return release.release_shard(
        votes[:, None],
        np.ones((site_count, 1), bool),
        np.tile(np.arange(256, dtype=np.uint8), (site_count, 1, 1)),
        [FAULT_BUDGET],
        settings,
        key,
        first_image_index,
        parent_state,
    )


def get_averages(state):
    """Read the state at its full resolution, which is 16 times that of a teacher."""
    return (state[:, 0] >> 4) / 16


def build_central_state():
    return release_finding(np.full((200, CELL_COUNT), 128, np.uint8), settings=NOISELESS)


def build_polarized_votes(site_count, target_code):
    """The other sites are split between both extremes, which maximizes site 0's influence."""
    votes = np.zeros((site_count, CELL_COUNT), np.uint8)
    votes[site_count // 2 :] = MAX_CODE
    votes[0] = target_code
    return votes


def check_sensitivity(site_count, tier, is_first_release):
    """Compare the largest shift that one vote causes, in noise deviations, with the claim."""
    parent_state = None if is_first_release else build_central_state()
    low, high = (
        get_averages(release_finding(build_polarized_votes(site_count, code), parent_state))
        for code in (0, MAX_CODE)
    )
    parameters = describe_privacy(DEFAULTS, None).parameters
    manifest_rho = parameters["first_release_rho" if is_first_release else "update_rho"]
    claim = min((2 * manifest_rho) ** 0.5, 1.125 if is_first_release else 0.25) / tier
    return (high - low).mean() / max(low.std(), 1e-9) / (1.03 * claim)


def check_differencing(round_count=6):
    """Estimate site 0's votes from the rounds before and after it leaves; limit R^2 to 0.01.

    Smoothing is off, because a reader can undo it.
    """
    settings = replace(DEFAULTS, smoothing_factor=1.0)
    votes = np.random.default_rng(1).normal(128, 14, (340, CELL_COUNT)).astype(np.uint8)
    votes[-90:-45], votes[-45:] = 0, MAX_CODE
    state, difference = build_central_state(), np.zeros(CELL_COUNT)
    for index in range(2 * round_count):
        is_present = index < round_count
        state = release_finding(
            votes[0 if is_present else 1 :], state, settings, bytes([index]) * 32
        )
        difference += get_averages(state) * (1 if is_present else -1)
    return np.corrcoef(difference, votes[0])[0, 1] ** 2 / 0.01


def check_shard_layout():
    votes, split = build_polarized_votes(340, 0), 12_345
    part = release_finding(votes[:, split:], first_image_index=split)
    return 2 * np.count_nonzero(part != release_finding(votes)[split:])


def check_quorum():
    state = release_finding(build_polarized_votes(183, 0), build_central_state())
    return 2 * np.count_nonzero(get_teacher_codes(state) != NAN_CODE)


@cache
def generate_honest_votes():
    generator = np.random.default_rng(2)
    consensus = generator.uniform(70, 190, (FINDING_COUNT, IMAGE_COUNT))
    return generator.normal(consensus, 8, (SITE_COUNT, *consensus.shape)).astype(np.uint8)


def change_votes(image_indices):
    votes = generate_honest_votes().copy()
    votes[0][:, image_indices] = 0
    return votes


def get_images_outside_pool():
    return np.setdiff1d(range(IMAGE_COUNT), select_pool_indices(KEY, IMAGE_COUNT, SMALL_SHARDS))


def combine(votes, settings=SMALL_SHARDS, secret=KEY, round_number=1):
    """Run the whole rule, key derivation included; return the aggregator and its teacher codes."""
    aggregator = Aggregator(
        SITE_COUNT, IMAGE_COUNT, FINDING_COUNT, settings=settings, secret=secret
    )
    labels = aggregator.combine_codes(list(range(SITE_COUNT)), votes, round_number=round_number)
    return aggregator, encode_by_finding(labels).astype(float)


def extract_noise(votes=None, settings=SMALL_SHARDS, **options):
    """Return the published noise [finding, image] in codes."""
    votes = generate_honest_votes() if votes is None else votes
    noiseless = replace(settings, noise_sigma_logits=1e-6)
    return combine(votes, settings, **options)[1] - combine(votes, noiseless, **options)[1]


def check_published_noise():
    """200 sites have a fault budget of 30, so at most 140 votes are kept, in tier 3."""
    return 0.95 * 48 / 140 * CODES_PER_LOGIT / max(extract_noise().std(), 1e-9)


def check_retry():
    first, second = (combine(generate_honest_votes())[1] for _ in range(2))
    return 2 * np.count_nonzero(first != second)


def compare_noise(first, second):
    return abs(np.corrcoef(first.ravel(), second.ravel())[0, 1]) / MAX_CORRELATION


def check_fresh_noise(**change):
    return compare_noise(extract_noise(), extract_noise(**change))


CHECKS = {
    **{
        f"sensitivity-{site_count}-{'first' if is_first else 'update'}": partial(
            check_sensitivity, site_count, tier, is_first
        )
        for site_count, tier in [(200, 1), (259, 1), (260, 2), (300, 3), (340, 4), (600, 4)]
        for is_first in (True, False)
    },
    "sensitivity-184-update": partial(check_sensitivity, 184, 1, False),
    "differencing": check_differencing,
    "shard-layout": check_shard_layout,
    "quorum": check_quorum,
    "published-noise": check_published_noise,
    "retry": check_retry,
    "other-round": partial(check_fresh_noise, round_number=2),
    "other-secret": partial(check_fresh_noise, secret=KEY[::-1]),
    "other-settings": partial(
        check_fresh_noise, settings=replace(SMALL_SHARDS, max_kept_votes=130)
    ),
    "other-vote": lambda: check_fresh_noise(votes=change_votes(get_images_outside_pool()[:1])),
    "other-shard": lambda: compare_noise(*np.split(extract_noise(), 2, axis=1)),
    "other-finding": lambda: compare_noise(*extract_noise()),
}


@pytest.mark.parametrize("check", CHECKS)
def test_production_code_passes(check):
    assert CHECKS[check]() <= 1


def scale_noise(factor):
    def sample_noise(*arguments):
        return (noise.sample_noise(*arguments) * factor).astype(np.int32)

    return release, "sample_noise", sample_noise


def alter_key_inputs(alter):
    derive_noise_key = keys.derive_noise_key

    def derive_altered_key(secret, inputs, statistics, digests, parent):
        return derive_noise_key(*alter(secret, inputs, statistics, digests), parent)

    return keys, "derive_noise_key", derive_altered_key


def ignore_round(secret, inputs, statistics, digests):
    return secret, type(inputs)(**{**vars(inputs), "round_number": 1}), statistics, digests


def sample_noise_from_index_zero(key, first_cell_index, *arguments):
    return noise.sample_noise(key, 0, *arguments)


def get_unclipped_bounds(state, radius_codes):
    return smoothing.get_clip_bounds(state, MAX_CODE)


DEFECTS = {
    "noise-off": (scale_noise(0), ["sensitivity-600-update", "differencing", "published-noise"]),
    "noise-10-percent-too-small": (
        scale_noise(0.9),
        ["sensitivity-200-first", "sensitivity-600-update", "published-noise"],
    ),
    "tier-too-low": ((noise, "KEPT_COUNT_PER_TIER", 41), ["sensitivity-260-update"]),
    "drawn-again-on-retry": ((keys, "derive_noise_key", lambda *_: os.urandom(32)), ["retry"]),
    "constant-key": (
        (keys, "derive_noise_key", lambda *_: KEY),
        ["other-secret", "other-settings"],
    ),
    "same-noise-in-every-round": (alter_key_inputs(ignore_round), ["other-round"]),
    "same-noise-for-other-votes": (alter_key_inputs(lambda *a: (*a[:3], [])), ["other-vote"]),
    "same-noise-in-every-shard": (
        (release, "sample_noise", sample_noise_from_index_zero),
        ["shard-layout", "other-shard"],
    ),
    "no-clipping": ((release, "get_clip_bounds", get_unclipped_bounds), ["sensitivity-340-update"]),
    "no-quorum": ((release, "get_quorum", lambda *_: 1), ["quorum"]),
}


@pytest.mark.parametrize("defect", DEFECTS)
def test_audit_detects_defect(defect, monkeypatch):
    patch, failing_checks = DEFECTS[defect]
    monkeypatch.setattr(*patch)
    assert [check for check in failing_checks if CHECKS[check]() <= 1] == []


def test_only_values_in_the_secret_pool_influence_screening_and_calibration():
    def compute_statistics(votes):
        return combine(votes)[0].statistics.to_bytes()

    expected = compute_statistics(generate_honest_votes())
    assert compute_statistics(change_votes(get_images_outside_pool())) == expected
    assert compute_statistics(change_votes(range(IMAGE_COUNT))) != expected

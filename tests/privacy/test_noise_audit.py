"""A black-box privacy audit of the production code, and the defects that it must detect.

Each check returns a measurement divided by its limit, so a value above 1 fails. The limits are the
documented figures as literals: a changed default fails the audit too.
"""

import os
from dataclasses import replace as replace_fields
from functools import cache, partial

import numpy as np
import pytest
from msgspec.structs import replace

from petrel.aggregation import (
    AggregationSettings,
    Aggregator,
    RoundInputs,
    combine_shard,
    get_teacher_codes,
    keys,
    noise,
    select_pool_indices,
    state,
    windows,
)
from petrel.protocol import noise_schedule
from petrel.protocol.accounting import describe_privacy
from petrel.protocol.codes import MAX_CODE, NAN_CODE, encode_by_finding
from petrel.protocol.votes import list_range_images
from tests.aggregation.synthetic_votes import create_inputs, create_statistics, store_votes

KEY = bytes(range(32))
DEFAULTS = AggregationSettings()
NOISELESS = replace(DEFAULTS, noise_sigma_logits=1e-6)
CELL_COUNT = 20_000
MAX_CORRELATION = 0.08
SITE_COUNT, FINDING_COUNT, IMAGE_COUNT = 200, 2, 4000
SMALL_SHARDS = replace(
    DEFAULTS, sample_image_count=300, shard_cell_count=IMAGE_COUNT, noise_sigma_logits=64
)
"""With the default noise, the rounding of the noiseless teacher would dominate a comparison."""
SAMPLE_NOISE, GET_BOUNDS = noise.sample_noise, windows.get_bounds


def release_finding(
    votes, parent_state=None, settings=DEFAULTS, key=KEY, first_image_index=0, precision=1
):
    site_count, image_count = votes.shape
    if parent_state is None:
        parent_state = np.zeros((image_count, 1), np.uint32)
    inputs = replace_fields(create_inputs(site_count), settings=settings)
    statistics = create_statistics(
        np.full((site_count, 1), 32), window_width=56, precision=precision
    )
    pairs, levels, _ = store_votes(votes[:, None])
    return combine_shard(inputs, statistics, key, first_image_index, pairs, parent_state, levels)


def get_averages(cells):
    """Read the state at its full resolution, which is 8 times that of a teacher."""
    return state.get_centers(cells[:, 0]) / 8


def build_central_state():
    return release_finding(np.full((200, CELL_COUNT), 128, np.uint8), settings=NOISELESS)


def build_polarized_votes(site_count, target_code):
    """The other sites are split between both extremes, which maximizes site 0's influence."""
    votes = np.zeros((site_count, CELL_COUNT), np.uint8)
    votes[site_count // 2 :] = MAX_CODE
    votes[0] = target_code
    return votes


def check_sensitivity(site_count, version, multiplier):
    """Compare the largest shift that one vote causes, in noise deviations, with the claim."""
    low, high = (
        get_averages(
            release_finding(
                build_polarized_votes(site_count, code),
                build_central_state(),
                precision=noise_schedule.get_update_precision(version),
            )
        )
        for code in (0, MAX_CODE)
    )
    name = "update_rho" if site_count <= 40 else f"update_rho_{min(site_count, 480)}"
    manifest_rho = describe_privacy(DEFAULTS, version, None).parameters[name]
    claim = min((2 * manifest_rho) ** 0.5, 1 / multiplier)
    return (high - low).mean() / max(low.std(), 1e-9) / (1.03 * claim)


def check_differencing(round_count=6):
    """Estimate site 0's votes from the rounds before and after it leaves; limit R^2 to 0.01."""
    votes = np.random.default_rng(1).normal(128, 14, (340, CELL_COUNT)).astype(np.uint8)
    votes[-90:-45], votes[-45:] = 0, MAX_CODE
    parent_state, difference = build_central_state(), np.zeros(CELL_COUNT)
    for index in range(2 * round_count):
        is_present = index < round_count
        cells = release_finding(
            votes[0 if is_present else 1 :], parent_state, key=bytes([index]) * 32
        )
        difference += get_averages(cells) * (1 if is_present else -1)
    return np.corrcoef(difference, votes[0])[0, 1] ** 2 / 0.01


def check_shard_layout():
    votes, split = build_polarized_votes(340, 0), 12_345
    part = release_finding(votes[:, split:], first_image_index=split)
    return 2 * np.count_nonzero(part != release_finding(votes)[split:])


def check_quorum():
    votes = build_polarized_votes(600, 0)
    votes[136:422] = votes[:120] = NAN_CODE
    cells = release_finding(votes, build_central_state())
    return 2 * np.count_nonzero(get_teacher_codes(cells) != NAN_CODE)


def check_first_release():
    """Compare the noise of a first release with that of its last passes, each with multiplier 4."""
    votes, variance = np.full((40, CELL_COUNT), 128, np.uint8), 0
    for step in (2, 1.625, 1.25, 0.875):
        variance = (1 - step) ** 2 * variance + (step * 4 * 56 / 40) ** 2
    return 0.95 * variance**0.5 / max(get_averages(release_finding(votes)).std(), 1e-9)


@cache
def generate_honest_votes():
    generator = np.random.default_rng(2)
    consensus = generator.uniform(70, 190, (FINDING_COUNT, IMAGE_COUNT))
    return generator.normal(consensus, 8, (SITE_COUNT, *consensus.shape)).astype(np.uint8)


def change_votes(image_indices):
    votes = generate_honest_votes().copy()
    votes[0][:, image_indices] = 0
    return votes


def get_protected_images():
    pool = select_pool_indices(KEY, IMAGE_COUNT, SMALL_SHARDS)
    return np.setdiff1d(range(IMAGE_COUNT), [*pool, *list_range_images(IMAGE_COUNT, FINDING_COUNT)])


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
    """The last pass alone adds 16 * 0.875 window widths to a sum of at most 200 full weights."""
    width = combine(generate_honest_votes())[0].statistics.findings[0].window.width
    return 16 * 0.875 * width / 200 / max(extract_noise().std(), 1e-9)


def check_retry():
    first, second = (combine(generate_honest_votes())[1] for _ in range(2))
    return 2 * np.count_nonzero(first != second)


def compare_noise(first, second):
    return abs(np.corrcoef(first.ravel(), second.ravel())[0, 1]) / MAX_CORRELATION


def check_fresh_noise(**change):
    return compare_noise(extract_noise(), extract_noise(**change))


CHECKS = {
    **{
        f"sensitivity-{site_count}-version-{version}": partial(
            check_sensitivity, site_count, version, multiplier
        )
        for site_count, version, multiplier in [
            (30, 9, 4),
            (40, 9, 4),
            (120, 9, 12),
            (240, 9, 24),
            (480, 9, 48),
            (600, 9, 48),
            (240, 2, 4),
            (600, 2, 6),
        ]
    },
    "first-release": check_first_release,
    "differencing": check_differencing,
    "shard-layout": check_shard_layout,
    "quorum": check_quorum,
    "published-noise": check_published_noise,
    "retry": check_retry,
    "other-round": partial(check_fresh_noise, round_number=2),
    "other-secret": partial(check_fresh_noise, secret=KEY[::-1]),
    "other-settings": partial(check_fresh_noise, settings=replace(SMALL_SHARDS, quorum_margin=5)),
    "other-vote": lambda: check_fresh_noise(votes=change_votes(get_protected_images()[:1])),
    "other-shard": lambda: compare_noise(*np.split(extract_noise()[:, : 14 * 256], 2, axis=1)),
    "other-finding": lambda: compare_noise(*extract_noise()),
}


@pytest.mark.parametrize("check", CHECKS)
def test_production_code_passes(check):
    assert CHECKS[check]() <= 1


def scale_noise(factor):
    def sample_noise(*arguments):
        return (SAMPLE_NOISE(*arguments) * factor).astype(np.int16)

    return noise, "sample_noise", sample_noise


def alter_key_inputs(alter):
    derive_noise_key = keys.derive_noise_key

    def derive_altered_key(secret, inputs, statistics, digests, parent):
        return derive_noise_key(*alter(secret, inputs, statistics, digests), parent)

    return keys, "derive_noise_key", derive_altered_key


def ignore_round(secret, inputs, statistics, digests):
    return secret, replace_fields(inputs, round_number=1), create_statistics([[1]]), digests


def sample_noise_from_index_zero(key, pass_index, first_cell_index, cell_count):
    return SAMPLE_NOISE(key, pass_index, 0, cell_count)


def get_unclipped_bounds(codes, *radii):
    return GET_BOUNDS(codes, MAX_CODE, MAX_CODE)


DEFECTS = {
    "noise-off": (scale_noise(0), ["sensitivity-600-version-9", "differencing", "published-noise"]),
    "noise-10-percent-too-small": (
        scale_noise(0.9),
        ["sensitivity-40-version-9", "sensitivity-600-version-9", "first-release"],
    ),
    "early-precision-for-ever": (
        (noise_schedule, "EARLY_VERSION_COUNT", 9),
        ["sensitivity-240-version-9"],
    ),
    "drawn-again-on-retry": ((keys, "derive_noise_key", lambda *_: os.urandom(32)), ["retry"]),
    "constant-key": (
        (keys, "derive_noise_key", lambda *_: KEY),
        ["other-secret", "other-settings"],
    ),
    "same-noise-in-every-round": (alter_key_inputs(ignore_round), ["other-round"]),
    "same-noise-for-other-votes": (alter_key_inputs(lambda *a: (*a[:3], [])), ["other-vote"]),
    "same-noise-in-every-shard": (
        (noise, "sample_noise", sample_noise_from_index_zero),
        ["shard-layout", "other-shard"],
    ),
    "no-clipping": ((windows, "get_bounds", get_unclipped_bounds), ["sensitivity-240-version-9"]),
    "no-quorum": ((RoundInputs, "trusted_vote_counts", np.array([30], np.int32)), ["quorum"]),
}


@pytest.mark.parametrize("defect", DEFECTS)
def test_audit_detects_defect(defect, monkeypatch):
    patch, failing_checks = DEFECTS[defect]
    monkeypatch.setattr(*patch)
    assert [check for check in failing_checks if CHECKS[check]() <= 1] == []


def test_only_values_of_pool_and_range_images_influence_screening_and_calibration():
    def compute_statistics(votes):
        return combine(votes)[0].statistics.to_bytes()

    expected = compute_statistics(generate_honest_votes())
    assert compute_statistics(change_votes(get_protected_images())) == expected
    assert compute_statistics(change_votes(range(IMAGE_COUNT))) != expected

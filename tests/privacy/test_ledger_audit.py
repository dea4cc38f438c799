"""Checks the proof of docs/privacy.md on the whole rule, and the defects that it must detect.

Two runs differ in one site's votes outside the exempt images. The second run's noise is shifted so
that it releases the same integers as the first. The teachers must then be equal, since all else is
post-processing, and the shifts give the exact privacy loss, which the manifests must cover.
"""

from collections import defaultdict
from dataclasses import replace
from functools import cache
from unittest.mock import patch

import numpy as np
import pytest

from petrel.aggregation import (
    AggregationSettings,
    Aggregator,
    analysis,
    keys,
    noise,
    release,
    select_pool_indices,
)
from petrel.protocol import noise_schedule
from petrel.protocol.accounting import describe_privacy
from petrel.protocol.codes import MAX_CODE, NAN_CODE
from petrel.protocol.votes import get_votes, list_range_images
from tests.aggregation.synthetic_votes import SECRET, encode_logits, generate_logits

SITE_COUNT, IMAGE_COUNT = 260, 3000
SETTINGS = AggregationSettings(sample_image_count=300, enable_audit=False)
POOL = select_pool_indices(SECRET, IMAGE_COUNT, SETTINGS)
REFERENCE_IMAGES = np.arange(0, IMAGE_COUNT, 15)
RANGE_IMAGES = list_range_images(IMAGE_COUNT, 1)
EXEMPT_IMAGES = np.unique(np.concatenate([POOL, REFERENCE_IMAGES, RANGE_IMAGES]))
CHANGED_IMAGES = np.setdiff1d(np.arange(0, IMAGE_COUNT, 2), EXEMPT_IMAGES)
HISTORY = [
    (60, "first_release"),
    (60, "update"),
    (20, None),
    (240, "first_release"),
    (120, "update"),
    (60, None),
    (240, "update"),
]
"""Each version's vote count on the changed images, and its cost. From 104, they are trusted."""
ADD_NOISE, SAMPLE_NOISE = release._Mechanism.add_noise, noise.sample_noise


def run_history(target_code, target_index, add_noise, is_excluded):
    """Yield the aggregator after each version."""
    signal, logits = generate_logits(SITE_COUNT, IMAGE_COUNT)
    labels = np.full((IMAGE_COUNT, 1), np.nan)
    labels[REFERENCE_IMAGES, 0] = signal[REFERENCE_IMAGES] > -1
    aggregator = Aggregator(
        SITE_COUNT, IMAGE_COUNT, 1, settings=SETTINGS, secret=SECRET, reference_labels=labels
    )
    group = {target_index, *range(10)} if is_excluded else ()
    for version, (vote_count, _) in enumerate(HISTORY, start=1):
        votes = encode_logits(logits)
        votes[vote_count:, CHANGED_IMAGES], votes[target_index, CHANGED_IMAGES] = (
            NAN_CODE,
            target_code,
        )
        with (
            patch.object(release._Mechanism, "add_noise", add_noise),
            patch.object(keys, "derive_noise_key", return_value=bytes([version]) * 32),
        ):
            aggregator.combine_codes(
                list(range(SITE_COUNT)), votes[:, None], exclusions=[(site, 0) for site in group]
            )
        yield aggregator


@cache
def select_heaviest_site():
    """Return a site that always votes, and has the most weight in both first releases."""
    weights = [each.statistics.weights[:20, 0] for each in run_history(NAN_CODE, 0, ADD_NOISE, 0)]
    return int(np.argmax(weights[0].astype(int) + weights[3]))


class Coupling:
    """Records one version's releases, then shifts the other run's noise to repeat them."""

    def __init__(self):
        self.releases, self.noises, self.kind = [], defaultdict(list), None
        self.rhos = np.zeros(IMAGE_COUNT)

    def record(self, mechanism, *arguments):
        def sample_noise(*arguments):
            nonlocal samples
            samples = noise_function(*arguments)
            self.noises[arguments[:2]].append(samples)
            return samples

        noise_function, samples = noise.sample_noise, None
        with patch.object(noise, "sample_noise", sample_noise):
            result = ADD_NOISE(mechanism, *arguments)
        self.releases.append((result[0].copy(), samples))
        return result

    def replay(self, mechanism, residuals, pass_index, *arguments):
        expected, samples = self.releases.pop(0)
        result = ADD_NOISE(mechanism, residuals, pass_index, *arguments)
        shifts = np.zeros(IMAGE_COUNT, np.int64)
        shard = slice(mechanism.first_image_index, mechanism.first_image_index + len(samples))
        images = slice(None) if mechanism.images is None else mechanism.images
        shifts[shard][images] = expected - result[0]
        # The update's pass is computed for every cell. Where it is not paid for, it must be unused.
        if pass_index == 0 and self.kind != "update":
            shifts[CHANGED_IMAGES] = 0
        self.rhos += (shifts / 1024) ** 2 / 2
        with patch.object(noise, "sample_noise", return_value=samples + shifts[shard]):
            return ADD_NOISE(mechanism, residuals, pass_index, *arguments)


def audit_history(is_excluded=False):
    """Return the violated claims, and each version's largest loss over the manifest's claim."""
    coupling, target_index = Coupling(), select_heaviest_site()
    runs = zip(
        run_history(0, target_index, lambda *args: coupling.record(*args), is_excluded),
        run_history(MAX_CODE, target_index, lambda *args: coupling.replay(*args), is_excluded),
        strict=True,
    )
    violations, ratios, privacy = set(), [], None
    for version, (vote_count, coupling.kind) in enumerate(HISTORY, start=1):
        coupling.rhos[:] = 0
        first, second = next(runs)
        privacy = describe_privacy(SETTINGS, version, privacy)
        if coupling.kind:
            claim = privacy.parameters[f"{coupling.kind}_rho_{vote_count}"]
            ratios.append(coupling.rhos.max() / claim)
        claims = {
            "loss": coupling.rhos.max() <= (claim * (1 + 1e-9) if coupling.kind else 0),
            "other-cells": not np.delete(coupling.rhos, CHANGED_IMAGES).any(),
            "post-processing": np.array_equal(first._state, second._state),
            "statistics": first.statistics.to_bytes() == second.statistics.to_bytes(),
        }
        violations |= {name for name, is_true in claims.items() if not is_true}
    noises = [np.concatenate(shards) for shards in coupling.noises.values()]
    correlations = np.corrcoef(noises) - np.eye(len(noises))
    if np.abs(correlations).max() > 0.1:
        violations.add("independent-noise")
    return violations, ratios


def test_manifests_cover_the_exact_loss_and_are_tight():
    violations, ratios = audit_history()
    assert violations == set()
    assert max(ratios) > 0.95


def test_manifests_cover_the_exact_loss_of_an_excluded_site():
    assert audit_history(is_excluded=True)[0] == set()


def restart_when_trusted(parent, tiers, select=release.select_released_cells):
    is_updated, is_first_release = select(parent, tiers)
    return is_updated & (tiers < 3), is_first_release | (tiers == 3)


def leak_signs(tile, mechanism, is_tested, search=release._search_centers):
    votes = get_votes(tile.votes[select_heaviest_site()], np.arange(is_tested.shape[1]))
    centers, has_passed = search(tile, mechanism, is_tested)
    return centers + (votes == 0), has_passed


def double_weights(tile, *arguments, sum_residuals=release.Tile.sum_residuals):
    residuals = sum_residuals(tile, *arguments)
    return replace(residuals, sums=2 * residuals.sums, total_weights=2 * residuals.total_weights)


def sample_first_images(secret, round_number, image_count, settings):
    return np.arange(settings.sample_image_count)


def raise_precision(version):
    return noise_schedule.EARLY_PRECISION


DEFECTS = {
    "one-pass-not-charged": ((noise_schedule, "FIRST_RELEASE_PASS_COUNT", 9), "loss"),
    "first-release-in-every-version": (
        (release, "select_released_cells", restart_when_trusted),
        "loss",
    ),
    "weights-above-the-maximum": ((release.Tile, "sum_residuals", double_weights), "loss"),
    "precision-not-charged": ((analysis, "get_update_precision", raise_precision), "loss"),
    "vote-bypasses-the-noise": ((release, "_search_centers", leak_signs), "post-processing"),
    "sample-outside-the-pool": ((keys, "select_sample_indices", sample_first_images), "statistics"),
    "same-noise-in-every-pass": (
        (noise, "sample_noise", lambda key, _, *cells: SAMPLE_NOISE(key, 0, *cells)),
        "independent-noise",
    ),
}


@pytest.mark.parametrize("defect", DEFECTS)
def test_audit_detects_defect(defect, monkeypatch):
    select_heaviest_site()
    replacement, expected_violation = DEFECTS[defect]
    monkeypatch.setattr(*replacement)
    assert expected_violation in audit_history()[0]

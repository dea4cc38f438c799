"""The content of each teacher, against the uploads that the receipts name."""

import math
from fractions import Fraction

import numpy as np

from tests.faults.checker.evidence import Evidence, Violation
from tests.faults.checker.oracle import ExpectedTeacher
from tests.faults.predictions import FIRST_BLOCK, FIRST_EQUAL_INDICES


def _compute_fault_budget(deployment) -> int:
    fraction = Fraction(str(deployment.settings.aggregation.max_faulty_fraction))
    return math.ceil(fraction * len(deployment.site_names))


def compute_quorum(deployment) -> int:
    """Return the documented quorum, without the product's code."""
    settings = deployment.settings.aggregation
    margin = settings.quorum_margin
    return max(settings.min_contributors, 2 * _compute_fault_budget(deployment) + margin)


def _compute_untested_vote_count(deployment) -> int:
    """Return the fewest votes that need no support test: 2b + 24 at the default noise."""
    settings = deployment.settings.aggregation
    margin = math.ceil(3 * settings.noise_sigma_logits / settings.clip_radius_logits)
    return 2 * _compute_fault_budget(deployment) + margin


def compute_expected_teachers(evidence: Evidence, oracle) -> dict[int, ExpectedTeacher]:
    """Return `oracle(deployment, teachers)` by version, until a round is empty or unordered."""
    teachers, last_round = [], 0
    for teacher in evidence.teachers:
        if not teacher.predictions or teacher.manifest.round <= last_round:
            break
        teachers.append(teacher)
        last_round = teacher.manifest.round
    versions = [teacher.manifest.version for teacher in teachers]
    return dict(zip(versions, oracle(evidence.deployment, teachers), strict=True))


def check_vote_counts(evidence: Evidence, expected_teachers: dict[int, ExpectedTeacher]):
    """A cell has a label if and only if the receipts give it a quorum of votes.

    The label may be provisional only while the cell has to pass the support test. Whether a
    first label is at the caps of vote version 1 depends on its noise, so the oracle names those.
    """
    deployment = evidence.deployment
    settings = deployment.settings.aggregation
    may_drop_votes = settings.enable_screening or settings.enable_collusion_filter
    quorum = compute_quorum(deployment)
    checked_round, was_trusted = 0, np.zeros(deployment.shape, bool)
    had_quorum, missed_counts = was_trusted.copy(), np.zeros(deployment.shape, int)
    is_verified = was_trusted.copy()
    for teacher in evidence.teachers:
        manifest, predictions = teacher.manifest, teacher.predictions
        checked_round = manifest.round
        context = f"version {manifest.version}, round {manifest.round}, sites {list(predictions)}"
        if len(predictions) < (deployment.settings.round.min_uploads or quorum):
            yield Violation("P7", "too_few_uploads", context)
            continue
        has_vote = ~np.isnan(np.stack(list(predictions.values())))
        vote_counts = has_vote.sum(axis=0)
        for vote_count in (quorum - 1, quorum):
            assert has_vote[:, vote_counts == vote_count].any(axis=1).all(), (
                f"an upload has no cell with vote_count={vote_count}: {context}"
            )
        is_trusted, is_published = ~np.isnan(teacher.labels)
        if (is_extra := (is_trusted | is_published) & (vote_counts < quorum)).any():
            suspects = _get_common_voters(predictions, has_vote, is_extra)
            detail = f"{is_extra.sum()} cells; {context}; counted twice: {suspects}"
            yield Violation("P5", "published_below_quorum", detail)
        # A cell restarts only with its first quorum. If it fails the test then, it needs a retest.
        lacks_margin = vote_counts < _compute_untested_vote_count(deployment)
        # So does a cell that returns after two rounds without a quorum, or one of an earlier rule.
        counts_missed_rounds = manifest.algorithm_version >= 7
        is_verified &= (missed_counts < 2) | (not counts_missed_rounds)
        is_tested = ~is_verified & (had_quorum | lacks_margin)
        is_missing = ~np.where(is_tested, is_published, is_trusted) & (vote_counts >= quorum)
        if expected := expected_teachers.get(manifest.version):
            is_missing &= was_trusted | np.logical_not(expected.is_capped)
        if not may_drop_votes and is_missing.any():
            suspects = _get_common_voters(predictions, has_vote, is_missing)
            detail = f"{is_missing.sum()} cells; {context}; skipped: {suspects}"
            yield Violation("P2", "withheld_at_quorum", detail)
        was_trusted |= is_trusted
        is_verified |= is_trusted
        had_quorum |= vote_counts >= quorum
        missed_counts += 1 if counts_missed_rounds else 2
        missed_counts *= vote_counts < quorum
    if checked_round < evidence.final_round:
        detail = f"teachers are checked up to round {checked_round} of {evidence.final_round}"
        yield Violation("P8", "incomplete_history", detail)


def _get_common_voters(predictions, has_vote, is_selected) -> list[int]:
    votes_on_all = has_vote[:, is_selected].all(axis=1)
    return [index for index, has_all in zip(predictions, votes_on_all, strict=True) if has_all]


def check_noise(evidence: Evidence):
    """Cells with identical votes in every round would have identical labels without noise.

    The noise is near the step between two codes, so one group of such cells can agree by chance.
    """
    for version in evidence.manifests:
        if (labels := evidence.get_labels(version)) is None:
            continue
        if np.array_equal(labels[: len(FIRST_BLOCK), 0], labels[FIRST_EQUAL_INDICES, 0]):
            yield Violation("P6", "missing_noise", f"version {version}")


def check_recomputed_teachers(evidence: Evidence, expected_teachers: dict[int, ExpectedTeacher]):
    """Both tiers of each teacher equal, bit for bit, those of `expected_teachers`."""
    for teacher, expected in zip(evidence.teachers, expected_teachers.values(), strict=False):
        expected_bits = expected.labels.view(np.uint16)
        is_different = (teacher.labels.view(np.uint16) != expected_bits).any(axis=0)
        if is_different.any():
            manifest, image_indices = teacher.manifest, np.flatnonzero(is_different.any(axis=1))
            yield Violation(
                "P3",
                "wrong_teacher",
                f"version {manifest.version}, round {manifest.round}: {is_different.sum()} cells "
                f"of images {image_indices[0]} to {image_indices[-1]} differ",
            )
            return

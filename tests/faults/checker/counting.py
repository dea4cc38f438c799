"""The content of each teacher, against the uploads that the receipts name."""

import math
from fractions import Fraction

import numpy as np

from petrel.aggregation import Aggregator
from tests.faults.checker.evidence import Evidence, Violation
from tests.faults.predictions import CONSTANT_IMAGES, generate_predictions


def compute_quorum(deployment) -> int:
    """Return the documented quorum, without the product's code."""
    settings = deployment.settings.aggregation
    fraction = Fraction(str(settings.max_faulty_fraction))
    fault_budget = math.ceil(fraction * len(deployment.site_names))
    return max(settings.min_contributors, 2 * fault_budget + settings.quorum_margin)


def _iterate_teachers(evidence: Evidence):
    """Yield manifest, labels and predictions by site index, up to the first incomplete version."""
    for version in range(1, len(evidence.manifests) + 1):
        labels = evidence.get_labels(version)
        if labels is None:
            return
        manifest = evidence.manifests[version]
        inputs = evidence.get_round_inputs(manifest.round)
        if inputs is None:
            return
        shape = evidence.deployment.shape
        yield manifest, labels, {i: generate_predictions(id_, shape) for i, id_ in inputs.items()}


def check_vote_counts(evidence: Evidence):
    """A cell is published if and only if the receipts give it a quorum of votes."""
    deployment = evidence.deployment
    settings = deployment.settings.aggregation
    may_drop_votes = settings.enable_screening or settings.enable_collusion_filter
    quorum = compute_quorum(deployment)
    checked_round = 0
    for manifest, labels, predictions in _iterate_teachers(evidence):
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
        is_published = ~np.isnan(labels)
        if (is_extra := is_published & (vote_counts < quorum)).any():
            suspects = _get_common_voters(predictions, has_vote, is_extra)
            detail = f"{is_extra.sum()} cells; {context}; counted twice: {suspects}"
            yield Violation("P5", "published_below_quorum", detail)
        if not may_drop_votes and (is_missing := ~is_published & (vote_counts >= quorum)).any():
            suspects = _get_common_voters(predictions, has_vote, is_missing)
            detail = f"{is_missing.sum()} cells; {context}; skipped: {suspects}"
            yield Violation("P2", "withheld_at_quorum", detail)
    if checked_round < evidence.final_round:
        detail = f"teachers are checked up to round {checked_round} of {evidence.final_round}"
        yield Violation("P8", "incomplete_history", detail)


def _get_common_voters(predictions, has_vote, is_selected) -> list[int]:
    votes_on_all = has_vote[:, is_selected].all(axis=1)
    return [index for index, has_all in zip(predictions, votes_on_all, strict=True) if has_all]


def check_noise(evidence: Evidence):
    """Cells with identical votes in every round would have identical labels without noise."""
    for version in evidence.manifests:
        labels = evidence.get_labels(version)
        if labels is not None and len(set(labels[CONSTANT_IMAGES, 0].tolist())) == 1:
            yield Violation("P6", "missing_noise", f"version {version}")


def check_recomputed_teachers(evidence: Evidence):
    """Each teacher equals, bit for bit, the one that a single process computes without faults."""
    deployment = evidence.deployment
    aggregator = Aggregator(
        len(deployment.site_names),
        *deployment.shape,
        settings=deployment.settings.aggregation,
        secret=deployment.cluster_secret,
    )
    for manifest, labels, predictions in _iterate_teachers(evidence):
        if not predictions or manifest.round <= aggregator.round_number:
            return
        expected = aggregator.combine_round(predictions, round_number=manifest.round)
        if labels.tobytes() != expected.tobytes():
            is_different = labels.view(np.uint16) != expected.view(np.uint16)
            image_indices = np.flatnonzero(is_different.any(axis=1))
            yield Violation(
                "P3",
                "wrong_teacher",
                f"version {manifest.version}, round {manifest.round}: {is_different.sum()} cells "
                f"of images {image_indices[0]} to {image_indices[-1]} differ",
            )
            return

"""The audit's decision: exclude groups of sites that move together on few images.

Sites that share a defect deviate together on ordinary images too, and whitening removes that.
What remains of a concentrated attack is one direction on which some images lie far out.
"""

from math import sqrt

import numpy as np
from numpy.typing import NDArray

from petrel.aggregation.audit_summary import decode_summary
from petrel.aggregation.consensus import Doubles
from petrel.aggregation.inputs import RESERVE_MARGIN, RoundInputs, get_group_size
from petrel.aggregation.keys import draw_integers
from petrel.aggregation.release import get_quorum
from petrel.aggregation.statistics import Category, SiteStatistics

MIN_EVIDENCE_COUNT = 20
IMAGES_PER_EVIDENCE = 5000
MIN_GROUP_SIZE = 4
MAX_GROUP_COUNT = 3
SEED_SEARCH_COUNT = 1500
SEED_COUNT = 48
REFINEMENT_COUNT = 4
THRESHOLD_JITTER = 0.5


def select_audit_findings(secret: bytes, round_number: int, finding_count: int) -> list[int]:
    """Return the findings to audit; each cycle of finding_count rounds has a secret order."""
    cycle, position = divmod(round_number - 1, finding_count)
    order = np.argsort(draw_integers(secret, "audit order", cycle, finding_count), kind="stable")
    return [int(order[position])]


def select_exclusions(
    secret: bytes,
    inputs: RoundInputs,
    statistics: SiteStatistics,
    finding_index: int,
    summary: bytes,
) -> list[int]:
    """Return the indices of the sites to exclude from the finding, most suspicious first.

    Enough voters always remain for a quorum, and for three times the fault budget, so that
    colluders gain little by getting honest sites excluded.
    """
    fault_budget, settings = inputs.fault_budgets[finding_index], inputs.settings
    rows = np.flatnonzero(statistics.is_eligible[:, finding_index])
    filtered_count = (statistics.categories[:, finding_index] == Category.CORRELATED_GROUP).sum()
    floor = max(get_quorum(fault_budget, settings) + RESERVE_MARGIN, 3 * fault_budget)
    max_count = len(rows) + int(filtered_count) - floor
    permitted_count = int(inputs.may_vote[:, finding_index].sum())
    group_size = get_group_size(permitted_count, fault_budget, settings)
    if max_count <= 0 or not MIN_GROUP_SIZE <= group_size < len(rows) / 2:
        return []

    evidence = decode_summary(summary)
    whitening = evidence.get_whitening()
    patterns = evidence.get_patterns() @ whitening
    patterns *= sqrt(len(rows)) / np.maximum(np.linalg.norm(patterns, axis=1, keepdims=True), 1)
    evidence_count = max(MIN_EVIDENCE_COUNT, evidence.image_count // IMAGES_PER_EVIDENCE)
    # The secret jitter keeps colluders from placing the decision where one honest vote flips it.
    jitter = int(draw_integers(secret, "audit threshold", inputs.round_number, 1)[0]) / 2**64
    threshold = get_threshold(len(rows)) + THRESHOLD_JITTER * (jitter - 0.5)
    suspects: list[int] = []
    for _ in range(MAX_GROUP_COUNT):
        if len(patterns) <= 2 * evidence_count:
            break
        distances, loadings = find_direction(patterns, whitening, group_size, evidence_count)
        if (distances > threshold).sum() < evidence_count:
            break
        ranked = np.argsort(-loadings, kind="stable")[:fault_budget]
        midpoint = (loadings[ranked[:group_size]].mean() + np.median(loadings)) / 2
        suspects += rows[ranked[loadings[ranked] > midpoint]].tolist()
        patterns = patterns[distances < threshold / 2]
    return [inputs.site_indices[row] for row in dict.fromkeys(suspects)][:max_count]


def get_threshold(site_count: int) -> float:
    """Return the distance, in standard deviations, that honest groups rarely reach."""
    return 3.4 + sqrt(site_count) / 6


def find_direction(
    patterns: Doubles, whitening: Doubles, group_size: int, evidence_count: int
) -> tuple[Doubles, Doubles]:
    """Return each image's distance along the most heavy-tailed group, and each site's loading.

    The search starts from images that resemble many others. It alternates between the images
    that lie far out along a group, and the sites that deviate most on those images.
    """
    similarities = patterns[:SEED_SEARCH_COUNT] @ patterns.T
    neighbors = np.sort(np.abs(similarities), axis=1)[:, -evidence_count:-1]
    projections = similarities[np.argsort(-neighbors.mean(axis=1), kind="stable")[:SEED_COUNT]]
    for _ in range(REFINEMENT_COUNT):
        distances = np.abs(projections)
        loadings = (
            projections * distances * _mark_largest(distances, 2 * evidence_count)
        ) @ patterns
        loadings -= loadings.mean(axis=1, keepdims=True)
        # The sign is arbitrary; orient each row so that the minority is positive.
        loadings *= np.sign((loadings**3).sum(axis=1, keepdims=True))
        groups = _mark_largest(loadings, group_size).astype(np.float64)
        directions = (groups - groups.mean(axis=1, keepdims=True)) @ whitening
        directions /= np.maximum(np.linalg.norm(directions, axis=1, keepdims=True), 1)
        projections = directions @ patterns.T
    distances = np.abs(projections)
    best = np.sort(distances, axis=1)[:, -evidence_count].argmax()
    return distances[best], loadings[best]


def _mark_largest(values: Doubles, count: int) -> NDArray[np.bool_]:
    return np.asarray(values >= np.partition(values, -count, axis=1)[:, -count, None])

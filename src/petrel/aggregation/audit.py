"""The audit's decision: exclude groups of sites that move together on few images."""

from math import sqrt

import numpy as np

from petrel.aggregation.audit_search import Group, GroupSearch
from petrel.aggregation.audit_summary import Summary, convert_to_signs, decode_summary
from petrel.aggregation.inputs import RoundInputs, get_group_size, get_quorum
from petrel.aggregation.keys import draw_integers
from petrel.aggregation.statistics import SiteStatistics

RESERVE_MARGIN = 6
EVIDENCE_COUNT = 20
IMAGES_PER_EVIDENCE = 5000
BROAD_EVIDENCE_COUNT = 100
BROAD_THRESHOLD_RATIO = 0.85
NARROW_DIVISOR = 4
NARROW_THRESHOLD_RATIO = 1.35
NOISY_OVERFIT_RATIO = 0.55
MIN_GROUP_SIZE = 4
BASE_THRESHOLD = 3.4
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

    Enough voters always remain for a quorum, for three times the fault budget and, on a large
    roster, for the collusion filter to remove a group. So colluders gain little by getting honest
    sites excluded.
    """
    fault_budget, settings = inputs.fault_budgets[finding_index], inputs.settings
    rows = np.flatnonzero(statistics.is_eligible[:, finding_index])
    floor = max(
        get_quorum(fault_budget, settings) + RESERVE_MARGIN, 3 * fault_budget, 5 * fault_budget - 55
    )
    max_count = len(rows) - floor
    permitted_count = int(inputs.may_vote[:, finding_index].sum())
    group_size = get_group_size(permitted_count, fault_budget, settings)
    if max_count <= 0 or group_size < MIN_GROUP_SIZE:
        return []

    # The secret jitter keeps colluders from placing the decision where one honest vote flips it.
    jitter = int(draw_integers(secret, "audit threshold", inputs.round_number, 1)[0]) / 2**64
    base_threshold = BASE_THRESHOLD + THRESHOLD_JITTER * (jitter - 0.5)
    groups = _find_groups(decode_summary(summary), (group_size, fault_budget), base_threshold)
    groups.sort(key=lambda group: -group.distance)
    suspects = dict.fromkeys(row for group in groups for row in rows[group.members].tolist())
    return [inputs.site_indices[row] for row in suspects][:max_count]


def _find_groups(
    evidence: Summary, group_sizes: tuple[int, int], base_threshold: float
) -> list[Group]:
    """Run every search. Thresholds are distances that honest groups rarely reach."""
    # A search fits the choice of sites to its images, so chance distances grow with the sites.
    overfit = sqrt(evidence.site_count) / 6
    threshold = base_threshold + overfit
    whitening = evidence.get_whitening()

    search = GroupSearch(evidence.get_patterns(evidence.unusual_selection), whitening, group_sizes)
    unusual_count = max(EVIDENCE_COUNT, evidence.image_count // IMAGES_PER_EVIDENCE)
    groups = search.find_groups(unusual_count, threshold)
    groups += search.find_groups(
        unusual_count // NARROW_DIVISOR, NARROW_THRESHOLD_RATIO * threshold
    )

    del search  # A search holds up to 48 MB.
    patterns = evidence.get_patterns(evidence.random_selection)
    search = GroupSearch(patterns, whitening, group_sizes)
    groups += search.find_groups(EVIDENCE_COUNT, threshold)
    # An attack on a few percent of the images is in the sample too, so whitening weakens it.
    groups += search.find_groups(BROAD_EVIDENCE_COUNT, BROAD_THRESHOLD_RATIO * threshold)
    groups += search.find_noisy_group(
        EVIDENCE_COUNT, base_threshold + NOISY_OVERFIT_RATIO * overfit
    )

    del search, whitening
    # Colluders can move together in the sizes of their deviations, and so be whitened away.
    search = GroupSearch(*convert_to_signs(patterns), group_sizes)
    return groups + search.find_groups(EVIDENCE_COUNT, threshold)

"""The audit's decision: exclude groups of sites that move together on few images."""

from math import sqrt

import numpy as np

from petrel.aggregation.audit_search import GroupSearch
from petrel.aggregation.audit_summary import decode_summary
from petrel.aggregation.inputs import RESERVE_MARGIN, RoundInputs, get_group_size
from petrel.aggregation.keys import draw_integers
from petrel.aggregation.release import get_quorum
from petrel.aggregation.statistics import SiteStatistics

MIN_EVIDENCE_COUNT = 20
IMAGES_PER_EVIDENCE = 5000
BROAD_EVIDENCE_COUNT = 100
BROAD_THRESHOLD_RATIO = 0.85
MIN_GROUP_SIZE = 4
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
    rows = statistics.list_audited_rows(finding_index)
    floor = max(
        get_quorum(fault_budget, settings) + RESERVE_MARGIN, 3 * fault_budget, 5 * fault_budget - 55
    )
    max_count = len(rows) - floor
    permitted_count = int(inputs.may_vote[:, finding_index].sum())
    group_size = get_group_size(permitted_count, fault_budget, settings)
    if max_count <= 0 or group_size < MIN_GROUP_SIZE:
        return []

    evidence = decode_summary(summary)
    # The secret jitter keeps colluders from placing the decision where one honest vote flips it.
    jitter = int(draw_integers(secret, "audit threshold", inputs.round_number, 1)[0]) / 2**64
    threshold = get_threshold(len(rows)) + THRESHOLD_JITTER * (jitter - 0.5)
    search = GroupSearch(evidence.get_whitening(), group_size, fault_budget)
    unusual_patterns = evidence.get_patterns(evidence.unusual_selection)
    random_patterns = evidence.get_patterns(evidence.random_selection)
    unusual_count = max(MIN_EVIDENCE_COUNT, evidence.image_count // IMAGES_PER_EVIDENCE)
    groups = [
        *search.find_groups(unusual_patterns, unusual_count, threshold),
        *search.find_groups(random_patterns, MIN_EVIDENCE_COUNT, threshold),
        # An attack on a few percent of the images is in the sample too, so whitening weakens it.
        *search.find_groups(
            random_patterns, BROAD_EVIDENCE_COUNT, BROAD_THRESHOLD_RATIO * threshold
        ),
    ]
    groups.sort(key=lambda group: -group.distance)
    suspects = dict.fromkeys(row for group in groups for row in rows[group.members].tolist())
    return [inputs.site_indices[row] for row in suspects][:max_count]


def get_threshold(site_count: int) -> float:
    """Return the distance, in standard deviations, that honest groups rarely reach."""
    return 3.4 + sqrt(site_count) / 6

"""Why a finding lacks labels, and what would restore them. Every function is pure."""

from collections import Counter

import numpy as np
from msgspec.structs import replace

from petrel.aggregation.inputs import compute_fault_budgets, get_trusted_vote_count
from petrel.aggregation.network_size import MIN_CONTRIBUTORS
from petrel.metadata.records import Round
from petrel.protocol.admin_messages import FindingReport, GapReason
from petrel.protocol.aggregation_settings import AggregationSettings
from petrel.server.publishing.site_categories import (
    ABSTAINED,
    COUNTED_CATEGORIES,
    NO_UPLOAD,
    NOT_APPROVED,
    SUSPENDED,
)

SUSPENDED_WITHOUT_VOTES = "suspended_without_votes"
"""A suspended site that did not upload or did not score the finding. It is never reported."""
UNINFORMED_CATEGORIES = (ABSTAINED, "constant", "uncorrelated", "weak")
ROSTER_REMEDY = (
    "A smaller roster lowers the quorum: if your own review shows that a site lacks training data "
    "for a finding, remove it with `petrel site approve --withdraw --finding FINDING NAME...`. "
    "Never select a roster by the uploads, because faulty sites could then be its majority."
)
GAP_REMEDIES: dict[GapReason, str] = {
    "roster": "Enrol more sites with `petrel site add`, or approve more with "
    "`petrel site approve --add --finding FINDING NAME...`.",
    "uploads": "Ask the missing sites to upload; `petrel round show {round}` lists them.",
    "suspensions": "Resume the suspended sites with `petrel site resume` once their uploads are "
    "correct.",
    "proxy_set": "Ask the sites that have not accepted the newest proxy set to score it, and to "
    "run `petrel proxy-set accept`. Then publish a round on that set.",
    "retraction": "Publish the next round; `petrel status` then explains any gap that remains.",
    "abstentions": "Ask the sites to score what they omit, or enrol more sites that can. "
    "Sites with the 0.2.0 or 0.3.0 SDK should upgrade it, because its votes saturate.",
    "screening": "`petrel site categories` names the sites that failed. If that lasts, ask them to "
    "check their model and their column for the finding; `petrel validate FILE` finds constant "
    "scores.",
}


def describe_finding(
    finding: str,
    coverage: float | None,
    counts: Counter[str],
    fault_budget: int,
    round_: Round,
) -> FindingReport:
    """`counts` has the enrolled sites by category. Without `coverage`, predict the gap."""
    settings = round_.settings.aggregation
    roster_size, upload_count = _count_approved(counts), _count_uploads(counts)
    quorum = get_trusted_vote_count(upload_count, fault_budget, settings)
    if not (upload_count < quorum if coverage is None else coverage < 1):
        return FindingReport(finding, coverage, roster_size, fault_budget, quorum, None, None)
    resumed_quorum = get_trusted_vote_count(
        upload_count + counts[SUSPENDED], fault_budget, settings
    )
    reason, detail = _explain_gap(counts, quorum, resumed_quorum)
    remedies = [GAP_REMEDIES[reason]]
    if reason == "roster" and _needs_only_fewer_contributors(roster_size, fault_budget, settings):
        remedies.append(
            "Or accept less privacy: "
            f"`petrel config set aggregation.min_contributors={roster_size}` "
            f"makes {roster_size} votes a quorum from the next round on."
        )
    if reason in ("abstentions", "screening"):
        if counts[NO_UPLOAD]:
            remedies.insert(0, GAP_REMEDIES["uploads"])
        if _has_quorum_on_smaller_roster(counts, quorum, settings):
            remedies.append(ROSTER_REMEDY)
    remedy = " ".join(remedies).format(round=round_.number)
    return FindingReport(
        finding, coverage, roster_size, fault_budget, quorum, reason, detail, remedy
    )


def _count_approved(counts: Counter[str]) -> int:
    return counts.total() - counts[NOT_APPROVED]


def _count_uploads(counts: Counter[str]) -> int:
    """Count the approved sites that uploaded and are not suspended."""
    absent = (NO_UPLOAD, SUSPENDED, SUSPENDED_WITHOUT_VOTES)
    return _count_approved(counts) - sum(counts[category] for category in absent)


def _needs_only_fewer_contributors(
    roster_size: int, fault_budget: int, settings: AggregationSettings
) -> bool:
    """Whether the roster is a quorum if `min_contributors` is `roster_size`."""
    lowered = replace(settings, min_contributors=max(roster_size, MIN_CONTRIBUTORS))
    return get_trusted_vote_count(roster_size, fault_budget, lowered) <= roster_size


def _has_quorum_on_smaller_roster(
    counts: Counter[str], quorum: int, settings: AggregationSettings
) -> bool:
    """Whether a roster without the uninformed sites has a lower quorum, which its votes reach."""
    removed_count = sum(counts[category] for category in UNINFORMED_CATEGORIES)
    roster = np.arange(counts.total()) < _count_approved(counts) - removed_count
    [fault_budget] = compute_fault_budgets(roster[:, None], settings)
    voter_count = _count_uploads(counts) - removed_count
    smaller_quorum = get_trusted_vote_count(voter_count, fault_budget, settings)
    return smaller_quorum < quorum and smaller_quorum <= voter_count


def _explain_gap(counts: Counter[str], quorum: int, resumed_quorum: int) -> tuple[GapReason, str]:
    roster_size, upload_count = _count_approved(counts), _count_uploads(counts)
    voter_count = upload_count - counts[ABSTAINED]
    eligible_count = sum(counts[category] for category in COUNTED_CATEGORIES)
    suspended_count = counts[SUSPENDED] + counts[SUSPENDED_WITHOUT_VOTES]
    if roster_size < quorum:
        return "roster", f"The quorum is {quorum}; approved sites: {roster_size}."
    is_quorum_suspended = (
        eligible_count < quorum and eligible_count + counts[SUSPENDED] >= resumed_quorum
    )
    if is_quorum_suspended or roster_size - suspended_count < quorum:
        detail = f"eligible sites: {eligible_count}; suspended sites: {suspended_count}."
        return "suspensions", f"The quorum is {quorum}; {detail}"
    if upload_count < quorum:
        return "uploads", f"The quorum is {quorum}; approved sites that uploaded: {upload_count}."
    if eligible_count >= quorum:
        return (
            "abstentions",
            "On some images, abstentions or saturation leave too few votes that agree.",
        )
    advice = "" if counts[NOT_APPROVED] else " Without a roster, the worst-case budget applies."
    if voter_count < quorum:
        return (
            "abstentions",
            f"The quorum is {quorum}; sites that scored it: {voter_count}.{advice}",
        )
    return "screening", f"The quorum is {quorum}; eligible sites: {eligible_count}.{advice}"

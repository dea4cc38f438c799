"""Why a finding lacks labels, and what would restore them. Every function is pure."""

from collections import Counter

import numpy as np
from msgspec.structs import replace

from petrel.aggregation.inputs import (
    compute_fault_budgets,
    get_min_testable_count,
    get_min_vote_count,
    get_trusted_vote_count,
)
from petrel.aggregation.network_size import MIN_CONTRIBUTORS, choose_network_settings
from petrel.metadata.records import Round
from petrel.protocol.aggregation_settings import AggregationSettings
from petrel.protocol.operator.status import FindingReport, GapReason
from petrel.protocol.sparse_votes import (
    SAFE_VOTE_SHARE,
)
from petrel.server.history.category_table import SUSPENDED_WITHOUT_VOTES
from petrel.server.publishing.site_categories import (
    ABSTAINED,
    COUNTED_CATEGORIES,
    NO_UPLOAD,
    NOT_APPROVED,
    SPARSE,
    SUSPENDED,
)

UNINFORMED_CATEGORIES = (ABSTAINED, SPARSE, "constant", "uncorrelated", "weak")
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
    "proxy_set": "Ask the sites on an earlier proxy set to score `petrel proxy-set export "
    "--newest`, and to upload with that set's --proxy-set-id. Then publish a round on that set.",
    "retraction": "Publish the next round; `petrel status` then explains any gap that remains.",
    "abstentions": "Ask the sites to score what they omit, or enrol more sites that can.",
    "sparse_votes": f"Ask those sites to score at least {SAFE_VOTE_SHARE:.0%} of the images. If "
    "the finding applies to fewer, run it on a separate cluster whose proxy set has only its "
    "images, or add such images until they reach that share.",
    "dispute": "`petrel site categories` names the sites. Ask them to check their calibration and "
    "their definition of the finding.",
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
    eligible_count = _count_eligible(counts)
    if not (eligible_count < quorum if coverage is None else coverage < 1):
        return FindingReport(finding, coverage, roster_size, fault_budget, quorum, None, None)
    resumed_quorum = get_trusted_vote_count(
        upload_count + counts[SUSPENDED], fault_budget, settings
    )
    reason, detail = _explain_gap(counts, quorum, resumed_quorum)
    remedies = [GAP_REMEDIES[reason]]
    if settings.has_classes and eligible_count >= quorum:
        detail = "An image is withheld whole if any class has too few votes that agree on it."
    min_contributors = _choose_min_contributors(eligible_count, fault_budget, settings)
    lowered = replace(settings, min_contributors=min_contributors)
    lowered_quorum = get_trusted_vote_count(upload_count, fault_budget, lowered)
    if reason == "roster" and lowered_quorum <= eligible_count:
        remedies.append(
            "Or accept less privacy: "
            f"`petrel config set aggregation.min_contributors={min_contributors}` "
            f"makes {lowered_quorum} votes a quorum from the next round on. An image that fewer "
            "sites score can still be withheld."
        )
    if reason in ("abstentions", "screening"):
        if counts[NO_UPLOAD]:
            remedies.insert(0, GAP_REMEDIES["uploads"])
        if not settings.has_classes and _has_quorum_on_smaller_roster(counts, quorum, settings):
            remedies.append(ROSTER_REMEDY)
    remedy = " ".join(remedies).format(round=round_.number)
    if eligible_count >= quorum and not round_.part.is_whole:
        count = round_.part.count
        detail = f"A round labels 1/{count} of the images. If every part has had a round: {detail}"
        remedy = f"Publish {count} rounds on this proxy set. If the gap remains: {remedy}"
    return FindingReport(
        finding, coverage, roster_size, fault_budget, quorum, reason, detail, remedy
    )


def _choose_min_contributors(
    eligible_count: int, fault_budget: int, settings: AggregationSettings
) -> int:
    """Leave a small network's margin for abstentions, unless the fault budget needs those votes."""
    chosen = choose_network_settings(max(eligible_count, MIN_CONTRIBUTORS))
    lowered = replace(settings, min_contributors=int(chosen["min_contributors"]))
    min_count = get_min_vote_count(fault_budget, lowered)
    return max(min_count, get_min_testable_count(fault_budget, lowered))


def _count_approved(counts: Counter[str]) -> int:
    return counts.total() - counts[NOT_APPROVED]


def _count_uploads(counts: Counter[str]) -> int:
    """Count the approved sites that uploaded and are not suspended."""
    absent = (NO_UPLOAD, SUSPENDED, SUSPENDED_WITHOUT_VOTES)
    return _count_approved(counts) - sum(counts[category] for category in absent)


def _count_eligible(counts: Counter[str]) -> int:
    return sum(counts[category] for category in COUNTED_CATEGORIES)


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
    eligible_count = _count_eligible(counts)
    suspended_count = counts[SUSPENDED] + counts[SUSPENDED_WITHOUT_VOTES]
    if eligible_count >= quorum:
        return _explain_partial_gap(counts, quorum)
    if roster_size < quorum:
        suffix = f", of which the votes of {eligible_count} count" * (eligible_count < roster_size)
        return "roster", f"The quorum is {quorum}; approved sites: {roster_size}{suffix}."
    is_quorum_suspended = (
        eligible_count < quorum and eligible_count + counts[SUSPENDED] >= resumed_quorum
    )
    if is_quorum_suspended or roster_size - suspended_count < quorum:
        detail = f"eligible sites: {eligible_count}; suspended sites: {suspended_count}."
        return "suspensions", f"The quorum is {quorum}; {detail}"
    if upload_count < quorum:
        return "uploads", f"The quorum is {quorum}; approved sites that uploaded: {upload_count}."
    shortfall = min(quorum - eligible_count, (upload_count - eligible_count) / 2)
    if counts[SPARSE] >= shortfall:
        return "sparse_votes", (
            f"The quorum is {quorum}; {counts[SPARSE]} sites scored it, but on under "
            f"{SAFE_VOTE_SHARE:.0%} of the images. Votes count only if they cover 1/8 of a sample."
        )
    if counts["disputed"]:
        return "dispute", f"The {counts['disputed']} sites that scored it contradict each other."
    advice = "" if counts[NOT_APPROVED] else " Without a roster, the worst-case budget applies."
    if voter_count < quorum:
        return (
            "abstentions",
            f"The quorum is {quorum}; sites that scored it: {voter_count}.{advice}",
        )
    return "screening", f"The quorum is {quorum}; eligible sites: {eligible_count}.{advice}"


def _explain_partial_gap(counts: Counter[str], quorum: int) -> tuple[GapReason, str]:
    """Blame the largest loss of voters, if it exceeds the margin that is left over the quorum."""
    eligible_count = _count_eligible(counts)
    failed_count = _count_uploads(counts) - eligible_count - counts[ABSTAINED] - counts[SPARSE]
    losses: list[tuple[int, GapReason, str]] = [
        (eligible_count - quorum, "abstentions", ""),
        (counts[ABSTAINED], "abstentions", "; sites that did not score it: {}"),
        (counts[SUSPENDED], "suspensions", "; suspended sites: {}"),
        (counts[NO_UPLOAD], "uploads", "; sites without an upload: {}"),
        (counts[SPARSE], "sparse_votes", "; sites that scored too few images: {}"),
        (failed_count, "screening", "; sites that failed screening: {}"),
    ]
    count, reason, suffix = max(losses, key=lambda loss: loss[0])
    return reason, (
        f"Some images have too few votes that agree. The quorum is {quorum}; eligible sites: "
        f"{eligible_count}{suffix.format(count)}."
    )

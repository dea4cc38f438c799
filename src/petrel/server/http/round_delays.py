"""Why a round has no teacher yet: the remedy for operators, and the wait for sites."""

import json
from collections.abc import Mapping
from datetime import datetime

from petrel.aggregation.network_size import MIN_CONTRIBUTORS, choose_network_settings
from petrel.etcd.transaction import Snapshot
from petrel.metadata import records
from petrel.metadata.records import Round
from petrel.metadata.recovery.lost_changes import CONFIRMATION_REQUEST
from petrel.metadata.rounds.queries import (
    RoundRule,
    count_resumable_uploads,
    count_voting_uploads,
    get_enrolled_sites,
    get_expected_sites,
    get_min_uploads,
    get_newest_round,
    get_settings,
    has_all_receipts,
)
from petrel.metadata.rounds.screening import has_screened_uploads
from petrel.metadata.teachers import incidents
from petrel.protocol.messages import ROUND_STATE_HEADER, ROUND_WAIT_HEADER
from petrel.protocol.settings import override_settings
from petrel.protocol.sparse_votes import (
    SAFE_VOTE_SHARE,
)
from petrel.protocol.wording import format_names
from petrel.server.scheduling.screener import ScreeningResult, list_awaited_findings, permits_close

MIN_SITE_SHARE_FOR_SAME_NOISE = 0.8
"""With fewer sites than this share of `min_contributors`, the remedy also lowers the noise."""


def find_remedy(
    snapshot: Snapshot,
    round_: Round,
    rule: RoundRule,
    screening: ScreeningResult | None,
    now: datetime,
) -> str | None:
    """Return None unless the round cannot close or be published without an operator or a site.

    `screening` is the current result for an overdue round, unless this node could not compute it.
    """
    if round_.is_finished:
        return None
    if pause := snapshot.get(records.PAUSE):
        steps = [CONFIRMATION_REQUEST] if pause.needs_confirmation else []
        steps += map(incidents.describe_blocker, incidents.list_resume_blockers(snapshot))
        return f"Rounds are paused. {' '.join(steps) or '`petrel round resume` ends the pause.'}"
    if not round_.is_open:
        return None
    number, min_uploads = round_.number, get_min_uploads(snapshot, round_, rule)
    missing_count = min_uploads - count_voting_uploads(snapshot, number)
    uploads = snapshot.get_all(records.UPLOADS.select_round(number))
    shortfall = missing_count - len(get_expected_sites(snapshot, number) - uploads.keys())
    if shortfall > 0:
        return _find_shortfall_remedy(snapshot, round_, rule, min_uploads, shortfall)
    resumable_count = count_resumable_uploads(snapshot, number)
    has_failed = screening is not None and not permits_close(snapshot, round_, screening, now)
    if has_failed and resumable_count and has_all_receipts(snapshot, number):
        return (
            "Every active site has uploaded, but a version would have no trusted label. The "
            f"uploads of suspended sites ({resumable_count}) count again after `petrel site "
            "resume`. If none of them is correct, keep the latest version with `petrel round "
            f"abandon {number}`, which discards the round's uploads, or withhold the trusted "
            "labels with `petrel round close --allow-empty`."
        )
    if now < round_.deadline:
        return None
    remedy = _find_overdue_remedy(snapshot, round_, screening, min_uploads, missing_count)
    if remedy and resumable_count:
        remedy += (
            f" The uploads of suspended sites ({resumable_count}) count again after "
            "`petrel site resume`."
        )
    return remedy


def describe_sparse_uploads(sparse_findings: Mapping[str, list[str]]) -> str:
    """Return a prefix of the remedy. `sparse_findings` is by site name."""
    return (
        f"{len(sparse_findings)} of the uploads score a finding on under {SAFE_VOTE_SHARE:.0%} of "
        "the round's images, which is too few to pass screening. "
        if sparse_findings
        else ""
    )


def _list_resumable_sites(snapshot: Snapshot, round_number: int) -> set[str]:
    sites = get_enrolled_sites(snapshot, round_number)
    return {name for name, site in sites.items() if site.is_suspended and not site.is_revoked}


def _find_overdue_remedy(
    snapshot: Snapshot,
    round_: Round,
    screening: ScreeningResult | None,
    min_uploads: int,
    missing_count: int,
) -> str | None:
    listing = f"`petrel round show {round_.number}` lists them."
    if missing_count > 0:
        return (
            f"The round stays open until {missing_count} more of the missing sites upload; "
            f"{listing}"
        )
    if has_screened_uploads(snapshot, round_, min_uploads):
        return None
    if screening is None or permits_close(snapshot, round_, screening, round_.deadline):
        return (
            "The cluster has not finished screening the uploads. If that lasts, start every "
            "missing node, or else read the nodes' logs."
        )
    if screening.loses_all_labels or not screening.quorum_count:
        cells = "cell of one class" if screening.quorum_count else "cell"
        return (
            f"On no sampled {cells} does a quorum of votes agree, so a version would have no "
            f"trusted label. Ask the missing sites to upload; {listing}"
        )
    if findings := list_awaited_findings(snapshot, screening):
        return (
            f"Fewer than {min_uploads} uploads have usable votes on {format_names(findings)}, so a "
            f"version would lose those trusted labels. Ask the missing sites to upload; {listing} "
            "If they cannot, publish the other findings with `petrel round close`."
        )
    return (
        f"Fewer than {min_uploads} uploads agree with each other. Wait for the missing sites, "
        "or publish what passes screening with `petrel round close`; `petrel site categories` "
        "then names the sites at fault."
    )


def _find_shortfall_remedy(
    snapshot: Snapshot, round_: Round, rule: RoundRule, min_uploads: int, shortfall: int
) -> str:
    """Even if every active site uploads, `shortfall` uploads are lacking."""
    cause = (
        f"The round needs {min_uploads} uploads, but has {min_uploads - shortfall} active sites."
    )
    resumable_count = len(_list_resumable_sites(snapshot, round_.number))
    if resumable_count >= shortfall:
        return (
            f"{cause} Run `petrel round pause`, then `petrel site resume` for each of the "
            f"{resumable_count} suspended sites whose uploads are correct, and then `petrel round "
            f"resume`. Their saved uploads count. With only {shortfall} of them the round can "
            "close, but fewer votes can give fewer trusted labels."
        )
    action = "Resume the suspended ones with `petrel site resume`, and enrol"
    return (
        f"{cause} {action if resumable_count else 'Enrol'} more with `petrel site add`."
        f"{_suggest_settings(snapshot, round_, rule)}"
    )


def _suggest_settings(snapshot: Snapshot, round_: Round, rule: RoundRule) -> str:
    """Describe the smallest change with which the next round can close, if there is one."""
    site_count = len(get_enrolled_sites(snapshot, round_.number + 1))
    if site_count < MIN_CONTRIBUTORS:
        return ""
    settings = get_settings(snapshot)
    reset = {"round.min_uploads": None} if (settings.round.min_uploads or 0) > site_count else {}
    lowered = {
        f"aggregation.{name}": value
        for name, value in choose_network_settings(site_count).items()
        if value < getattr(settings.aggregation, name)
    }
    candidates: list[Mapping[str, float | None]] = [{}, reset, lowered | reset]
    if MIN_SITE_SHARE_FOR_SAME_NOISE <= site_count / settings.aggregation.min_contributors < 1:
        candidates.insert(2, {"aggregation.min_contributors": site_count, **reset})
    for values in candidates:
        changed = override_settings(settings, dict(values))
        quorum = rule.compute_default_min_uploads(site_count, changed.aggregation)
        if (changed.round.min_uploads or quorum) <= site_count:
            break
    else:
        return ""
    steps = f"`petrel round abandon {round_.number}`, because a round keeps its settings"
    if values:
        assignments = " ".join(f"{name}={json.dumps(value)}" for name, value in values.items())
        steps = f"`petrel config set {assignments}`, and then {steps}"
    if upload_count := snapshot.count_records(records.UPLOADS.select_round(round_.number)):
        steps += f". That discards its saved uploads ({upload_count})"
    return f" Or {'accept less privacy: ' if lowered.keys() & values.keys() else ''}run {steps}."


def describe_round(
    snapshot: Snapshot, number: int, round_: Round | None, now: datetime
) -> dict[str, str]:
    """Return the response headers for round `number`. `round_` is None unless it has opened."""
    state: str
    if round_ is None and number < get_newest_round(snapshot).number:
        state = "closed"  # Only a lost history had this round.
    elif round_ is None or (round_.is_open and not round_.has_window_begun(now)):
        state = "scheduled"
    else:
        state = round_.state
    reason = describe_wait(snapshot, number, now)
    return {ROUND_STATE_HEADER: state} | ({ROUND_WAIT_HEADER: reason} if reason else {})


def describe_wait(snapshot: Snapshot, number: int, now: datetime) -> str | None:
    """Return None for a finished round. Sites learn no count, and no reason for a pause."""
    newest = get_newest_round(snapshot)
    round_ = snapshot.get(records.ROUNDS, min(number, newest.number))
    if round_ is None or round_.is_finished:
        return None
    if snapshot.get(records.PAUSE):
        return "the operator has paused the rounds, and no teacher is published until they resume"
    if snapshot.get(records.FORK):
        return "publication has stopped until the operator acknowledges a fork"
    if round_.awaits_publication:
        return f"round {number} is closed, and its teacher is being computed"
    prefix = f"round {number} has not opened; " if number > round_.number else ""
    deadline = f"{round_.deadline:%Y-%m-%d %H:%M:%S} UTC"
    if now < round_.deadline:
        return f"{prefix}round {round_.number} closes by {deadline}, if enough sites upload"
    return (
        f"{prefix}round {round_.number} is past its deadline of {deadline}, and stays open until "
        "enough uploads have arrived"
    )

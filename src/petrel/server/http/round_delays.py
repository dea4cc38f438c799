"""Why a round has no teacher yet: the remedy for operators, and the wait for sites."""

from datetime import datetime

from petrel.aggregation.network_size import MIN_CONTRIBUTORS, choose_network_settings
from petrel.etcd.transaction import Snapshot
from petrel.metadata import incidents, records, rounds
from petrel.metadata.records import Round
from petrel.metadata.rounds import RoundRule
from petrel.protocol.messages import ROUND_STATE_HEADER, ROUND_WAIT_HEADER


def find_remedy(snapshot: Snapshot, round_: Round, rule: RoundRule, now: datetime) -> str | None:
    """Return None unless the round cannot close or be published without an operator or a site."""
    if round_.is_finished:
        return None
    if snapshot.get(records.PAUSE):
        if votes := incidents.find_suspended_votes(snapshot):
            return f"Rounds are paused. {incidents.describe_suspended_votes(votes)}"
        return "Rounds are paused; `petrel round resume` ends the pause."
    if not round_.is_open:
        return None
    number, min_uploads = round_.number, rounds.get_min_uploads(snapshot, round_, rule)
    missing_count = min_uploads - rounds.count_voting_uploads(snapshot, number)
    site_count = len(rounds.get_expected_sites(snapshot, number))
    if missing_count > 0 and site_count < min_uploads:
        return (
            f"The round needs {min_uploads} uploads, but has {site_count} active sites. Enrol more "
            f"with `petrel site add`.{_suggest_settings(round_, site_count)}"
        )
    if now < round_.deadline:
        return None
    if missing_count > 0:
        return (
            f"The round stays open until {missing_count} more of the missing sites upload; "
            f"`petrel round show {number}` lists them."
        )
    if not rounds.has_screened_uploads(snapshot, round_, min_uploads):
        return (
            f"Fewer than {min_uploads} uploads agree with each other. Wait for the missing sites, "
            "or publish what passes screening with `petrel round close`; `petrel site categories` "
            "then names the sites at fault."
        )
    return None


def _suggest_settings(round_: Round, site_count: int) -> str:
    if site_count < MIN_CONTRIBUTORS:
        return ""
    values = {f"aggregation.{n}": v for n, v in choose_network_settings(site_count).items()}
    assignments = [f"{name}={value}" for name, value in values.items()]
    if round_.settings.round.min_uploads:
        assignments.append("round.min_uploads=null")
    return (
        f" Or accept less privacy: run `petrel config set {' '.join(assignments)}`, and then "
        f"`petrel round abandon {round_.number}`, because a round keeps its settings."
    )


def describe_round(
    snapshot: Snapshot, number: int, round_: Round | None, now: datetime
) -> dict[str, str]:
    """Return the response headers for round `number`. `round_` is None unless it has opened."""
    state: str
    if round_ is None and number < rounds.get_newest_round(snapshot).number:
        state = "closed"  # Only a lost history had this round.
    elif round_ is None or (round_.is_open and not round_.has_window_begun(now)):
        state = "scheduled"
    else:
        state = round_.state
    reason = describe_wait(snapshot, number, now)
    return {ROUND_STATE_HEADER: state} | ({ROUND_WAIT_HEADER: reason} if reason else {})


def describe_wait(snapshot: Snapshot, number: int, now: datetime) -> str | None:
    """Return None for a finished round. Sites learn no count, and no reason for a pause."""
    newest = rounds.get_newest_round(snapshot)
    round_ = snapshot.get(records.ROUNDS, min(number, newest.number))
    if round_ is None or round_.is_finished:
        return None
    if snapshot.get(records.PAUSE):
        return "the operator has paused the rounds, and no teacher is published until they resume"
    if snapshot.get(records.FORK):
        return "publication has stopped until the operator acknowledges a lost version"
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

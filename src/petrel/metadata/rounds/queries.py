"""Reading rounds, and the sites that take part in them, from a snapshot."""

from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from petrel.etcd.transaction import Snapshot
from petrel.metadata import records
from petrel.metadata.records import Round, Site
from petrel.protocol.aggregation_settings import AggregationSettings
from petrel.protocol.proxy_set import MAX_FINDING_COUNT
from petrel.protocol.settings import LimitSettings, Settings


@dataclass(frozen=True)
class RoundRule:
    """What round decisions need from the combining rule."""

    algorithm_version: int
    compute_default_min_uploads: Callable[[int, AggregationSettings], int]
    compute_fault_budgets: Callable[[NDArray[np.bool_], AggregationSettings], list[int]]


def list_rounds(snapshot: Snapshot) -> list[Round]:
    """Return the rounds that are not archived, oldest first."""
    return sorted(snapshot.get_all(records.ROUNDS).values(), key=lambda round_: round_.number)


def get_newest_round(snapshot: Snapshot) -> Round:
    return snapshot.derive_value(records.ROUNDS, list_rounds)[-1]


def get_limits(snapshot: Snapshot) -> LimitSettings:
    """Return the request limits in force, which are those of the newest round."""
    return get_newest_round(snapshot).settings.limits


def list_backlog(snapshot: Snapshot) -> list[Round]:
    """Return the closed rounds that await publication, oldest first."""
    return [round_ for round_ in list_rounds(snapshot) if round_.awaits_publication]


def has_upload_activity(snapshot: Snapshot) -> bool:
    """Whether the newest round has a live attempt or a saved upload."""
    number = get_newest_round(snapshot).number
    upload_count = snapshot.count_records(records.UPLOADS.select_round(number))
    return upload_count > 0 or has_live_attempts(snapshot, number)


def has_live_attempts(snapshot: Snapshot, round_number: int) -> bool:
    """A site whose attempts were all aborted keeps a record with an empty list."""
    return any(snapshot.get_all(records.ATTEMPTS.select_round(round_number)).values())


def get_settings(snapshot: Snapshot) -> Settings:
    """Return the settings of the next round."""
    return snapshot.get(records.SETTINGS) or Settings()


def get_enrolled_sites(snapshot: Snapshot, round_number: int) -> Mapping[str, Site]:
    return snapshot.derive_value(records.SITES, _select_enrolled_sites, round_number)


def _select_enrolled_sites(snapshot: Snapshot, round_number: int) -> Mapping[str, Site]:
    sites = snapshot.get_all(records.SITES)
    return {name: site for name, site in sites.items() if site.is_enrolled_in(round_number)}


def get_expected_sites(snapshot: Snapshot, round_number: int) -> frozenset[str]:
    return snapshot.derive_value(records.SITES, _select_expected_sites, round_number)


def _select_expected_sites(snapshot: Snapshot, round_number: int) -> frozenset[str]:
    sites = get_enrolled_sites(snapshot, round_number)
    return frozenset(n for n, site in sites.items() if not (site.is_revoked or site.is_suspended))


def get_suspended_sites(snapshot: Snapshot) -> Mapping[str, Site]:
    return snapshot.derive_value(records.SITES, _select_suspended_sites)


def _select_suspended_sites(snapshot: Snapshot) -> Mapping[str, Site]:
    sites = snapshot.get_all(records.SITES)
    return {name: site for name, site in sites.items() if site.is_suspended}


def count_voting_uploads(snapshot: Snapshot, round_number: int) -> int:
    """Return the number of uploads that count toward `min_uploads`, before screening."""
    uploads = records.UPLOADS.select_round(round_number)
    if not snapshot.count_records(uploads):
        return 0  # Each batch of an enrolment would otherwise rescan the sites.
    suspended_names = get_suspended_sites(snapshot)
    ignored_count = sum(snapshot.get_revision(uploads, name) > 0 for name in suspended_names)
    return snapshot.count_records(uploads) - ignored_count


def has_all_receipts(snapshot: Snapshot, round_number: int) -> bool:
    """Whether every active site has a receipt."""
    uploads = records.UPLOADS.select_round(round_number)
    expected = get_expected_sites(snapshot, round_number)
    return (
        snapshot.count_records(uploads) >= len(expected)
        and snapshot.get_all(uploads).keys() >= expected
    )


def count_resumable_uploads(snapshot: Snapshot, round_number: int) -> int:
    """Return the number of saved uploads that would count after `petrel site resume`."""
    uploads = records.UPLOADS.select_round(round_number)
    return sum(
        not site.is_revoked and snapshot.get_revision(uploads, name) > 0
        for name, site in get_suspended_sites(snapshot).items()
    )


def get_min_uploads(snapshot: Snapshot, round_: Round, rule: RoundRule) -> int:
    return round_.settings.round.min_uploads or rule.compute_default_min_uploads(
        len(get_enrolled_sites(snapshot, round_.number)), round_.settings.aggregation
    )


def has_min_uploads(snapshot: Snapshot, round_: Round, rule: RoundRule) -> bool:
    upload_count = count_voting_uploads(snapshot, round_.number)
    return upload_count > 0 and upload_count >= get_min_uploads(snapshot, round_, rule)


def get_finding_keys(snapshot: Snapshot, round_: Round) -> Sequence[int]:
    """Return the key of each of the round's columns."""
    if proxy_set := snapshot.get(records.PROXY_SETS, round_.proxy_set_number):
        return proxy_set.finding_keys
    if task := snapshot.get(records.TASKS, snapshot.task):
        return range(len(task.first_proxy_set.findings))
    return range(snapshot.get_all(records.CLUSTER)[""].finding_count)


def get_rosters(snapshot: Snapshot, round_: Round) -> tuple[list[int], NDArray[np.bool_]]:
    """Return the enrolled sites' indices, and [site, column]: whether the site is approved."""
    sites = get_enrolled_sites(snapshot, round_.number).values()
    is_approved = np.zeros((len(sites), MAX_FINDING_COUNT), np.bool_)
    for row, site in zip(is_approved, sites, strict=True):
        row[slice(None) if site.roster is None else site.roster] = True
    return [site.index for site in sites], is_approved[:, get_finding_keys(snapshot, round_)]


def is_backlog_full(snapshot: Snapshot) -> bool:
    return len(list_backlog(snapshot)) >= get_newest_round(snapshot).settings.round.max_backlog


def get_sites_revision(snapshot: Snapshot) -> int:
    """Return the revision of the last change of any site. No site is ever deleted."""
    return snapshot.derive_value(records.SITES, _find_sites_revision)


def _find_sites_revision(snapshot: Snapshot) -> int:
    names = snapshot.get_all(records.SITES)
    return max((snapshot.get_revision(records.SITES, name) for name in names), default=0)

"""The transactions that enrol sites and change their enrolment. Each is idempotent.

Invariant: no change removes a site from a round that has opened, so the round's fault budget
counts every site that could upload to it.
"""

from collections.abc import Callable, Sequence
from datetime import datetime

from msgspec.structs import asdict, replace

from petrel.etcd.transaction import Snapshot, Transaction
from petrel.metadata import records
from petrel.metadata.administration import add_token
from petrel.metadata.array_orders import create_initial_order
from petrel.metadata.audit_log import record_action
from petrel.metadata.records import Principal, Round, Site
from petrel.metadata.rounds import get_newest_round
from petrel.metadata.site_schedules import SCHEDULE_SHIFTS, resolve_schedule
from petrel.protocol.admin_messages import (
    RosterChange,
    SiteEnrolment,
    SiteSchedule,
    SiteSelection,
    SiteState,
    TokenRotation,
    check_new_name,
)
from petrel.protocol.errors import ApiError, ConflictError, ErrorCode, NotFoundError
from petrel.protocol.names import fold_name

MAX_SITE_COUNT = 10_000


def get_current_round_number(snapshot: Snapshot) -> int:
    """Return the number of the open round or, if none is open, of the next."""
    newest = get_newest_round(snapshot)
    return newest.number if newest.is_open else newest.number + 1


def get_site_state(site: Site, round_number: int) -> SiteState:
    if site.is_revoked:
        return "revoked"
    if site.is_enrolled_in(round_number):
        return "suspended" if site.is_suspended else "active"
    return "scheduled" if round_number < site.first_round else "departed"


def enrol_sites(
    transaction: Transaction,
    request: SiteEnrolment,
    findings: Sequence[str],
    actor: str,
    now: datetime,
) -> None:
    """Enrol all sites or none. A site that exists with the same token and roster is skipped."""
    sites = transaction.get_all(records.SITES)
    read_newest_round(transaction)
    names = {fold_name(name): name for name in sites}
    first_round = request.first_round or get_current_round_number(transaction.snapshot)
    order = create_initial_order(transaction.snapshot, first_round, now)
    added_sites = {}
    for new_site in request.sites:
        check_new_name(new_site.name)
        roster = _parse_roster(transaction.snapshot, new_site.findings, findings)
        site = sites.get(new_site.name)
        if site and not site.is_revoked and site.token_sha256 == new_site.token_sha256:
            if site.roster != roster:
                raise _create_conflict(new_site.name, "is already enrolled with other findings")
            if transaction.snapshot.get(records.TOKENS, site.token_sha256) is None:
                raise _create_conflict(
                    new_site.name,
                    "has a token that a recovery invalidated; run `petrel site rotate` for it",
                )
            continue
        if existing_name := names.get(fold_name(new_site.name)):
            raise _create_conflict(existing_name, "is already enrolled; a name is never reused")
        if len(names) >= MAX_SITE_COUNT:
            raise _create_conflict(new_site.name, f"exceeds the limit of {MAX_SITE_COUNT} sites")
        _check_first_round(transaction.snapshot, first_round)
        add_token(transaction, new_site.token_sha256, Principal("site", new_site.name))
        site = Site(len(names), new_site.token_sha256, roster, first_round, initial_order=order)
        site = replace(site, shift_count=transaction.snapshot.count_records(SCHEDULE_SHIFTS))
        transaction.put(records.SITES, new_site.name, site)
        names[fold_name(new_site.name)] = new_site.name
        added_sites[new_site.name] = roster
    if added_sites:
        details = {"sites": list(added_sites), "rosters": list(added_sites.values())}
        record_action(transaction, now, actor, "site.add", first_round=first_round, **details)


def revoke_sites(
    transaction: Transaction, request: SiteSelection, actor: str, now: datetime
) -> None:
    """Invalidate the tokens at once. Uploads that are already saved still count."""
    newest_number = read_newest_round(transaction).number

    def revoke_site(name: str, site: Site) -> Site:
        if site.is_revoked:
            return site
        transaction.delete(records.TOKENS, site.token_sha256)
        last_round = min(site.last_round or newest_number, newest_number)
        return replace(site, is_revoked=True, last_round=last_round)

    if names := _update_sites(transaction, request.names, revoke_site):
        record_action(transaction, now, actor, "site.revoke", sites=names)


def set_suspension(
    transaction: Transaction, request: SiteSelection, is_suspended: bool, actor: str, now: datetime
) -> None:
    """The change applies to every round that closes after it. The fault budgets stay."""

    def replace_suspension(name: str, site: Site) -> Site:
        _check_not_revoked(name, site)
        return replace(site, is_suspended=is_suspended)

    if names := _update_sites(transaction, request.names, replace_suspension):
        action = "site.suspend" if is_suspended else "site.resume"
        record_action(transaction, now, actor, action, sites=names)


def rotate_site_token(
    transaction: Transaction, request: TokenRotation, actor: str, now: datetime
) -> None:
    def replace_token(name: str, site: Site) -> Site:
        _check_not_revoked(name, site)
        if site.token_sha256 != request.token_sha256:
            add_token(transaction, request.token_sha256, Principal("site", name))
            transaction.delete(records.TOKENS, site.token_sha256)
            # They can never commit, so the new token must not resume them.
            attempts = records.ATTEMPTS.select_round(read_newest_round(transaction).number)
            if transaction.get(attempts, name):
                transaction.put(attempts, name, [])
        return replace(site, token_sha256=request.token_sha256)

    if names := _update_sites(transaction, [request.name], replace_token):
        record_action(transaction, now, actor, "site.rotate", sites=names)


def change_rosters(
    transaction: Transaction,
    request: RosterChange,
    findings: Sequence[str],
    actor: str,
    now: datetime,
) -> None:
    """The change applies to every round that closes after it."""
    roster = _parse_roster(transaction.snapshot, request.findings, findings)

    def replace_roster(name: str, site: Site) -> Site:
        _check_not_revoked(name, site)
        return replace(site, roster=roster)

    if names := _update_sites(transaction, request.names, replace_roster):
        record_action(transaction, now, actor, "site.approve", sites=names, roster=roster)


def schedule_sites(
    transaction: Transaction, request: SiteSchedule, actor: str, now: datetime
) -> None:
    newest_number = read_newest_round(transaction).number

    def replace_rounds(name: str, site: Site) -> Site:
        _check_not_revoked(name, site)
        first_round = request.first_round or site.first_round
        last_round = request.last_round or (None if request.cancel_departure else site.last_round)
        changed = replace(site, first_round=first_round, last_round=last_round)
        if first_round != site.first_round:
            if site.is_enrolled_in(newest_number):
                raise _create_conflict(name, f"already joined in round {site.first_round}")
            _check_first_round(transaction.snapshot, first_round)
        min_last_round = max(newest_number, first_round)
        if changed != site and last_round is not None and last_round < min_last_round:
            raise _create_conflict(
                name, f"cannot have last_round {last_round}; expected {min_last_round} or later"
            )
        return changed

    if names := _update_sites(transaction, request.names, replace_rounds):
        rounds = asdict(request)
        del rounds["names"]
        record_action(transaction, now, actor, "site.schedule", sites=names, **rounds)


def _update_sites(
    transaction: Transaction, names: Sequence[str], update_site: Callable[[str, Site], Site]
) -> list[str]:
    """Return the names of the sites that changed."""
    changed_names = []
    for name in dict.fromkeys(names):
        site = transaction.get(records.SITES, name)
        if site is None:
            raise NotFoundError(f"no site is named {name!r}")
        site = resolve_schedule(transaction.snapshot, site)
        if (updated_site := update_site(name, site)) != site:
            transaction.put(records.SITES, name, updated_site)
            changed_names.append(name)
    return changed_names


def read_newest_round(transaction: Transaction) -> Round:
    """Return the newest round, and conflict with its close and with the next opening."""
    newest = get_newest_round(transaction.snapshot)
    transaction.require_unchanged(records.ROUNDS, newest.number)
    transaction.require_unchanged(records.ROUNDS, newest.number + 1)
    return newest


def _parse_roster(
    snapshot: Snapshot, approved: Sequence[str] | None, findings: Sequence[str]
) -> list[int] | None:
    if approved is None:
        return None
    # `findings` is by key, and also has those of undone updates.
    newest = snapshot.get(records.PROXY_SETS, snapshot.count_records(records.PROXY_SETS) - 1)
    keys = newest.finding_keys if newest else range(len(findings))
    findings = newest.findings if newest else findings
    indices = {finding.casefold(): key for key, finding in zip(keys, findings, strict=True)}
    for finding in approved:
        if finding.casefold() not in indices:
            raise ApiError(
                ErrorCode.INVALID_VALUE,
                f"unknown finding {finding[:80]!r}; expected one of {', '.join(findings)}",
            )
    return sorted({indices[finding.casefold()] for finding in approved})


def _check_first_round(snapshot: Snapshot, first_round: int) -> None:
    if first_round < (current := get_current_round_number(snapshot)):
        raise ConflictError(f"first_round is {first_round}; expected {current} or later")


def _check_not_revoked(name: str, site: Site) -> None:
    if site.is_revoked:
        raise _create_conflict(name, "is revoked")


def _create_conflict(name: str, problem: str) -> ApiError:
    return ConflictError(f"site {name!r} {problem}")

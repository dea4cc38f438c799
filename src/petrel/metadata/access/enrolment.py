"""The transactions that enrol sites and change their enrolment. Each is idempotent.

Invariant: no change removes a site from a round that has opened, so the round's fault budget
counts every site that could upload to it.

Invariant: a name is one site in all tasks. Its enrolments have the same token, and are revoked
together.
"""

from collections.abc import Callable, Sequence
from datetime import datetime
from functools import partial

from msgspec.structs import asdict, replace

from petrel.etcd.transaction import Snapshot, Transaction
from petrel.metadata import records
from petrel.metadata.access.administration import add_token
from petrel.metadata.access.audit_log import record_action
from petrel.metadata.cluster.task_views import list_task_names, list_task_transactions
from petrel.metadata.proxy_sets.scored_sets import find_round_set_number, record_scored_set
from petrel.metadata.records import Principal, Round, Site
from petrel.metadata.rounds.queries import get_newest_round, get_settings
from petrel.protocol.errors import (
    ApiError,
    ConflictError,
    ErrorCode,
    InvalidInputError,
    NotFoundError,
)
from petrel.protocol.names import fold_name
from petrel.protocol.operator.fields import check_new_name
from petrel.protocol.operator.sites import (
    RosterChange,
    SiteEnrolment,
    SiteSchedule,
    SiteSelection,
    SiteState,
    TokenRotation,
)
from petrel.protocol.operator.tasks import TaskEnrolment
from petrel.protocol.tasks import MAX_REVOKED_ENROLMENT_COUNT

MAX_SITE_COUNT = 20_000
"""Sites whose last round has closed do not count."""


def get_current_round_number(snapshot: Snapshot) -> int:
    """Return the number of the open round or, if none is open, of the next."""
    newest = get_newest_round(snapshot)
    return newest.number if newest.is_open else newest.number + 1


def get_site_state(site: Site, round_number: int) -> SiteState:
    if site.is_revoked:
        return "revoked"
    if site.is_enrolled_in(round_number):
        return "suspended" if site.is_suspended else "active"
    if site.is_scheduled_in(round_number):
        return "download-only"
    return "scheduled" if round_number < site.first_round else "departed"


def enrol_sites(
    transaction: Transaction,
    request: SiteEnrolment,
    findings: Sequence[str],
    actor: str,
    now: datetime,
) -> None:
    """Enrol all sites or none. A site that exists with the same token and roster is skipped."""
    read_newest_round(transaction)
    names = transaction.snapshot.get_name_index(records.SITES, fold_name)
    added_names: dict[str, str] = {}
    other_views = _list_other_tasks(transaction)
    site_count = transaction.snapshot.count_records(records.SITES)
    first_round = request.first_round or get_current_round_number(transaction.snapshot)
    set_number = find_round_set_number(transaction.snapshot, first_round)
    added_sites: dict[str, list[int] | None] = {}
    for new_site in request.sites:
        check_new_name(new_site.name)
        roster = _parse_roster(transaction.snapshot, new_site.findings, findings)
        if new_site.is_download_only:
            if roster:
                raise _create_conflict(new_site.name, "is download-only, so it has no findings")
            roster = []
        site = transaction.get(records.SITES, new_site.name)
        if site and not site.is_revoked and site.token_sha256 == new_site.token_sha256:
            if site.is_download_only != new_site.is_download_only:
                preposition = "with" if site.is_download_only else "without"
                raise _create_conflict(new_site.name, f"was enrolled {preposition} --download-only")
            if site.roster != roster:
                raise _create_conflict(new_site.name, "is already enrolled with other findings")
            if transaction.snapshot.get(records.TOKENS, site.token_sha256) is None:
                raise _create_conflict(
                    new_site.name,
                    "has a token that a recovery invalidated; run `petrel site rotate` for it",
                )
            continue
        folded_name = fold_name(new_site.name)
        if existing_name := names.get(folded_name) or added_names.get(folded_name):
            raise _create_conflict(existing_name, "is already enrolled; a name is never reused")
        for view in other_views:
            if name := view.snapshot.get_name_index(records.SITES, fold_name).get(folded_name):
                raise _create_conflict(
                    name, f"exists in the task {view.snapshot.task}; use `petrel task enrol`"
                )
        _check_first_round(transaction.snapshot, first_round)
        add_token(transaction, new_site.token_sha256, Principal("site", new_site.name))
        site = Site(site_count + len(added_sites), new_site.token_sha256, roster, first_round)
        site = replace(site, is_download_only=new_site.is_download_only)
        transaction.put(records.SITES, new_site.name, site)
        record_scored_set(transaction, new_site.name, set_number)
        added_names[folded_name] = new_site.name
        added_sites[new_site.name] = roster
    if added_sites:
        _reserve_capacity(transaction, list(added_sites), site_count + len(added_sites))
        details = {"sites": list(added_sites), "rosters": list(added_sites.values())}
        if download_only_names := [each.name for each in request.sites if each.is_download_only]:
            details["download_only_sites"] = download_only_names
        record_action(transaction, now, actor, "site.add", first_round=first_round, **details)


def enrol_existing_sites(
    transaction: Transaction,
    request: TaskEnrolment,
    findings: Sequence[str],
    actor: str,
    now: datetime,
) -> None:
    """Enrol sites of other tasks from the open round. A site that the task has is unchanged.

    A site that is download-only in all its tasks is so in this one too. Raises CONFLICT if
    `request.findings` differs from the roster of a site that the task has.
    """
    snapshot, other_views = transaction.snapshot, _list_other_tasks(transaction)
    first_round, site_count = (
        read_newest_round(transaction).number,
        snapshot.count_records(records.SITES),
    )
    roster, added_names = _parse_roster(snapshot, request.findings, findings), list[str]()
    for name in dict.fromkeys(request.names):
        if site := transaction.get(records.SITES, name):
            _check_not_revoked(name, site)
            if roster is not None and site.roster != roster and not site.is_download_only:
                raise _create_conflict(
                    name,
                    "is already enrolled with other findings; use "
                    f"`petrel site approve --task {snapshot.task}`",
                )
            continue
        enrolments = [s for view in other_views if (s := view.snapshot.get(records.SITES, name))]
        if not enrolments:
            raise NotFoundError(f"no site is named {name!r}")
        _check_not_revoked(name, enrolments[0])
        # A revocation and a rotation both delete the token.
        if transaction.get(records.TOKENS, enrolments[0].token_sha256) is None:
            raise _create_conflict(name, "has no valid token; run `petrel site rotate` for it")
        site = Site(site_count + len(added_names), enrolments[0].token_sha256, roster, first_round)
        if all(each.is_download_only for each in enrolments):
            site = replace(site, roster=[], is_download_only=True)
        transaction.put(records.SITES, name, site)
        record_scored_set(transaction, name, find_round_set_number(snapshot, first_round))
        added_names.append(name)
    if added_names:
        _reserve_capacity(transaction, added_names, site_count + len(added_names))
        details = {"sites": added_names, "roster": roster, "first_round": first_round}
        record_action(transaction, now, actor, "task.enrol", **details)


def revoke_sites(
    transaction: Transaction, request: SiteSelection, actor: str, now: datetime
) -> None:
    """Invalidate the tokens at once, in every task. Uploads that are already saved still count."""
    max_count = MAX_REVOKED_ENROLMENT_COUNT // len(list_task_names(transaction.snapshot))
    if len(request.names) > max_count:
        raise InvalidInputError(f"names has {len(request.names)} sites; expected up to {max_count}")

    def revoke_site(view: Transaction, name: str, site: Site) -> Site:
        newest_number = read_newest_round(view).number
        if site.is_revoked:
            return site
        transaction.delete(records.TOKENS, site.token_sha256)
        last_round = min(site.last_round or newest_number, newest_number)
        return replace(site, is_revoked=True, last_round=last_round)

    _update_identities(transaction, request.names, revoke_site, "site.revoke", actor, now)


def set_suspension(
    transaction: Transaction, request: SiteSelection, is_suspended: bool, actor: str, now: datetime
) -> None:
    """The change applies to every round that closes after it. The fault budgets stay."""

    def replace_suspension(name: str, site: Site) -> Site:
        _check_not_revoked(name, site)
        _check_voter(name, site)
        return replace(site, is_suspended=is_suspended)

    if names := _update_sites(transaction, request.names, replace_suspension):
        action = "site.suspend" if is_suspended else "site.resume"
        record_action(transaction, now, actor, action, sites=names)


def rotate_site_token(
    transaction: Transaction, request: TokenRotation, actor: str, now: datetime
) -> None:
    def replace_token(view: Transaction, name: str, site: Site) -> Site:
        _check_not_revoked(name, site)
        if site.token_sha256 != request.token_sha256:
            if not view.get_writes(records.TOKENS):  # Once for all tasks.
                add_token(view, request.token_sha256, Principal("site", name))
                view.delete(records.TOKENS, site.token_sha256)
            # They can never commit, so the new token must not resume them.
            attempts = records.ATTEMPTS.select_round(read_newest_round(view).number)
            if view.get(attempts, name):
                view.put(attempts, name, [])
            return replace(site, token_sha256=request.token_sha256)
        return site

    _update_identities(transaction, [request.name], replace_token, "site.rotate", actor, now)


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
        if roster != []:
            _check_voter(name, site)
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
            if site.is_scheduled_in(newest_number):
                raise _create_conflict(name, f"already joined in round {site.first_round}")
            _check_first_round(transaction.snapshot, first_round)
        min_last_round = max(newest_number, first_round)
        if changed != site and last_round is not None and last_round < min_last_round:
            raise _create_conflict(
                name, f"cannot have last_round {last_round}; expected {min_last_round} or later"
            )
        return changed

    if names := _update_sites(transaction, request.names, replace_rounds):
        sites = transaction.snapshot.get_all(records.SITES)
        if returning_names := [name for name in names if sites[name].has_left(newest_number)]:
            _reserve_capacity(transaction, returning_names, len(sites))
        rounds = asdict(request)
        del rounds["names"]
        record_action(transaction, now, actor, "site.schedule", sites=names, **rounds)


def _reserve_capacity(transaction: Transaction, names: Sequence[str], total_count: int) -> None:
    """Raise CONFLICT unless `names` can join. `total_count` includes them and departed sites."""
    if total_count > MAX_SITE_COUNT:
        number = get_newest_round(transaction.snapshot).number
        sites = transaction.snapshot.get_all(records.SITES).values()
        free_count = MAX_SITE_COUNT - sum(not site.has_left(number) for site in sites)
        if len(names) > free_count:
            raise _create_conflict(
                names[free_count], f"exceeds the limit of {MAX_SITE_COUNT} sites that have not left"
            )
    transaction.require_unchanged(records.SITE_COUNT)
    transaction.put(records.SITE_COUNT, "", total_count)


def _list_other_tasks(transaction: Transaction) -> list[Transaction]:
    """Return their views, and conflict with an enrolment in any."""
    task = transaction.snapshot.task
    views = [view for view in list_task_transactions(transaction) if view.snapshot.task != task]
    for view in views:
        view.require_unchanged(records.SITE_COUNT)
    return views


def _update_identities(
    transaction: Transaction,
    names: Sequence[str],
    update_site: Callable[[Transaction, str, Site], Site],
    action: str,
    actor: str,
    now: datetime,
) -> None:
    """Update sites of this task here, and in each other task that has them."""
    for view in [transaction, *_list_other_tasks(transaction)]:
        own_names = [
            n for n in names if view is transaction or view.snapshot.get_revision(records.SITES, n)
        ]
        if changed_names := _update_sites(view, own_names, partial(update_site, view)):
            record_action(view, now, actor, action, sites=changed_names)


def _update_sites(
    transaction: Transaction, names: Sequence[str], update_site: Callable[[str, Site], Site]
) -> list[str]:
    """Return the names of the sites that changed."""
    changed_names = []
    for name in dict.fromkeys(names):
        site = transaction.get(records.SITES, name)
        if site is None:
            raise NotFoundError(f"no site is named {name!r}")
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
    roster = sorted({indices[finding.casefold()] for finding in approved})
    if 0 < len(roster) < len(findings) and get_settings(snapshot).aggregation.has_classes:
        raise InvalidInputError(
            f"the roster has {len(roster)} of the task's {len(findings)} classes; a site votes on "
            "a whole distribution, so approve it for all classes or for none"
        )
    return roster


def _check_first_round(snapshot: Snapshot, first_round: int) -> None:
    if first_round < (current := get_current_round_number(snapshot)):
        raise ConflictError(f"first_round is {first_round}; expected {current} or later")


def _check_not_revoked(name: str, site: Site) -> None:
    if site.is_revoked:
        raise _create_conflict(name, "is revoked")


def _check_voter(name: str, site: Site) -> None:
    if site.is_download_only:
        raise _create_conflict(name, "is download-only, so it has no votes")


def _create_conflict(name: str, problem: str) -> ApiError:
    return ConflictError(f"site {name!r} {problem}")

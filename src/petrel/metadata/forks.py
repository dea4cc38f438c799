"""The transactions on a history that the cluster lost, such as after a rollback of every disk.

Proof of one sets FORK, and nothing is published while it is set. A manifest that a retired key
signed may be forged, so it only sets UNCONFIRMED_FORK. The operator's acknowledgement moves either
to LOST_HISTORIES, whose numbers are never used again.
"""

import math
from collections.abc import Mapping, Sequence
from datetime import datetime, timedelta

from msgspec.structs import asdict, replace

from petrel.etcd.transaction import Snapshot, Transaction
from petrel.metadata import high_water_marks, records
from petrel.metadata.audit_log import record_action
from petrel.metadata.high_water_marks import find_lost_history
from petrel.metadata.lost_changes import (
    describe_lost_proxy_set,
    describe_outdated_round,
    describe_withdrawn_images,
)
from petrel.metadata.lost_privacy import cover_earlier_rollback, revise_rho
from petrel.metadata.lost_retractions import record_lost_retraction
from petrel.metadata.privacy_spending import MIN_ROUND_SECONDS, SpendingBound, bound_spending
from petrel.metadata.proxy_sets import keep_updates_pending
from petrel.metadata.publication import get_latest_teacher, get_latest_version
from petrel.metadata.records import Round
from petrel.metadata.rounds import (
    RoundRule,
    get_newest_round,
    get_settings,
    list_rounds,
    open_round,
)
from petrel.metadata.site_schedules import shift_schedules
from petrel.protocol.accounting import get_version_rho
from petrel.protocol.admin_messages import (
    Fork,
    ForkAcknowledgement,
    ForkAssumptions,
    ForkReport,
    KeyGeneration,
    LostHistory,
    Pause,
)
from petrel.protocol.errors import ConflictError, UnavailableError
from petrel.protocol.messages import Manifest, Retraction
from petrel.protocol.signing_keys import SigningKey

MAX_UNCONFIRMED_LEAD = 10**7
"""How far the numbers of a possibly forged manifest may be ahead of the clock's."""


def get_fork(snapshot: Snapshot) -> Fork | None:
    """Return the fork that an acknowledgement would end."""
    return snapshot.get(records.FORK) or snapshot.get(records.UNCONFIRMED_FORK)


def record_evidence(
    transaction: Transaction, fork: Fork, archived_retractions: Sequence[Retraction] = ()
) -> bool:
    """Record proof of a lost history: a manifest that the cluster lacks, a key, or both.

    Idempotent. Return whether an operator has already acknowledged the manifest's version as lost.
    """
    transaction.require_no_puts(records.LOST_HISTORIES)
    transaction.require_unchanged(records.KEYS)
    lost = find_lost_history(transaction.snapshot, fork.seen_version)
    if fork.manifest and lost and not fork.lost_key:
        # The estimate was too low if the lost history lowered its noise.
        if (rho := revise_rho(lost, fork.manifest)) > lost.rho:
            transaction.put(records.LOST_HISTORIES, get_name(lost), replace(lost, rho=rho))
        record_lost_retraction(transaction, fork, lost, archived_retractions)
        return True
    merged = fork
    if recorded := transaction.get(records.FORK):
        newest = fork if fork.seen_version > recorded.seen_version else recorded
        lost_key = recorded.lost_key or fork.lost_key
        endpoints_version = max(recorded.endpoints_version, fork.endpoints_version)
        merged = replace(
            newest,
            detected_at=recorded.detected_at,
            lost_key=lost_key,
            endpoints_version=endpoints_version,
        )
    else:
        _replace_challenge(transaction, fork)
    if merged != recorded:
        transaction.put(records.FORK, "", merged)
        _record_report(transaction, fork)
    return False


def record_lost_version(
    transaction: Transaction,
    fork: Fork,
    generations: list[KeyGeneration] | None,
    rule: RoundRule,
    archived_retractions: Sequence[Retraction],
) -> bool:
    """Like `record_evidence`. An open round without receipts also gives up its number.

    The lost history may have issued receipts under that number. `fork.lost_key` was derived from
    `generations`. Raises UNAVAILABLE if those have changed, as in an acknowledgement of that key.
    """
    if transaction.get(records.KEYS) != generations:
        raise UnavailableError("the signing keys changed during this request; repeat it")
    is_acknowledged = record_evidence(transaction, fork, archived_retractions)
    recorded, round_ = transaction.get(records.FORK), get_newest_round(transaction.snapshot)
    assert fork.manifest is not None
    if not (is_acknowledged or (recorded and recorded.manifest)):
        last_used_round = max(round_.number, fork.manifest.round)
        last_round = high_water_marks.skip_numbers(last_used_round, fork.detected_at)
        opened = _renumber_empty_round(transaction, last_round, rule, fork.detected_at)
        if opened and transaction.get(records.PAUSE):
            keep_updates_pending(transaction, round_, opened)
    return is_acknowledged


def record_unconfirmed_evidence(transaction: Transaction, fork: Fork, rule: RoundRule) -> None:
    """Record a manifest that the cluster lacks, and that a retired key signed. Idempotent."""
    manifest = fork.manifest
    assert manifest is not None and not fork.is_confirmed
    max_number = high_water_marks.get_clock_number(fork.detected_at) + MAX_UNCONFIRMED_LEAD
    if manifest.published_at.tzinfo is None or max(manifest.version, manifest.round) > max_number:
        return
    transaction.require_no_puts(records.LOST_HISTORIES)
    if find_lost_history(transaction.snapshot, manifest.version):
        return
    if (recorded := transaction.get(records.UNCONFIRMED_FORK)) is None:
        transaction.put(records.UNCONFIRMED_FORK, "", fork)
        _replace_challenge(transaction, fork)
        _record_report(transaction, fork)
        last_round = high_water_marks.skip_numbers(manifest.round, fork.detected_at)
        if opened := _renumber_empty_round(transaction, last_round, rule, fork.detected_at):
            old_number = get_newest_round(transaction.snapshot).number
            shift_schedules(transaction, old_number, opened.number)
    elif recorded.seen_version < manifest.version:
        newer = replace(fork, detected_at=recorded.detected_at)
        transaction.put(records.UNCONFIRMED_FORK, "", newer)


def record_witnessed_key(
    transaction: Transaction, successor_key: str, reporter: str, now: datetime
) -> None:
    """Record a fork if etcd does not know the newest key of a secrets.toml. Idempotent."""
    transaction.require_unchanged(records.STAGED_KEYS, successor_key)
    if high_water_marks.is_key_unknown(transaction.snapshot, successor_key):
        record_evidence(transaction, Fork(None, reporter, now, lost_key=successor_key))


def record_endorsed_key(
    transaction: Transaction,
    key: SigningKey,
    replaced_keys: Mapping[str, str | None],
    reporter: str,
    now: datetime,
) -> bool:
    """Return whether the cluster has lost the key's rotation, and record that. Idempotent."""
    transaction.require_no_puts(records.LOST_HISTORIES)
    if not high_water_marks.is_rotation_lost(transaction.snapshot, key, replaced_keys):
        return False
    record_evidence(transaction, Fork(None, reporter, now, lost_key=key.public_key))
    return True


def record_lost_endpoints(transaction: Transaction, fork: Fork, change_count: int) -> bool:
    """Return whether the cluster has lost `fork.endpoints_version`, and record that. Idempotent.

    `change_count` is what the cluster's node list adds to that version.
    """
    transaction.require_no_puts(records.LOST_HISTORIES)
    base_version = high_water_marks.get_last_lost_round(transaction.snapshot)
    if is_lost := fork.endpoints_version > base_version + change_count:
        record_evidence(transaction, fork)
    return is_lost


def declare_fork(transaction: Transaction, actor: str, now: datetime) -> None:
    """Record a fork on the operator's word, unless there is evidence of one. Idempotent."""
    if transaction.get(records.UNCONFIRMED_FORK) is None:
        record_evidence(transaction, Fork(None, actor, now))


def select_common_manifest(manifests: list[Manifest], evidence: Manifest) -> Manifest | None:
    """Return the last of `manifests` that precedes `evidence` in both number and time.

    What the cluster has published since a rollback is later than all of the lost history.
    """
    common = [
        manifest
        for manifest in manifests
        if manifest.version < evidence.version and manifest.published_at < evidence.published_at
    ]
    return common[-1] if common else None


def estimate_lost_history(
    fork: Fork, common: Manifest | None, bound: SpendingBound, last_version: int | None = None
) -> LostHistory:
    """Unless `last_version` is given, assume one more version in each period until detection.

    `bound` is that of the versions after the fork's manifest.
    """
    evidence = fork.manifest
    assert evidence is not None
    if last_version is None:
        elapsed = max(timedelta(0), fork.detected_at - evidence.published_at)
        period_seconds = bound.period_seconds or MIN_ROUND_SECONDS
        period_count = math.ceil(elapsed.total_seconds() / period_seconds)
        last_version = evidence.version + period_count + bound.early_close_count
    unseen_count = last_version - evidence.version
    if unseen_count < 0:
        raise ConflictError(
            f"last_lost_version is {last_version}, but a site holds version {evidence.version}"
        )
    common_rho = high_water_marks.get_spent_rho(common)
    seen_rho = max(evidence.privacy.rho, evidence.privacy.cumulative_rho - common_rho)
    unseen_rho = max(
        unseen_count * get_version_rho(evidence.privacy), bound.estimate_rho(unseen_count)
    )
    return LostHistory(
        first_version=common.version + 1 if common else 1,
        last_version=last_version,
        # One more round was open and may have issued receipts.
        last_round=evidence.round + unseen_count + 1,
        diverged_after=common.published_at if common else None,
        common_rho=common_rho,
        rho=seen_rho + unseen_rho,
    )


def assess_fork(
    snapshot: Snapshot,
    fork: Fork,
    manifests: list[Manifest],
    created_at: datetime,
    assumptions: ForkAssumptions | ForkAcknowledgement,
    now: datetime,
) -> ForkReport:
    """Return what an acknowledgement at `now` would record. Raises CONFLICT.

    The last common version is one of `manifests`. The cluster first started at `created_at`.
    """
    teacher, last_version = get_latest_teacher(snapshot), assumptions.last_lost_version
    latest = teacher.manifest if teacher else None
    if fork.manifest is not None:
        common = select_common_manifest(manifests, fork.manifest)
    else:
        common = manifests[-1] if manifests else None
    bound = bound_spending(snapshot, common, assumptions.privacy_events)
    if fork.manifest is not None:
        unseen_bound = bound_spending(snapshot, fork.manifest, assumptions.privacy_events)
        estimate = estimate_lost_history(fork, common, unseen_bound, last_version)
    else:
        start = common.published_at if common else created_at
        round_count = bound.count_rounds(start, fork.detected_at)
        if last_version is not None:
            histories = snapshot.get_all(records.LOST_HISTORIES).values()
            used = [common.version if common else 0, *(each.last_version for each in histories)]
            round_count = max(0, last_version - max(used))
        estimate = high_water_marks.estimate_unseen_history(snapshot, bound, round_count)
        if assumptions.last_common_version is None:
            events = assumptions.privacy_events
            estimate = cover_earlier_rollback(snapshot, estimate, manifests, events, created_at)
    lost = high_water_marks.extend_estimate(snapshot, estimate, bound, assumptions.recoveries, now)
    return ForkReport(fork, lost, high_water_marks.get_marks_after(snapshot, latest, lost, now))


def acknowledge_fork(
    transaction: Transaction,
    report: ForkReport,
    generation: KeyGeneration | None,
    rule: RoundRule,
    archived_retractions: Sequence[Retraction],
    actor: str,
    now: datetime,
) -> None:
    """Resume publication past the lost history's numbers. Idempotent. Raises CONFLICT.

    `generation` replaces the keys from the first new round on. A fork with a lost key needs one.
    """
    fork, lost, snapshot = report.fork, report.lost_history, transaction.snapshot
    if transaction.get(records.LOST_HISTORIES, get_name(lost)) is not None:
        return
    if (transaction.get(records.FORK) or transaction.get(records.UNCONFIRMED_FORK)) != fork:
        raise ConflictError("the evidence of the fork has changed; review it again")
    transaction.put(records.LOST_HISTORIES, get_name(lost), lost)
    transaction.delete(records.FORK, "")
    transaction.delete(records.UNCONFIRMED_FORK, "")
    if fork.lost_key:
        _replace_lost_key(transaction, fork.lost_key, generation, lost.last_round + 1)
    transaction.require_no_puts(records.ROUNDS)
    kept_rounds, withdrawal = [], None
    for round_ in list_rounds(snapshot):
        # A round with receipts keeps its number, because they must count, unless its keys may
        # have leaked.
        has_receipts = transaction.get_all(records.UPLOADS.select_round(round_.number))
        if not round_.is_finished and (fork.lost_key or not has_receipts):
            opened = _abandon_round(transaction, round_, lost.last_round + 1, rule, now)
            if opened and transaction.get(records.PAUSE):
                keep_updates_pending(transaction, round_, opened)
                withdrawal = describe_withdrawn_images(snapshot, round_)
        else:
            kept_rounds.append(round_)
    # A retraction can be repeated only after the acknowledgement.
    record_lost_retraction(
        transaction, replace(fork, is_confirmed=True, detected_at=now), lost, archived_retractions
    )
    cause = describe_lost_proxy_set(snapshot, fork.manifest) or withdrawal
    if cause := cause or describe_outdated_round(snapshot, kept_rounds):
        transaction.put(records.PAUSE, "", Pause(actor, now, cause, needs_confirmation=True))
    details = {"latest_version": get_latest_version(snapshot), **asdict(lost)}
    if fork.lost_key and generation:
        details["public_key"] = generation.signing_key.public_key
    record_action(transaction, now, actor, "fork.acknowledge", **details)


def dismiss_fork(transaction: Transaction, actor: str, now: datetime) -> None:
    """Discard evidence that no site's manifest confirms. Idempotent. Raises CONFLICT."""
    if fork := transaction.get(records.FORK):
        if fork.manifest is not None:
            raise ConflictError(
                f"a current key signed the lost version {fork.seen_version}, so the fork is real"
            )
        if fork.lost_key is not None:
            transaction.put(records.STAGED_KEYS, fork.lost_key, True)
        transaction.delete(records.FORK, "")
    elif fork := transaction.get(records.UNCONFIRMED_FORK):
        transaction.delete(records.UNCONFIRMED_FORK, "")
    else:
        return
    record_action(transaction, now, actor, "fork.dismiss", reporter=fork.reporter)


def get_name(lost: LostHistory) -> str:
    """Return the name of its record in LOST_HISTORIES."""
    return f"{lost.first_version}-{lost.last_version}"


def _renumber_empty_round(
    transaction: Transaction, last_lost_round: int, rule: RoundRule, now: datetime
) -> Round | None:
    """Return the round that opens, if any."""
    round_ = get_newest_round(transaction.snapshot)
    transaction.require_unchanged(records.ROUNDS, round_.number)
    has_receipts = transaction.get_all(records.UPLOADS.select_round(round_.number))
    if round_.number <= last_lost_round and not has_receipts:
        return _abandon_round(transaction, round_, last_lost_round + 1, rule, now)
    return None


def _abandon_round(
    transaction: Transaction, round_: Round, next_number: int, rule: RoundRule, now: datetime
) -> Round | None:
    """If the round was open, open and return the round `next_number`."""
    abandoned = round_.change_state("abandoned", closed_at=round_.closed_at or now)
    transaction.put(records.ROUNDS, round_.number, abandoned)
    transaction.delete_all(records.ATTEMPTS.select_round(round_.number))
    if round_.is_open:
        transaction.require_unchanged(records.SETTINGS)
        return open_round(transaction, next_number, get_settings(transaction.snapshot), rule, now)
    return None


def _replace_lost_key(
    transaction: Transaction, lost_key: str, generation: KeyGeneration | None, first_round: int
) -> None:
    generations = transaction.get(records.KEYS) or []
    if (
        generation is None
        or generation.signing_key.first_round != first_round
        or high_water_marks.is_key_in_use(transaction.snapshot, generation.signing_key.public_key)
    ):
        raise ConflictError(
            f"the lost history rotated the keys; expected a new generation from round "
            f"{first_round}. Run `petrel teacher acknowledge-fork` with the cluster directory"
        )
    transaction.put(records.KEYS, "", [*generations, generation])
    # Running nodes remember the key as their witness, also if `generation` succeeds it.
    transaction.put(records.STAGED_KEYS, lost_key, True)


def _replace_challenge(transaction: Transaction, fork: Fork) -> None:
    """A proof of the cluster key from the lost history must not be valid again."""
    state = records.ClusterKeyState(f"{fork.detected_at:%s%f}")
    transaction.put(records.CLUSTER_KEY_STATE, "", state)


def _record_report(transaction: Transaction, fork: Fork) -> None:
    details = {
        "version": fork.seen_version,
        "signature": fork.manifest.signature if fork.manifest else None,
        "lost_key": fork.lost_key,
        "endpoints_version": fork.endpoints_version,
        "is_confirmed": fork.is_confirmed,
    }
    record_action(transaction, fork.detected_at, fork.reporter, "fork.report", **details)

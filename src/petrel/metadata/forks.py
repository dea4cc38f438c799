"""The transactions on a history that sites saw and the cluster lost, such as after a rollback.

A site's evidence sets FORK, and nothing is published while it is set. The operator's
acknowledgement moves it to LOST_HISTORIES, whose numbers are never used again.
"""

import math
from datetime import datetime, timedelta

from msgspec.structs import asdict, replace

from petrel.etcd.transaction import Transaction
from petrel.metadata import records
from petrel.metadata.audit_log import record_action
from petrel.metadata.publication import find_lost_history, get_latest_version
from petrel.metadata.rounds import RoundRule, get_newest_round, get_settings, open_round
from petrel.protocol.accounting import get_prepaid_rho, get_version_rho
from petrel.protocol.admin_messages import Fork, LostHistory
from petrel.protocol.errors import ConflictError
from petrel.protocol.messages import Manifest


def record_evidence(transaction: Transaction, fork: Fork) -> bool:
    """Record a verified manifest that the cluster lacks. Idempotent.

    Return whether an operator has already acknowledged its version as lost.
    """
    manifest = fork.manifest
    transaction.require_no_puts(records.LOST_HISTORIES)
    if lost := find_lost_history(transaction.snapshot, manifest.version):
        # The estimate was too low if the lost history lowered its noise.
        if (rho := manifest.privacy.cumulative_rho - lost.common_rho) > lost.rho:
            transaction.put(records.LOST_HISTORIES, _get_name(lost), replace(lost, rho=rho))
        return True
    recorded = transaction.get(records.FORK)
    if recorded is None or recorded.manifest.version < manifest.version:
        detected_at = (recorded or fork).detected_at
        transaction.put(records.FORK, "", replace(fork, detected_at=detected_at))
        details = {"version": manifest.version, "signature": manifest.signature}
        record_action(transaction, fork.detected_at, fork.reporter, "fork.report", **details)
    return False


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
    fork: Fork, common: Manifest | None, period_seconds: float, last_version: int | None = None
) -> LostHistory:
    """Unless `last_version` is given, assume one more version in each period until detection."""
    evidence = fork.manifest
    if last_version is None:
        elapsed = max(timedelta(0), fork.detected_at - evidence.published_at)
        period_count = math.ceil(elapsed.total_seconds() / period_seconds) if period_seconds else 0
        last_version = evidence.version + period_count
    unseen_count = last_version - evidence.version
    if unseen_count < 0:
        raise ConflictError(
            f"last_lost_version is {last_version}, but a site holds version {evidence.version}"
        )
    common_rho = common.privacy.cumulative_rho - get_prepaid_rho(common.privacy) if common else 0.0
    seen_rho = max(evidence.privacy.rho, evidence.privacy.cumulative_rho - common_rho)
    return LostHistory(
        first_version=common.version + 1 if common else 1,
        last_version=last_version,
        # One more round was open and may have issued receipts.
        last_round=evidence.round + unseen_count + 1,
        diverged_after=common.published_at if common else None,
        common_rho=common_rho,
        rho=seen_rho + unseen_count * get_version_rho(evidence.privacy),
    )


def acknowledge_fork(
    transaction: Transaction,
    fork: Fork,
    lost: LostHistory,
    rule: RoundRule,
    actor: str,
    now: datetime,
) -> None:
    """Resume publication past the numbers of `lost`. Idempotent. Raises CONFLICT."""
    name = _get_name(lost)
    if transaction.get(records.LOST_HISTORIES, name) is not None:
        return
    if transaction.get(records.FORK) != fork:
        raise ConflictError("the evidence of the fork has changed; review it again")
    transaction.put(records.LOST_HISTORIES, name, lost)
    transaction.delete(records.FORK, "")
    # Rounds with receipts keep their numbers, because those receipts must count.
    newest = get_newest_round(transaction.snapshot)
    transaction.require_unchanged(records.ROUNDS, newest.number)
    has_receipts = transaction.get_all(records.UPLOADS.select_round(newest.number))
    if newest.is_open and newest.number <= lost.last_round and not has_receipts:
        transaction.put(
            records.ROUNDS, newest.number, newest.change_state("abandoned", closed_at=now)
        )
        transaction.delete_all(records.ATTEMPTS.select_round(newest.number))
        transaction.require_unchanged(records.SETTINGS)
        open_round(transaction, lost.last_round + 1, get_settings(transaction.snapshot), rule, now)
    details = {"latest_version": get_latest_version(transaction.snapshot), **asdict(lost)}
    record_action(transaction, now, actor, "fork.acknowledge", **details)


def _get_name(lost: LostHistory) -> str:
    return f"{lost.first_version}-{lost.last_version}"

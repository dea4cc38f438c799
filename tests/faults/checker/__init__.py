"""Tests a recorded history against the promises P1 to P8. Performs no I/O."""

from tests.faults.checker import (
    audit_log,
    counting,
    membership,
    partitions,
    receipts,
    responses,
    versions,
)
from tests.faults.checker.evidence import Evidence, Violation
from tests.faults.checker.oracle import recompute_teachers
from tests.faults.deployment import Deployment
from tests.faults.history import History

CHECKS = [
    responses.check_signatures,
    responses.check_document_tasks,
    responses.check_error_responses,
    responses.check_receipt_ownership,
    receipts.check_receipt_uniqueness,
    receipts.check_receipt_durability,
    receipts.check_receipt_origin,
    receipts.check_refusals,
    receipts.check_receipt_publication,
    versions.check_manifests,
    versions.check_downloads,
    versions.check_read_order,
    versions.check_round_order,
    versions.check_coverage,
    audit_log.check_publication_records,
    counting.check_noise,
    membership.check_removed_nodes,
    membership.check_change_records,
    partitions.check_isolated_nodes,
    partitions.check_progress,
]


def check_history(
    history: History, deployment: Deployment, oracle=recompute_teachers
) -> list[Violation]:
    evidence = Evidence(history, deployment)
    expected_teachers = counting.compute_expected_teachers(evidence, oracle)
    return [
        *(violation for check in CHECKS for violation in check(evidence)),
        *counting.check_vote_counts(evidence, expected_teachers),
        *counting.check_recomputed_teachers(evidence, expected_teachers),
    ]

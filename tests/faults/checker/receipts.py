"""P1 and P2, as far as receipts and refusals show them."""

from collections import Counter

from tests.faults.checker.evidence import Evidence, Violation, strip_unsigned_fields


def check_receipt_uniqueness(evidence: Evidence):
    receipts_by_key = {}
    for operation, response in evidence.receipt_responses:
        receipt = strip_unsigned_fields(response)
        if receipt != (first := evidence.receipts[receipt.round][receipt.site]):
            yield Violation("P2", "two_receipts_in_round", f"{operation} after {first}")
        first = receipts_by_key.setdefault((receipt.site, receipt.idempotency_key), receipt)
        if receipt != first:
            yield Violation("P2", "two_receipts_for_key", f"{operation} after {first}")
    creation_counts = Counter(
        receipt for operation, receipt in evidence.receipt_responses if operation.status == 201
    )
    for receipt, count in creation_counts.items():
        if count > 1:
            yield Violation("P2", "created_twice", f"{count} responses with status 201: {receipt}")


def check_receipt_durability(evidence: Evidence):
    """No lookup denies a receipt that was returned earlier, and a final denial stays true."""
    first_seen_at = {}
    for operation, receipt in evidence.receipt_responses:
        for selector in (receipt.round, receipt.idempotency_key):
            first_seen_at.setdefault((receipt.site, selector), operation.finished_at)
    for operation in evidence.history.get_operations("read_receipt"):
        seen_at = first_seen_at.get((operation.site, operation.round or operation.key))
        if operation.status == 404 and seen_at is not None and seen_at < operation.started_at:
            yield Violation("P1", "lost_receipt", f"{operation}; returned at {seen_at:.3f}")
    for (round_number, site), operation in evidence.final_absences.items():
        if receipt := evidence.receipts[round_number].get(site):
            yield Violation("P2", "receipt_after_final_denial", f"{operation}, but {receipt}")


def check_receipt_origin(evidence: Evidence):
    """Every receipt comes from a complete request for its round that was not refused."""
    candidates = {
        (operation.site, operation.round, operation.key, operation.body_sha256)
        for operation in evidence.history.get_operations("upload")
        if operation.is_body_complete and (operation.has_receipt or operation.is_outcome_unknown)
    }
    for receipts in evidence.receipts.values():
        for receipt in receipts.values():
            request = (receipt.site, receipt.round, receipt.idempotency_key, receipt.sha256)
            if request not in candidates:
                yield Violation("P1", "refused_upload_saved", str(receipt))


def check_refusals(evidence: Evidence):
    """A refusal that tells the site to stop retrying must state the truth."""
    responses_by_key = {}
    for operation, receipt in evidence.receipt_responses:
        responses_by_key.setdefault((receipt.site, receipt.idempotency_key), (operation, receipt))
    for operation in evidence.history.get_operations("upload"):
        if operation.error_code not in (
            "round_closed",
            "already_uploaded",
            "idempotency_key_reused",
        ):
            continue
        first_response, receipt = responses_by_key.get(
            (operation.site, operation.key), (None, None)
        )
        is_saved = receipt is not None and receipt.sha256 == operation.body_sha256
        if is_saved and (
            receipt.round == operation.round or first_response.finished_at < operation.started_at
        ):
            yield Violation("P2", "saved_upload_refused", f"{operation}, but {receipt}")
        if operation.error_code == "already_uploaded" and (
            (operation.round, operation.site) in evidence.final_absences
        ):
            yield Violation("P1", "lost_receipt", f"{operation}, but the round has no receipt")


def check_receipt_publication(evidence: Evidence):
    """Every saved upload reaches the teacher that its receipt names, unless it is abandoned."""
    versions_by_round = {
        manifest.round: version for version, manifest in evidence.manifests.items()
    }
    abandoned_rounds = {
        operation.round
        for operation in evidence.history.get_operations("abandon_round")
        if operation.is_successful
    }
    for round_number in abandoned_rounds & versions_by_round.keys():
        yield Violation("P7", "abandoned_round_published", f"round {round_number}")
    for round_number in set(range(1, evidence.final_round + 1)) - abandoned_rounds:
        if evidence.receipts[round_number] and round_number not in versions_by_round:
            sites = sorted(evidence.receipts[round_number])
            yield Violation("P1", "unpublished_receipts", f"round {round_number} of sites {sites}")
    first_seen_at = {}
    for operation, manifest in evidence.manifest_responses:
        first_seen_at.setdefault(manifest.round, operation.finished_at)
    for operation, receipt in evidence.receipt_responses:
        if operation.kind != "read_receipt" or receipt.round not in versions_by_round:
            continue
        expected_versions = {versions_by_round[receipt.round]}
        if operation.started_at <= first_seen_at[receipt.round]:
            expected_versions.add(None)
        if receipt.teacher_version not in expected_versions:
            detail = f"{operation}; expected teacher_version in {expected_versions}"
            yield Violation("P2", "wrong_teacher_version", detail)

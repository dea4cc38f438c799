"""Checks that need only one response at a time."""

from petrel.protocol.errors import VerificationError
from petrel.protocol.signatures import decode_signed
from tests.faults.checker.evidence import Evidence, Violation
from tests.faults.history import Operation

EXPECTED_ERROR_CODES = {
    "already_uploaded",
    "attempt_aborted",
    "backlog_full",
    "body_timeout",
    "conflict",
    "idempotency_key_reused",
    "insufficient_storage",
    "no_receipt",
    "no_teacher",
    "not_durable",
    "not_found",
    "offset_mismatch",
    "outcome_unknown",
    "rate_limited",
    "round_closed",
    "round_not_open",
    "too_few_uploads",
    "unavailable",
    "upload_not_found",
}


def check_signatures(evidence: Evidence):
    responses = evidence.receipt_responses + evidence.manifest_responses
    distinct_responses = {response[0].response: response for response in responses}
    for text, (operation, document) in distinct_responses.items():
        try:
            decode_signed(text.encode(), type(document), evidence.deployment.signing_public_keys)
        except VerificationError as error:
            yield Violation("P8", "invalid_signature", f"{error}: {operation}")


def check_document_tasks(evidence: Evidence):
    for operation, document in evidence.receipt_responses + evidence.manifest_responses:
        if document.task != evidence.deployment.task:
            yield Violation("P6", "document_of_another_task", str(operation))


def check_error_responses(evidence: Evidence):
    """All tokens and bodies are valid, so an error such as 401, 422 or 500 is a wrong answer."""
    for operation in evidence.history.get_events(Operation):
        is_error = operation.status is not None and not operation.is_successful
        is_expected = operation.error_code in EXPECTED_ERROR_CODES or operation.path == "/readyz"
        is_expected |= operation.error_code == "stale_node" and operation.endpoints_version > 0
        if is_error and not is_expected:
            yield Violation("P8", "unexpected_error", str(operation))


def check_receipt_ownership(evidence: Evidence):
    """A response has only the caller's receipt, for the key, round and body that it named."""
    for operation, receipt in evidence.receipt_responses:
        if receipt.site != operation.site:
            yield Violation("P6", "foreign_receipt", str(operation))
        # A retry may name another round, and a POST has no body to compare.
        names_round = operation.kind == "read_receipt" or operation.status == 201
        if (
            operation.key not in (None, receipt.idempotency_key)
            or (names_round and operation.round not in (None, receipt.round))
            or (operation.method in ("PUT", "PATCH") and operation.body_sha256 != receipt.sha256)
            or receipt.proxy_set != evidence.deployment.proxy_set_id
        ):
            yield Violation("P2", "mismatched_receipt", str(operation))

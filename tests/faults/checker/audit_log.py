"""The audit log, against the manifests that clients received."""

import json

from tests.faults.checker.evidence import Evidence, Violation


def list_audit_entries(evidence: Evidence) -> list[dict] | None:
    """A run reads the pages once, at the end. Return None unless it read them all."""
    reads = [op for op in evidence.history.get_operations("read_audit_log") if op.is_successful]
    pages = [json.loads(operation.response) for operation in reads]
    if not pages or pages[-1]["next_page"] is not None:
        return None
    return [entry for page in pages for entry in page["entries"]]


def check_publication_records(evidence: Evidence):
    """The log has each publication once and in order."""
    if (entries := list_audit_entries(evidence)) is None:
        return
    reads = [op for op in evidence.history.get_operations("read_audit_log") if op.is_successful]
    records = [entry["details"] for entry in entries if entry["action"] == "teacher.publish"]
    required_versions = [
        manifest.version
        for operation, manifest in evidence.manifest_responses
        if operation.finished_at < reads[0].started_at
    ]
    versions = [record["version"] for record in records]
    if versions != list(range(1, max([len(versions), *required_versions]) + 1)):
        yield Violation("P3", "wrong_audit_log", f"it records the versions {versions}")
    for record in records:
        manifest = evidence.manifests.get(record["version"])
        if manifest and (record["round"], record["sha256"]) != (manifest.round, manifest.sha256):
            yield Violation("P3", "wrong_audit_log", f"{record}, but {manifest}")

"""The audit log, against the manifests that clients received."""

import json

from tests.faults.checker.evidence import Evidence, Violation


def check_publication_records(evidence: Evidence):
    """The log has each publication once and in order. A run reads its pages once, at the end."""
    reads = [op for op in evidence.history.get_operations("read_audit_log") if op.is_successful]
    pages = [json.loads(operation.response) for operation in reads]
    if not pages or pages[-1]["next_page"] is not None:
        return
    records = [
        entry["details"]
        for page in pages
        for entry in page["entries"]
        if entry["action"] == "teacher.publish"
    ]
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

"""P3 and P4: versions are ordered, immutable and whole, and reads are linearizable."""

import bisect
import hashlib
import itertools
import json

import numpy as np

from petrel.protocol.codes import decode_codes
from petrel.protocol.errors import VerificationError
from petrel.protocol.teacher_files import apply_patch, build_labels_header
from tests.faults.checker.evidence import Evidence, Violation


def check_manifests(evidence: Evidence):
    for operation, manifest in evidence.manifest_responses:
        first = evidence.manifests[manifest.version]
        if manifest != first or operation.version not in (None, manifest.version):
            yield Violation("P3", "changed_manifest", f"{operation} after {first}")
    for version, manifest in evidence.manifests.items():
        parent = evidence.manifests.get(version - 1)
        if (manifest.parent_version or 0) != version - 1 or (
            parent and parent.round >= manifest.round
        ):
            yield Violation("P3", "unordered_version", f"{manifest} after {parent}")


def check_downloads(evidence: Evidence):
    """Each response has the bytes that the manifest names, and all files of a version agree."""
    files = evidence.history.files
    for operation in evidence.history.get_operations("download"):
        manifest = evidence.manifests.get(operation.version)
        if not operation.is_successful or manifest is None:
            continue
        expected_digest = _get_file_digest(manifest, operation)
        if operation.byte_range:
            if expected_digest not in files:
                continue
            expected_bytes = files[expected_digest][slice(*operation.byte_range)]
            expected_digest = hashlib.sha256(expected_bytes).hexdigest()
        if operation.response != expected_digest:
            yield Violation("P3", "wrong_download", f"{operation}; expected {expected_digest}")
    yield from _check_difference_chain(evidence)


def _get_file_digest(manifest, operation) -> str | None:
    file_name = operation.path.rpartition("/")[2]
    return (
        manifest.sha256 if file_name == "labels.npy" else getattr(manifest, f"{file_name}_sha256")
    )


def _check_difference_chain(evidence: Evidence):
    """A version's patch leads from its parent's codes to its codes and labels."""
    files, shape = evidence.history.files, evidence.deployment.shape
    codes = None
    for version in itertools.takewhile(evidence.manifests.__contains__, itertools.count(1)):
        manifest = evidence.manifests[version]
        results = []
        if manifest.codes_sha256 in files:
            results.append(np.frombuffer(files[manifest.codes_sha256], np.uint8).reshape(shape))
        try:
            if codes is not None and manifest.patch_sha256 in files:
                results.append(codes.copy())
                apply_patch(results[-1], files[manifest.patch_sha256])
        except VerificationError as error:
            yield Violation("P3", "inconsistent_files", f"version {version}: {error}")
            return
        if not results:
            return
        for codes in results:
            labels = build_labels_header(*shape) + decode_codes(codes).tobytes()
            digests = [hashlib.sha256(content).hexdigest() for content in (codes.tobytes(), labels)]
            if digests != [manifest.codes_sha256, manifest.sha256]:
                yield Violation("P3", "inconsistent_files", f"version {version}: {manifest}")
                return


def check_read_order(evidence: Evidence):
    """A read reflects every version that any client had seen, by any route, before it started."""
    observations = sorted(
        [(op.finished_at, manifest.version) for op, manifest in evidence.manifest_responses]
        + [
            (op.finished_at, receipt.teacher_version or 0)
            for op, receipt in evidence.receipt_responses
        ]
        + [
            (operation.finished_at, operation.version)
            for operation in evidence.history.get_operations("download")
            if operation.is_successful
        ]
    )
    times = [finished_at for finished_at, _ in observations]
    seen_versions = [0, *itertools.accumulate((version for _, version in observations), max)]

    def get_seen_version(operation):
        return seen_versions[bisect.bisect_left(times, operation.started_at)]

    for operation, manifest in evidence.manifest_responses:
        if operation.kind == "read_latest" and manifest.version < get_seen_version(operation):
            detail = f"{operation} after version {get_seen_version(operation)}"
            yield Violation("P4", "stale_latest", detail)
    for operation in evidence.history.get_operations("read_latest", "read_manifest", "download"):
        is_denied = operation.status in (404, 410) and not _is_file_optional(evidence, operation)
        if is_denied and (operation.version or 1) <= get_seen_version(operation):
            detail = f"{operation} after version {get_seen_version(operation)}"
            yield Violation("P4", "missing_version", detail)


def _is_file_optional(evidence: Evidence, operation) -> bool:
    """Version 1 has no patch, and the rule's version 2 had no patch or provisional file."""
    file_name = operation.path.rpartition("/")[2]
    manifest = evidence.manifests.get(operation.version)
    is_old_rule = manifest is not None and manifest.algorithm_version == 2
    return (operation.version == 1 and file_name == "patch") or (
        is_old_rule and file_name in ("patch", "provisional")
    )


def check_round_order(evidence: Evidence):
    """The current round is at least the one that any client was told before the read started."""
    reads = [op for op in evidence.history.get_operations("read_round") if op.is_successful]
    reads.sort(key=lambda operation: operation.finished_at)
    times = [operation.finished_at for operation in reads]
    numbers = [json.loads(operation.response)["round"] for operation in reads]
    seen_numbers = [0, *itertools.accumulate(numbers, max)]
    for operation, number in zip(reads, numbers, strict=True):
        seen_number = seen_numbers[bisect.bisect_left(times, operation.started_at)]
        if number < seen_number:
            yield Violation("P4", "stale_round", f"{operation} after round {seen_number}")


def check_coverage(evidence: Evidence):
    """A manifest's coverages are the fractions of each finding's labels that are in each tier."""
    for version, manifest in evidence.manifests.items():
        if (labels := evidence.get_labels(version)) is None:
            continue
        tiers = [(manifest.coverage, ~np.isnan(labels))]
        all_labels = evidence.get_all_labels(version)
        if manifest.provisional_sha256 and all_labels is not None:
            tiers.append((manifest.provisional_coverage, np.isnan(labels) & ~np.isnan(all_labels)))
        for coverage, is_in_tier in tiers:
            if coverage != (expected := is_in_tier.mean(axis=0).tolist()):
                detail = f"version {version}: {coverage}; expected {expected}"
                yield Violation("P3", "wrong_coverage", detail)

"""Tests a Record against the promises that must hold across rollbacks and restores."""

from collections import Counter, defaultdict
from functools import cached_property
from itertools import pairwise

import msgspec
import numpy as np

from petrel.client.errors import HistoryForkError
from petrel.protocol.errors import ErrorCode, VerificationError
from petrel.protocol.messages import Manifest, Receipt
from petrel.protocol.signatures import decode_signed
from tests.faults.checker.evidence import Violation, strip_unsigned_fields
from tests.faults.lifetime.oracle import convert_values, recompute_labels
from tests.faults.lifetime.record import Record


def get_signing_time(document: Manifest | Receipt) -> float:
    time = document.published_at if isinstance(document, Manifest) else document.saved_at
    return time.timestamp()


class Evidence:
    def __init__(self, record: Record):
        self.record = record
        self.read_manifests = [msgspec.json.decode(r.document, type=Manifest) for r in record.reads]
        self.final_manifests = [teacher.manifest for teacher in record.final_teachers]
        seen = [teacher.manifest for teachers in record.teachers.values() for teacher in teachers]
        manifests = [*self.read_manifests, *self.final_manifests, *seen]
        distinct = {msgspec.json.encode(manifest): manifest for manifest in manifests}
        self.manifests = sorted(distinct.values(), key=get_signing_time)
        self.receipts = [upload.receipt for upload in record.uploads]

    def find_generation(self, document: Manifest | Receipt) -> int | None:
        """Return the index of the rotation whose key signed the document."""
        body = msgspec.json.encode(document)
        for index, rotation in enumerate(self.record.rotations):
            try:
                decode_signed(body, type(document), [rotation.pair.public_key])
                return index
            except VerificationError:
                continue
        return None

    def may_be_lost(self, time: float) -> bool:
        return any(recovery.may_lose(time) for recovery in self.record.recoveries)

    def precedes_detection(self, document: Manifest | Receipt) -> bool:
        """Whether a cluster signed it that was rolled back, and could not know that yet."""
        time = get_signing_time(document)
        return any(r.stopped_at < time <= r.detected_at for r in self.record.recoveries)

    @cached_property
    def surviving_uploads(self):
        """By round: those whose receipt the cluster still has."""
        uploads = defaultdict(list)
        for upload in self.record.uploads:
            stored = self.record.final_receipts.get((upload.site_index, upload.receipt.round))
            if stored and strip_unsigned_fields(stored) == strip_unsigned_fields(upload.receipt):
                uploads[upload.receipt.round].append(upload)
        return uploads


def check_keys(evidence: Evidence):
    """A key signs no round from its successor's on, and nothing once that rotation is undone.

    Only after a recovery may a key sign a round from before its own first one.
    """
    record = evidence.record
    for document in [*evidence.receipts, *evidence.manifests]:
        time, generation = get_signing_time(document), evidence.find_generation(document)
        if generation is None:
            yield Violation("P8", "invalid_signature", str(document))
            continue
        follows_recovery = any(recovery.stopped_at < time for recovery in record.recoveries)
        if document.round < record.rotations[generation].first_round and not follows_recovery:
            yield Violation("P6", "early_key", f"generation {generation} signed {document}")
        for rotation in record.rotations[generation + 1 :]:
            was_undone = any(
                recovery.may_lose(rotation.time) and recovery.stopped_at < time
                for recovery in record.recoveries
            )
            if rotation.time < time and (was_undone or rotation.first_round <= document.round):
                yield Violation("P6", "retired_key", f"generation {generation} signed {document}")


def check_version_numbers(evidence: Evidence):
    """Numbers and the privacy loss rise with time, whichever history a version is in."""
    last_version, last_rho = 0, 0.0
    for manifest in evidence.manifests:
        rho = manifest.privacy.cumulative_rho
        if not evidence.precedes_detection(manifest):
            if manifest.version <= last_version:
                yield Violation("P3", "reused_version", f"{manifest} after {last_version}")
            if rho < last_rho:
                yield Violation("P6", "lower_privacy_loss", f"{manifest} after {last_rho}")
        last_version, last_rho = max(last_version, manifest.version), max(last_rho, rho)


def check_round_numbers(evidence: Evidence):
    """A site has one receipt in a round, and an upload has one receipt.

    The exception is a round that a rollback reopens and that has a receipt at the detection.
    """
    reopened_rounds = {r.round for r in filter(evidence.precedes_detection, evidence.receipts)}
    for recovery in evidence.record.recoveries:
        if not recovery.is_restore:
            earlier = [
                r for r in evidence.receipts if get_signing_time(r) <= recovery.copy_ended_at
            ]
            reopened_rounds.add(max(earlier, key=get_signing_time).round)
    for (site, number), count in Counter((r.site, r.round) for r in evidence.receipts).items():
        if count > 1 and number not in reopened_rounds:
            yield Violation("P2", "two_receipts_in_round", f"{site} in round {number}")
    for (site, sha256), count in Counter((r.site, r.sha256) for r in evidence.receipts).items():
        if count > 1:
            yield Violation("P2", "two_receipts_for_upload", f"{site}: {sha256}")


def check_receipts(evidence: Evidence):
    """A receipt from before each copy survives, and counts unless a recovery abandons its round."""
    record = evidence.record
    published = {manifest.round for manifest in evidence.final_manifests}
    for upload in record.uploads:
        receipt = upload.receipt
        time = get_signing_time(receipt)
        if not any(each is upload for each in evidence.surviving_uploads[receipt.round]):
            if not evidence.may_be_lost(time):
                yield Violation("P1", "lost_receipt", str(receipt))
        elif receipt.round < max(published) and receipt.round not in published:
            # Rounds are published in order, so a later round's version also ends this round.
            ended_at = min(
                get_signing_time(m) for m in evidence.manifests if m.round >= receipt.round
            )
            was_pending = any(
                time < recovery.resolved_at and recovery.copied_at < ended_at
                for recovery in record.recoveries
                if recovery.is_restore or any(recovery.may_lose(r.time) for r in record.rotations)
            )
            if not (was_pending or receipt.round in record.abandoned_rounds):
                yield Violation("P1", "unpublished_receipt", str(receipt))


def check_final_versions(evidence: Evidence):
    """The surviving versions are one chain, with all that was published before each copy."""
    record, final = evidence.record, evidence.final_manifests
    for parent, manifest in pairwise(final):
        is_child = (manifest.parent_version, manifest.parent_signature) == (
            parent.version,
            parent.signature,
        )
        is_replacement = manifest.retractions != parent.retractions
        has_valid_number = manifest.version == parent.version + 1 or any(
            get_signing_time(parent) < recovery.resolved_at
            and recovery.stopped_at < get_signing_time(manifest)
            for recovery in record.recoveries
        )
        if not (
            is_child and has_valid_number and (manifest.round > parent.round or is_replacement)
        ):
            yield Violation("P3", "broken_chain", f"{manifest} after {parent}")
    for manifest in evidence.manifests:
        if manifest not in final and not evidence.may_be_lost(get_signing_time(manifest)):
            yield Violation("P3", "lost_version", str(manifest))
    for teacher in record.final_teachers:
        if teacher.round in record.abandoned_rounds:
            yield Violation("P7", "abandoned_round_published", str(teacher.manifest))
        is_new = teacher.round >= record.first_new_set_round
        if record.withdrawn_ids and record.withdrawn_ids.isdisjoint(teacher.image_ids) != is_new:
            yield Violation("P6", "withdrawn_image", str(teacher.manifest))
    for time, version in record.retractions:
        if not evidence.may_be_lost(time) and final[-1].find_retraction(version) is None:
            yield Violation("P3", "lost_retraction", f"version {version}")


def check_reads(evidence: Evidence):
    """A node serves no older version than any that was read and that no recovery has undone."""
    record = evidence.record
    versions = np.array([manifest.version for manifest in evidence.read_manifests])
    published_at = np.array(list(map(get_signing_time, evidence.read_manifests)))
    end_times = np.array([read.end_time for read in record.reads])
    for read, version in zip(record.reads, versions, strict=True):
        is_binding = end_times < read.start_time
        for recovery in record.recoveries:
            if recovery.stopped_at < read.end_time and read.start_time < recovery.settled_at:
                is_binding &= published_at < recovery.copied_at
        if version < (expected := versions[is_binding].max(initial=0)):
            yield Violation("P4", "stale_latest", f"version {version} after {expected}")


def check_site_teachers(evidence: Evidence):
    """The SDK never returns an older version, and returns the labels that the cluster has."""
    final = {teacher.manifest.signature: teacher for teacher in evidence.record.final_teachers}
    for index, teachers in evidence.record.teachers.items():
        for earlier, later in pairwise(teachers):
            if later.version <= earlier.version and later.manifest != earlier.manifest:
                detail = f"site {index} got version {later.version} after {earlier.version}"
                yield Violation("P4", "older_teacher", detail)
        for seen in teachers:
            if stored := final.get(seen.manifest.signature):
                expected = convert_values(stored.labels, stored.proxy_set, seen.proxy_set)
                if not np.array_equal(seen.labels, expected, equal_nan=True):
                    yield Violation("P3", "wrong_download", f"site {index}: {seen.manifest}")


def check_failures(evidence: Evidence):
    """A call may fail only before the first version, or during an outage.

    After a recovery, a site also fails until the next version if it holds a lost one, and after a
    rollback if the reopened round has its earlier upload.
    """
    record = evidence.record
    outages = [*record.restarts, *((r.stopped_at, r.resolved_at) for r in record.recoveries)]
    first_read_time = min(read.end_time for read in record.reads)
    for failure in record.failures:
        is_early = getattr(failure.error, "code", None) is ErrorCode.NO_TEACHER and (
            failure.start_time < first_read_time
        )
        is_in_outage = any(a <= failure.end_time and failure.start_time <= b for a, b in outages)
        is_consequence = any(
            isinstance(failure.error, HistoryForkError)
            or (not recovery.is_restore and "already_uploaded" in str(failure.error))
            for recovery in record.recoveries
            if recovery.resolved_at < failure.start_time <= recovery.settled_at
        )
        if not (is_early or is_in_outage or is_consequence):
            yield Violation("P8", "unexpected_error", repr(failure))


def check_endpoint_lists(evidence: Evidence):
    """Sites keep the list with the highest version, so each change must raise it."""
    for earlier, later in pairwise(evidence.record.endpoint_lists):
        if later != earlier and later[0] <= earlier[0]:
            yield Violation("P8", "older_endpoint_list", f"{later} after {earlier}")


def check_labels(evidence: Evidence):
    """Each surviving version is computed from exactly the uploads that have its round's receipt."""
    record = evidence.record
    generations = [evidence.find_generation(manifest) for manifest in evidence.final_manifests]
    secrets = [bytes.fromhex(record.rotations[i or 0].pair.cluster_secret) for i in generations]
    expected_labels = recompute_labels(record, evidence.surviving_uploads, secrets)
    for teacher, expected in zip(record.final_teachers, expected_labels, strict=True):
        if not np.array_equal(teacher.labels, expected, equal_nan=True):
            yield Violation("P3", "wrong_teacher", str(teacher.manifest))
            return
    if np.isnan(record.final_teachers[-1].labels).mean() >= 0.5:
        yield Violation("P2", "withheld_teacher", str(record.final_teachers[-1].manifest))


CHECKS = [
    check_keys,
    check_version_numbers,
    check_round_numbers,
    check_receipts,
    check_final_versions,
    check_reads,
    check_site_teachers,
    check_failures,
    check_endpoint_lists,
    check_labels,
]


def check_record(record: Record, checks=CHECKS) -> list[Violation]:
    evidence = Evidence(record)
    return [violation for check in checks for violation in check(evidence)]


def format_violations(violations: list[Violation]) -> str:
    """Return the count and the first of each name."""
    counts = Counter(violation.name for violation in violations)
    first = {violation.name: violation for violation in reversed(violations)}
    return "\n".join(f"{count} times {first[name]}" for name, count in counts.items())

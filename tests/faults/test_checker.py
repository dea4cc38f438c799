"""The checker accepts a correct history and names each defect that is written into one."""

import hashlib
from datetime import UTC, datetime

import msgspec
import numpy as np
import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from petrel.aggregation import ALGORITHM_VERSION
from petrel.protocol.codes import NAN_CODE, decode_codes, encode_by_finding
from petrel.protocol.messages import Manifest, PrivacyParameters, Receipt
from petrel.protocol.settings import Settings, override_settings
from petrel.protocol.signatures import sign_document
from petrel.protocol.teacher_files import build_labels_header, encode_patch
from tests.faults.checker import check_history
from tests.faults.checker.evidence import Evidence
from tests.faults.checker.oracle import create_aggregator
from tests.faults.deployment import FINDING_COUNT, IMAGE_COUNT, SETTINGS, SITE_NAMES, Deployment
from tests.faults.history import Fault, FinalRound, History, NodeChange, Operation, Stall
from tests.faults.predictions import FIRST_BLOCK, Upload, generate_predictions

SHAPE = (IMAGE_COUNT, FINDING_COUNT)
SIGNING_KEY = Ed25519PrivateKey.from_private_bytes(bytes(32))
TIMESTAMP = datetime(2030, 1, 1, tzinfo=UTC)
UPLOADING_SITES = SITE_NAMES[:-1]
ABSENT_SITE = SITE_NAMES[-1]
DEPLOYMENT = Deployment(
    endpoints=["node"] * 3,
    ca_certificate="",
    signing_public_keys=[SIGNING_KEY.public_key().public_bytes_raw().hex()],
    admin_token="",
    site_tokens=dict.fromkeys(SITE_NAMES, ""),
    proxy_set_id="proxy-set",
    shape=SHAPE,
    settings=override_settings(Settings(), SETTINGS),
    cluster_secret=bytes(range(32)),
)


class HistoryBuilder:
    """Writes the history of a sequential server; each operation takes one time unit."""

    def __init__(self):
        self.history = History()
        self.manifests = {}
        self.labels = {}
        self._aggregator = create_aggregator(DEPLOYMENT)
        self._parent_codes = None

    def add_operation(self, kind, status, document="", site="site-0", path="", **fields):
        time = len(self.history.events)
        response = document if isinstance(document, str) else msgspec.json.encode(document).decode()
        method = "PUT" if kind == "upload" else "GET"
        fields = {"started_at": time, "finished_at": time + 0.5} | fields
        self.history.append(
            Operation(kind, site, 0, method, path, status=status, response=response, **fields)
        )

    def add_upload(self, site, round_number, status, body_id=None, document="", **fields):
        upload = create_upload(site, round_number, body_id)
        if status in (200, 201) and not document:
            document = create_receipt(upload, round_number)
        fields = {"key": upload.key, "is_body_complete": True} | fields
        fields |= {"body_id": upload.body_id, "body_sha256": upload.sha256}
        self.add_operation("upload", status, document, site, round=round_number, **fields)

    def add_receipt_read(self, site, round_number, teacher_version=None):
        receipt = create_receipt(create_upload(site, round_number), round_number)
        receipt = msgspec.structs.replace(receipt, teacher_version=teacher_version)
        self.add_operation("read_receipt", 200, receipt, site, round=round_number)

    def add_denial(self, site, round_number, round_state="published"):
        fields = {"round": round_number, "error_code": "no_receipt", "round_state": round_state}
        self.add_operation("read_receipt", 404, "", site, **fields)

    def add_download(self, version, content, file_name="labels.npy", **fields):
        digest = self.history.add_file(content)
        self.add_operation("download", 200, digest, path=file_name, version=version, **fields)

    def add_round(
        self, number, change_inputs=None, change_labels=None, sites=UPLOADING_SITES, **files
    ):
        predictions = {}
        for site in sites:
            self.add_upload(site, number, 201)
            body_id = create_upload(site, number).body_id
            predictions[SITE_NAMES.index(site)] = generate_predictions(body_id, SHAPE)
        if change_inputs:
            change_inputs(predictions)
        self.labels[number] = labels = self._aggregator.combine_round(predictions)
        if change_labels:
            change_labels(labels)
        all_labels = self._aggregator.get_labels(include_provisional=True)
        codes, all_codes = (
            np.ascontiguousarray(encode_by_finding(array).T)
            for array in (labels, np.where(np.isnan(labels), all_labels, labels))
        )
        files.setdefault("provisional", encode_patch(all_codes, codes))
        if number > 1:
            files.setdefault("patch", encode_patch(codes, self._parent_codes))
        self._parent_codes = codes
        labels_file = build_labels_header(*SHAPE) + labels.tobytes()
        provisional_coverage = (all_codes != codes).mean(axis=0).tolist()
        self.add_publication(number, codes, labels_file, provisional_coverage, **files)
        for site in SITE_NAMES:
            if site in sites:
                self.add_receipt_read(site, number, teacher_version=number)
            else:
                self.add_denial(site, number)
        self.history.append(FinalRound(number))

    def add_publication(self, version, codes, labels_file, provisional_coverage=(), **files):
        coverage = (codes != NAN_CODE).mean(axis=0).tolist()
        manifest = Manifest(
            *("cluster", version, version, version - 1 or None, DEPLOYMENT.proxy_set_id),
            *(IMAGE_COUNT, [], hashlib.sha256(labels_file).hexdigest()),
            *(hashlib.sha256(codes.tobytes()).hexdigest(), None, coverage),
            *(PrivacyParameters("", {}, 0.0, 0.0), TIMESTAMP),
            algorithm_version=ALGORITHM_VERSION,
            provisional_coverage=list(provisional_coverage),
            **{f"{name}_sha256": hashlib.sha256(file).hexdigest() for name, file in files.items()},
        )
        self.manifests[version] = sign_document(manifest, SIGNING_KEY)
        self.add_operation("read_latest", 200, self.manifests[version])
        self.add_download(version, labels_file)
        self.add_download(version, codes.tobytes(), "codes")
        self.add_download(version, labels_file[5:9], byte_range=(5, 9))
        for file_name, content in files.items():
            self.add_download(version, content, file_name)

    def add_changed_manifest(self, kind, base_version, requested_version=None, **changes):
        manifest = msgspec.structs.replace(self.manifests[base_version], **changes)
        document = sign_document(manifest, SIGNING_KEY)
        self.add_operation(kind, 200, document, version=requested_version)

    def add_audit_log(self, versions, **changes):
        entries = []
        for manifest in map(self.manifests.get, versions):
            details = {name: getattr(manifest, name) for name in ("round", "version", "sha256")}
            entries.append({"action": "teacher.publish", "details": details | changes})
        document = {"entries": entries, "next_page": None}
        self.add_operation("read_audit_log", 200, document, path="audit?page=0")

    def get_violation_names(self):
        return {violation.name for violation in check_history(self.history, DEPLOYMENT)}


def create_upload(site, round_number, body_id=None):
    body_id = body_id or f"{site}-{round_number}"
    return Upload(site, body_id, body_id, SHAPE)


def create_receipt(upload, round_number):
    receipt = Receipt(
        upload.site, round_number, upload.key, DEPLOYMENT.proxy_set_id, upload.sha256, TIMESTAMP
    )
    return sign_document(receipt, SIGNING_KEY)


@pytest.fixture
def builder():
    builder = HistoryBuilder()
    builder.add_round(1)
    builder.add_round(2)
    return builder


def test_correct_history_has_no_violation(builder):
    original = create_receipt(create_upload("site-0", 1), 1)
    builder.add_upload("site-0", 3, 200, body_id="site-0-1", document=original)
    builder.add_upload(ABSENT_SITE, 2, 410, error_code="round_closed")
    builder.add_upload("site-1", 3, None)
    builder.add_denial("site-1", 3, round_state="open")
    builder.add_receipt_read("site-1", 3)
    builder.add_operation("read_latest", 200, builder.manifests[1], started_at=0)
    builder.add_operation("read_latest", 503, error_code="unavailable")
    builder.add_operation("read_round", 200, {"round": 3})
    builder.add_operation("read_round", 200, {"round": 2}, started_at=0)
    builder.add_audit_log([1, 2])
    assert builder.get_violation_names() == set()


def test_cells_at_the_quorum_both_pass_and_fail_the_support_test(builder):
    teacher = Evidence(builder.history, DEPLOYMENT).teachers[0]
    vote_counts = (~np.isnan(list(teacher.predictions.values()))).sum(axis=0)
    is_trusted, is_published = ~np.isnan(teacher.labels[:, vote_counts == 4])
    assert is_published.all()
    assert is_trusted.any() and not is_trusted.all()


def add_refused_but_saved_upload(builder):
    builder.add_upload("site-0", 3, 503, error_code="unavailable")
    builder.add_receipt_read("site-0", 3)


def add_incomplete_but_saved_upload(builder):
    builder.add_upload("site-0", 3, None, is_body_complete=False)
    builder.add_receipt_read("site-0", 3)


def add_receipt_after_denial(builder):
    builder.add_denial("site-0", 3, round_state="closed")
    builder.add_upload("site-0", 3, 201)


def add_unpublished_receipt(builder):
    builder.add_upload("site-0", 3, 201)
    builder.history.append(FinalRound(3))


def add_answer_from_isolated_node(builder):
    builder.history.append(Fault("partition", "upload", [0], 1000, 1010, is_isolated=True))
    builder.add_operation(
        "read_latest", 200, builder.manifests[2], started_at=1001, finished_at=1002
    )


def add_answer_from_removed_node(builder):
    builder.history.append(NodeChange("node.remove", 0, 1000))
    builder.add_operation(
        "read_latest", 200, builder.manifests[2], started_at=1001, finished_at=1002
    )


def add_unrecorded_node(builder):
    builder.history.append(NodeChange("node.add", 3, 1000))
    entries = [
        {"action": "teacher.publish", "details": {"version": n, "round": n, "sha256": m.sha256}}
        for n, m in builder.manifests.items()
    ]
    builder.add_operation("read_audit_log", 200, {"entries": entries, "next_page": None})


def add_mixed_version(builder):
    def copy_shard_of_parent(labels):
        is_published = ~np.isnan(labels[-64:]) & ~np.isnan(builder.labels[2][-64:])
        labels[-64:][is_published] = builder.labels[2][-64:][is_published]

    builder.add_round(3, change_labels=copy_shard_of_parent)


def add_noiseless_version(builder):
    def remove_noise(labels):
        labels[: len(FIRST_BLOCK), 0] = FIRST_BLOCK

    builder.add_round(3, change_labels=remove_noise)


def add_inconsistent_codes(builder):
    codes = np.full(SHAPE, NAN_CODE, np.uint8)
    labels_file = build_labels_header(*SHAPE) + decode_codes(codes - 1).tobytes()
    builder.history.events.clear()
    builder.add_publication(1, codes, labels_file)


def add_forged_receipt(builder):
    receipt = create_receipt(create_upload("site-0", 3), 3)
    builder.add_upload("site-0", 3, 201, document=msgspec.structs.replace(receipt, signature="00"))


def add_stale_round(builder):
    for number in (3, 2):
        builder.add_operation("read_round", 200, {"round": number})


def add_wrong_coverage(builder):
    labels_file = builder.history.files[builder.manifests[2].sha256]
    builder.add_publication(3, np.zeros(SHAPE, np.uint8), labels_file)


EMPTY_PATCH = encode_patch(*np.zeros((2, *SHAPE), np.uint8))
FIRST_RECEIPT = create_receipt(create_upload("site-0", 1), 1)
DEFECTS = [
    ("lost_receipt", lambda b: b.add_denial("site-0", 2, round_state="open")),
    ("lost_receipt", lambda b: b.add_upload(ABSENT_SITE, 2, 409, error_code="already_uploaded")),
    ("refused_upload_saved", add_refused_but_saved_upload),
    ("refused_upload_saved", add_incomplete_but_saved_upload),
    ("unpublished_receipts", add_unpublished_receipt),
    ("receipt_after_final_denial", add_receipt_after_denial),
    ("two_receipts_in_round", lambda b: b.add_upload("site-0", 2, 201, body_id="other")),
    ("two_receipts_for_key", lambda b: b.add_upload("site-0", 3, 201, body_id="site-0-2")),
    ("created_twice", lambda b: b.add_upload("site-0", 2, 201)),
    ("saved_upload_refused", lambda b: b.add_upload("site-0", 2, 410, error_code="round_closed")),
    ("mismatched_receipt", lambda b: b.add_upload("site-0", 3, 200, document=FIRST_RECEIPT)),
    ("foreign_receipt", lambda b: b.add_operation("read_receipt", 200, FIRST_RECEIPT, "site-1")),
    ("wrong_teacher_version", lambda b: b.add_receipt_read("site-0", 1, teacher_version=2)),
    ("wrong_teacher_version", lambda b: b.add_receipt_read("site-0", 1, teacher_version=None)),
    ("withheld_at_quorum", lambda b: b.add_round(3, change_inputs=lambda p: p.pop(4))),
    ("published_below_quorum", lambda b: b.add_round(3, lambda p: p.update({9: p[4]}))),
    ("too_few_uploads", lambda b: b.add_round(3, sites=SITE_NAMES[:3])),
    ("wrong_teacher", add_mixed_version),
    ("wrong_teacher", lambda b: b.add_round(3, provisional=EMPTY_PATCH)),
    ("withheld_at_quorum", lambda b: b.add_round(3, provisional=EMPTY_PATCH)),
    ("wrong_coverage", lambda b: b.add_round(3, provisional=EMPTY_PATCH)),
    ("incomplete_history", lambda b: b.add_round(3, provisional=b"malformed")),
    ("inconsistent_files", lambda b: b.add_round(3, patch=EMPTY_PATCH)),
    ("wrong_download", lambda b: b.add_download(2, EMPTY_PATCH, "patch")),
    ("wrong_download", lambda b: b.add_download(2, b"other", "provisional")),
    ("missing_version", lambda b: b.add_operation("download", 404, path="patch", version=2)),
    ("answer_of_removed_node", add_answer_from_removed_node),
    ("wrong_audit_log", add_unrecorded_node),
    ("missing_noise", add_noiseless_version),
    ("inconsistent_files", add_inconsistent_codes),
    ("changed_manifest", lambda b: b.add_changed_manifest("read_latest", 2, sha256="other")),
    ("changed_manifest", lambda b: b.add_changed_manifest("read_manifest", 2, 1)),
    ("unordered_version", lambda b: b.add_changed_manifest("read_latest", 2, version=3)),
    ("wrong_download", lambda b: b.add_download(1, b.history.files[b.manifests[2].sha256])),
    ("wrong_download", lambda b: b.add_download(1, b"abcd", byte_range=(5, 9))),
    ("stale_latest", lambda b: b.add_operation("read_latest", 200, b.manifests[1])),
    ("missing_version", lambda b: b.add_operation("read_latest", 404, error_code="no_teacher")),
    ("missing_version", lambda b: b.add_operation("download", 404, version=2)),
    ("stale_round", add_stale_round),
    ("wrong_coverage", add_wrong_coverage),
    ("wrong_audit_log", lambda b: b.add_audit_log([1])),
    ("wrong_audit_log", lambda b: b.add_audit_log([1, 2, 2])),
    ("wrong_audit_log", lambda b: b.add_audit_log([2, 1])),
    ("wrong_audit_log", lambda b: b.add_audit_log([1, 2], sha256="other")),
    ("answer_without_quorum", add_answer_from_isolated_node),
    ("abandoned_round_published", lambda b: b.add_operation("abandon_round", 200, round=2)),
    ("invalid_signature", add_forged_receipt),
    ("unexpected_error", lambda b: b.add_upload("site-0", 3, 500, error_code="internal_error")),
    ("unexpected_error", lambda b: b.add_upload("site-0", 3, 503, error_code="stale_node")),
    ("no_progress", lambda b: b.history.append(Stall("timeout"))),
    ("incomplete_history", lambda b: b.history.append(FinalRound(3))),
]


@pytest.mark.parametrize(("expected_name", "add_defect"), DEFECTS, ids=[d[0] for d in DEFECTS])
def test_defect_is_reported(builder, expected_name, add_defect):
    add_defect(builder)
    assert expected_name in builder.get_violation_names()

"""The checker of long histories accepts a real one, and names each defect written into it."""

import copy
import dataclasses
import time
from datetime import UTC, datetime
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from petrel.protocol.errors import VerificationError
from petrel.protocol.signatures import sign_document
from tests.faults.lifetime.checker import Evidence, check_record
from tests.faults.lifetime.operations import run_operations
from tests.faults.lifetime.record import Failure, Read


@pytest.fixture(scope="module")
def correct_record(tmp_path_factory):
    directory = tmp_path_factory.mktemp("lifetime")
    with pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.setenv("PETREL_STATE_DIRECTORY", str(directory / "operator-state"))
        with run_operations(directory, 1) as operations:
            operations.retract_versions(operations.operator.get_status().latest_version)
            backup = operations.create_backup()
            operations.rotate_keys()
            operations.restore_backup(backup)
            operations.roll_back_disks(operations.copy_disks())
    return operations.record


def add_late_manifest(record, generation=-1, **changes):
    """Add a read of a manifest that follows the last one."""
    last = record.final_teachers[-1].manifest
    fields = {"version": last.version + 1, "published_at": datetime.now(UTC)} | changes
    manifest = sign_document(replace(last, **fields), record.rotations[generation].pair.private_key)
    record.reads.append(Read(time.time(), time.time(), msgspec.json.encode(manifest)))


def add_late_receipt(record, generation=-1, **changes):
    upload = record.uploads[-1]
    receipt = replace(upload.receipt, saved_at=datetime.now(UTC), **changes)
    receipt = sign_document(receipt, record.rotations[generation].pair.private_key)
    record.uploads.append(dataclasses.replace(upload, receipt=receipt))


def get_lost_manifest(record):
    evidence = Evidence(record)
    return next(each for each in evidence.manifests if each not in evidence.final_manifests)


def change_labels(teacher):
    return SimpleNamespace(
        manifest=teacher.manifest,
        version=teacher.version,
        proxy_set=teacher.proxy_set,
        labels=np.roll(teacher.labels, 1, axis=0),
    )


def sign_with_retired_key(record):
    add_late_receipt(record, generation=0, sha256="other", round=1)


def sign_with_future_key(record):
    receipt = sign_document(record.uploads[0].receipt, record.rotations[-1].pair.private_key)
    record.uploads[0] = dataclasses.replace(record.uploads[0], receipt=receipt)


def skip_round_before_backup(record):
    """No version has round 1, and the record does not list it as abandoned."""
    upload = record.uploads[0]
    receipt = replace(upload.receipt, round=1, sha256="other")
    receipt = sign_document(receipt, record.rotations[0].pair.private_key)
    record.uploads.append(dataclasses.replace(upload, receipt=receipt))
    record.final_receipts[upload.site_index, 1] = receipt


def alter_receipt(record):
    upload = record.uploads[0]
    record.uploads[0] = dataclasses.replace(upload, receipt=replace(upload.receipt, sha256="other"))


def reuse_lost_version(record):
    add_late_manifest(record, version=get_lost_manifest(record).version)


def lower_privacy_loss(record):
    add_late_manifest(record, privacy=record.final_teachers[0].manifest.privacy)


def reuse_lost_round(record):
    add_late_receipt(record, sha256="other", round=get_lost_manifest(record).round)


def save_upload_twice(record):
    add_late_receipt(record, round=record.uploads[-1].receipt.round + 1)


def lose_early_receipt(record):
    record.final_receipts[record.uploads[0].site_index, record.uploads[0].receipt.round] = None


def lose_first_version(record):
    del record.final_teachers[0]


def lose_recent_version(record):
    del record.final_teachers[-2]


def lose_retraction(record):
    record.retractions.append((time.time(), record.final_teachers[-1].version))


def publish_abandoned_round(record):
    record.abandoned_rounds.append(record.final_teachers[-1].round)


def keep_withdrawn_image(record):
    record.withdrawn_ids = frozenset(record.final_teachers[-1].image_ids[:1])


def withdraw_image_early(record):
    record.withdrawn_ids = frozenset({"withdrawn"})
    record.first_new_set_round = record.final_teachers[-1].round


def serve_old_version(record):
    record.reads.append(Read(time.time(), time.time(), record.reads[0].document))


def return_old_teacher(record):
    record.teachers[0].append(record.teachers[0][0])


def return_wrong_labels(record):
    record.teachers[0][0] = change_labels(record.teachers[0][0])


def fail_after_recovery(record):
    record.failures.append(Failure(time.time(), time.time(), VerificationError("test")))


def keep_endpoint_list_version(record):
    record.endpoint_lists.append((record.endpoint_lists[-1][0], ["https://other.test"]))


def count_other_upload(record):
    record.uploads[0] = dataclasses.replace(record.uploads[0], values=1 - record.uploads[0].values)


DEFECTS = {
    sign_with_retired_key: "retired_key",
    sign_with_future_key: "early_key",
    skip_round_before_backup: "unpublished_receipt",
    alter_receipt: "invalid_signature",
    reuse_lost_version: "reused_version",
    lower_privacy_loss: "lower_privacy_loss",
    reuse_lost_round: "two_receipts_in_round",
    save_upload_twice: "two_receipts_for_upload",
    lose_early_receipt: "lost_receipt",
    lose_first_version: "lost_version",
    lose_recent_version: "broken_chain",
    lose_retraction: "lost_retraction",
    publish_abandoned_round: "abandoned_round_published",
    keep_withdrawn_image: "withdrawn_image",
    withdraw_image_early: "withdrawn_image",
    serve_old_version: "stale_latest",
    return_old_teacher: "older_teacher",
    return_wrong_labels: "wrong_download",
    fail_after_recovery: "unexpected_error",
    keep_endpoint_list_version: "older_endpoint_list",
    count_other_upload: "wrong_teacher",
}


def test_checker_accepts_the_record_and_names_each_defect(correct_record):
    assert check_record(correct_record) == []
    for add_defect, expected_name in DEFECTS.items():
        record = copy.copy(correct_record)
        vars(record).update({name: copy.copy(value) for name, value in vars(record).items()})
        record.teachers = {index: list(each) for index, each in record.teachers.items()}
        add_defect(record)
        assert expected_name in {each.name for each in check_record(record)}, add_defect.__name__

"""The documents of a history, decoded and indexed once for all checks."""

import io
from collections import defaultdict
from dataclasses import dataclass
from functools import cached_property

import msgspec
import numpy as np

from petrel.protocol.codes import decode_codes, encode_by_finding
from petrel.protocol.errors import VerificationError
from petrel.protocol.messages import Manifest, Receipt
from petrel.protocol.teacher_files import apply_patch
from tests.faults.deployment import Deployment
from tests.faults.history import History, Operation
from tests.faults.predictions import generate_predictions

FINAL_ROUND_STATES = ("closed", "published", "abandoned")


@dataclass(frozen=True)
class Violation:
    promise: str
    name: str
    detail: str

    def __str__(self):
        return f"{self.promise} {self.name}: {self.detail}"


@dataclass(frozen=True)
class Teacher:
    manifest: Manifest
    labels: np.ndarray
    """[2, image, finding]: the trusted labels, and the same with the provisional ones."""
    predictions: dict[int, np.ndarray]
    """The uploads that the round's receipts name, by site index."""
    receipts: dict[str, Receipt]
    """By site name."""


class Evidence:
    def __init__(self, history: History, deployment: Deployment):
        self.history = history
        self.deployment = deployment
        self.final_round = history.get_final_round()
        self.receipt_responses: list[tuple[Operation, Receipt]] = [
            (operation, msgspec.json.decode(operation.response, type=Receipt))
            for operation in history.get_operations("upload", "read_receipt")
            if operation.has_receipt
        ]
        self.manifest_responses: list[tuple[Operation, Manifest]] = [
            (operation, msgspec.json.decode(operation.response, type=Manifest))
            for operation in history.get_operations("read_latest", "read_manifest")
            if operation.is_successful
        ]
        self.receipts: dict[int, dict[str, Receipt]] = defaultdict(dict)
        """The first receipt that any client saw, by round and site."""
        for _, receipt in self.receipt_responses:
            self.receipts[receipt.round].setdefault(receipt.site, strip_unsigned_fields(receipt))
        self.manifests: dict[int, Manifest] = {}
        """The first manifest that any client saw, by version."""
        for _, manifest in self.manifest_responses:
            self.manifests.setdefault(manifest.version, manifest)
        self.final_absences = {
            (operation.round, operation.site): operation
            for operation in history.get_operations("read_receipt")
            if operation.error_code == "no_receipt" and operation.round_state in FINAL_ROUND_STATES
        }
        self.body_ids = {
            operation.body_sha256: operation.body_id
            for operation in history.get_operations("upload")
        }

    @cached_property
    def teachers(self) -> list[Teacher]:
        """The versions before the first one whose files or receipts are incomplete."""
        teachers, shape = [], self.deployment.shape
        for version in range(1, len(self.manifests) + 1):
            if (all_labels := self.get_all_labels(version)) is None:
                break
            manifest = self.manifests[version]
            if (inputs := self.get_round_inputs(manifest.round)) is None:
                break
            predictions = {index: generate_predictions(id_, shape) for index, id_ in inputs.items()}
            labels = np.stack([self.get_labels(version), all_labels])
            teachers.append(Teacher(manifest, labels, predictions, self.receipts[manifest.round]))
        return teachers

    def get_round_inputs(self, round_number: int) -> dict[int, str] | None:
        """Return the body ID by site index, or None unless every site's outcome is known."""
        inputs = {}
        for site_index, site in enumerate(self.deployment.site_names):
            receipt = self.receipts[round_number].get(site)
            if receipt and receipt.sha256 in self.body_ids:
                inputs[site_index] = self.body_ids[receipt.sha256]
            elif (round_number, site) not in self.final_absences:
                return None
        return inputs

    def get_labels(self, version: int):
        """Return the labels that the version's manifest names, or None if no client got them."""
        manifest = self.manifests.get(version)
        content = manifest and self.history.files.get(manifest.sha256)
        return np.load(io.BytesIO(content)) if content else None

    def get_all_labels(self, version: int):
        """Return the trusted and provisional labels, or None if a file is missing or malformed."""
        labels = self.get_labels(version)
        if labels is None or (digest := self.manifests[version].provisional_sha256) is None:
            return labels
        codes = np.ascontiguousarray(encode_by_finding(labels).T)
        try:
            apply_patch(codes, self.history.files[digest])
        except (KeyError, VerificationError):
            return None
        return decode_codes(codes)


def strip_unsigned_fields(receipt: Receipt) -> Receipt:
    return msgspec.structs.replace(receipt, round_state=None, teacher_version=None)

"""The signed documents that the agent keeps for `provenance.json`, because a cluster prunes them.

A record is written before the checkpoint that names its version. Losing one loses only evidence.
"""

from collections.abc import Collection
from contextlib import suppress
from pathlib import Path
from typing import TypeVar

import msgspec

from petrel.client.agent.provenance import Origin, TeacherRecord, TrustedKeys
from petrel.client.errors import ProblemError
from petrel.client.site import Client
from petrel.files.atomic_writes import replace_atomically
from petrel.files.directories import create_directory
from petrel.protocol.messages import Manifest
from petrel.protocol.signatures import decode_document

Record = TypeVar("Record", Origin, TeacherRecord)


class TeacherRecords:
    def __init__(self, path: Path) -> None:
        self._path = path

    def read_origin(self) -> Origin:
        return self._read_record("origin", Origin) or Origin()

    def find_teacher(self, version: int) -> TeacherRecord | None:
        return self._read_record(str(version), TeacherRecord)

    def write_teacher(self, teacher: TeacherRecord, origin: Origin) -> None:
        """`origin` has the key that signed the teacher. Raises OSError."""
        if origin != self.read_origin():
            self._write_record("origin", origin)
        self._write_record(str(teacher.version), teacher)

    def fetch_teachers(self, client: Client, versions: Collection[int], origin: Origin) -> None:
        """Replace lost records. A directory of a release before 0.5.0 has none.

        The versions must be in the cluster's history. Raises OSError or PetrelError.
        """
        for version in versions:
            self.write_teacher(_fetch_record(client, version), origin)

    def _read_record(self, name: str, record_type: type[Record]) -> Record | None:
        with suppress(OSError, ValueError, msgspec.DecodeError):
            return msgspec.json.decode((self._path / name).read_bytes(), type=record_type)
        return None

    def _write_record(self, name: str, record: Origin | TeacherRecord) -> None:
        create_directory(self._path)
        with replace_atomically(self._path / name) as file:
            file.write(msgspec.json.encode(record))


def build_origin(client: Client, site: str | None, cluster_id: str | None) -> Origin:
    credentials = client.transport.credentials
    keys = TrustedKeys(credentials.ca_certificate, credentials.signing_public_keys)
    return Origin(site, cluster_id, keys, client.transport.verifier.list_successors(), client.task)


def load_teacher_record(client: Client, manifest: Manifest) -> TeacherRecord:
    """Return `manifest` as it was signed. The download has usually stored that document."""

    def is_same_manifest(record: TeacherRecord) -> bool:
        return record.has_manifest and decode_document(bytes(record.manifest), Manifest) == manifest

    if document := client.state.read_newest_document(manifest.cluster_id):
        record = TeacherRecord(manifest.version, document)
        if is_same_manifest(record):
            return record
    record = _fetch_record(client, manifest.version)
    return record if is_same_manifest(record) else TeacherRecord(manifest.version)


def _fetch_record(client: Client, version: int) -> TeacherRecord:
    """A version that the cluster no longer serves gets no manifest."""
    try:
        document = client.transport.send_request("GET", f"/v1/teachers/{version}").body
    except ProblemError as error:
        if error.status not in (404, 410):
            raise
        return TeacherRecord(version)
    client.transport.verifier.verify_document(document, Manifest)
    return TeacherRecord(version, msgspec.Raw(document))

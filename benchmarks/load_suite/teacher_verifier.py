"""Verifies and caches one copy of each teacher with the SDK's own functions, and times that."""

import hashlib
import time
from pathlib import Path

from load_suite.messages import TeacherFile
from petrel.client.operator import OperatorClient
from petrel.client.state import StateDirectory
from petrel.client.teachers.teacher import PatchVerifier, verify_codes
from petrel.protocol.codes import Codes
from petrel.protocol.errors import VerificationError
from petrel.protocol.messages import Manifest
from petrel.protocol.teacher_files import build_withheld_codes

ZSTANDARD_MAGIC = b"\x28\xb5\x2f\xfd"


def verify_patch(manifest: Manifest, base_codes: Codes, patch: bytes) -> Codes:
    """A real site does this during its download, so the time is an upper bound on its delay."""
    verifier = PatchVerifier(manifest, base_codes)
    verifier.consume_chunk(0, patch)
    return verifier.get_codes()


class TeacherVerifier:
    """Holds the latest version, as a site's SDK does."""

    def __init__(self, operator: OperatorClient, state_directory: Path) -> None:
        self._state = StateDirectory(state_directory)
        self._transport = operator.transport
        self._manifest = operator.get_status().latest_teacher
        self._codes: Codes | None = None

    @property
    def version(self) -> int:
        return self._manifest.version if self._manifest else 0

    def prepare_parent(self, teacher_file: TeacherFile) -> None:
        """Download the latest codes if the next file is a patch and they are not held."""
        if teacher_file == "patch" and self._manifest and self._codes is None:
            response = self._transport.send_request("GET", f"/v1/teachers/{self.version}/codes")
            self._codes = verify_codes(self._manifest, response.body)

    def verify_file(self, manifest: Manifest, teacher_file: TeacherFile, content: bytes) -> float:
        """Return the seconds that verifying and caching took; raise VerificationError."""
        started_at = time.perf_counter()
        if teacher_file == "patch":
            assert self._codes is not None, "prepare_parent precedes a patch"
            self._codes = verify_patch(manifest, self._codes, content)
        elif teacher_file == "codes" and content.startswith(ZSTANDARD_MAGIC):
            shape = manifest.image_count, len(manifest.findings)
            self._codes = verify_patch(manifest, build_withheld_codes(shape), content)
        elif teacher_file == "codes":
            self._codes = verify_codes(manifest, content)
        elif hashlib.sha256(content).hexdigest() == manifest.sha256:
            self._codes = None
        else:
            raise VerificationError(f"labels.npy of version {manifest.version} has a wrong digest")
        if self._codes is not None:
            self._state.write_teacher_codes(manifest, self._codes.data)
        self._manifest = manifest
        return time.perf_counter() - started_at

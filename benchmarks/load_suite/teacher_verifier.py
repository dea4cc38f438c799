"""Verifies one copy of each teacher with the SDK's own functions, and times that."""

import hashlib
import time

from load_suite.site_group import TeacherFile
from petrel.client.operator import OperatorClient
from petrel.client.teacher import verify_codes
from petrel.protocol.codes import Codes
from petrel.protocol.errors import VerificationError
from petrel.protocol.messages import Manifest
from petrel.protocol.teacher_files import apply_patch


class TeacherVerifier:
    """Holds the latest version, as a site's SDK does."""

    def __init__(self, operator: OperatorClient) -> None:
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

    def skip_version(self, manifest: Manifest) -> None:
        self._manifest, self._codes = manifest, None

    def verify_file(self, manifest: Manifest, teacher_file: TeacherFile, content: bytes) -> float:
        """Return the seconds that decoding and verification took; raise VerificationError."""
        started_at = time.perf_counter()
        if teacher_file == "patch":
            assert self._codes is not None, "prepare_parent precedes a patch"
            codes = self._codes.copy()
            apply_patch(codes, content)
            self._codes = verify_codes(manifest, codes)
        elif teacher_file == "codes":
            self._codes = verify_codes(manifest, content)
        elif hashlib.sha256(content).hexdigest() == manifest.sha256:
            self._codes = None
        else:
            raise VerificationError(f"labels.npy of version {manifest.version} has a wrong digest")
        self._manifest = manifest
        return time.perf_counter() - started_at

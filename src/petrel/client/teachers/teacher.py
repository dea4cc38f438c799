"""A verified teacher version, and the checks that produce one. Nothing here uses the network."""

import hashlib
import os
from collections.abc import Iterable
from contextlib import AbstractContextManager
from dataclasses import dataclass, field, replace
from functools import cached_property
from pathlib import Path
from typing import Any, Self

import numpy as np
from numpy.typing import NDArray

from petrel.client.errors import ArrayOrderError
from petrel.client.paths import resolve_output_path
from petrel.client.proxy_set import ProxySet
from petrel.files.atomic_writes import replace_atomically
from petrel.protocol.codes import NAN_CODE, Codes, decode_codes
from petrel.protocol.errors import PetrelError, VerificationError
from petrel.protocol.messages import Manifest, Retraction
from petrel.protocol.teacher_files import PatchDecoder, apply_patch, build_labels_header
from petrel.tables.files import require_table_support

BLOCK_CELL_COUNT = 2**18
TABLE_SUFFIXES = (".csv", ".parquet")


def verify_codes(manifest: Manifest, content: bytes | Codes) -> Codes:
    """Return `content` as read-only codes [image, finding]; raise VerificationError."""
    buffer = content if isinstance(content, bytes) else content.data
    return _accept_codes(manifest, buffer, hashlib.sha256(buffer).hexdigest())


class PatchVerifier:
    """Applies a patch to `base_codes`, and hashes the result, while the patch arrives."""

    def __init__(self, manifest: Manifest, base_codes: Codes) -> None:
        self._manifest = manifest
        self._base_codes = base_codes
        self._codes = np.empty(base_codes.size, np.uint8)
        self._decoder, self._digest = PatchDecoder(base_codes, self._codes), hashlib.sha256()

    def consume_chunk(self, offset: int, chunk: bytes) -> None:
        """`offset` follows the previous chunk, or is 0 to start again. Raises VerificationError."""
        if offset == 0:
            self._decoder = PatchDecoder(self._base_codes, self._codes)
            self._digest = hashlib.sha256()
        self._digest.update(self._decoder.decode_chunk(chunk).data)

    def get_codes(self) -> Codes:
        """Return the verified, read-only codes after the last chunk; raise VerificationError."""
        self._decoder.require_end()
        return _accept_codes(self._manifest, self._codes.data, self._digest.hexdigest())


def _accept_codes(manifest: Manifest, buffer: bytes | memoryview, sha256: str) -> Codes:
    if sha256 != manifest.codes_sha256:
        raise VerificationError(f"teacher version {manifest.version} does not match its manifest")
    codes = np.frombuffer(buffer, np.uint8).reshape(manifest.image_count, len(manifest.findings))
    codes.flags.writeable = False
    return codes


def add_provisional_codes(manifest: Manifest, trusted_codes: Codes, provisional: bytes) -> Codes:
    """Return the codes of both tiers; raise VerificationError unless `provisional` is signed."""
    if hashlib.sha256(provisional).hexdigest() != manifest.provisional_sha256:
        raise VerificationError(
            f"the provisional labels of version {manifest.version} do not match its manifest"
        )
    codes = trusted_codes.copy()
    apply_patch(codes, provisional)
    codes.flags.writeable = False
    return codes


def _refuse_ambiguity(ambiguity: str | None) -> None:
    if ambiguity is not None:
        raise ArrayOrderError(ambiguity)


@dataclass(frozen=True, eq=False)
class Teacher:
    """One immutable version. It holds no connection, so data loader workers can use it.

    Its arrays have the order of `proxy_set`, which may be another set than the manifest's. They
    raise ArrayOrderError if the caller named no set, and could mean another one.
    """

    manifest: Manifest
    proxy_set: ProxySet = field(repr=False)
    codes: Codes = field(repr=False)
    trusted_codes: Codes | None = field(default=None, repr=False)
    """Set only if `codes` has provisional labels too."""
    retraction: Retraction | None = None
    """Set if the version was retracted when it was fetched, which the latest one never is."""
    array_ambiguity: str | None = field(default=None, repr=False)
    """Set if the caller named no set, and may expect another order than that of `proxy_set`."""
    column_ambiguity: str | None = field(default=None, repr=False)
    """Set if it may also expect the findings in other columns."""

    def __setstate__(self, state: dict[str, Any]) -> None:
        """Pickling and `deepcopy` make arrays writable."""
        vars(self).update(state)
        for value in state.values():
            if isinstance(value, np.ndarray):
                value.flags.writeable = False

    @property
    def version(self) -> int:
        return self.manifest.version

    @property
    def round(self) -> int:
        return self.manifest.round

    @property
    def findings(self) -> list[str]:
        return self.proxy_set.findings

    @property
    def image_ids(self) -> list[str]:
        return self.proxy_set.image_ids

    def _require_array_order(self) -> None:
        _refuse_ambiguity(self.array_ambiguity)
        self.proxy_set.require_unchanged_image_ids()

    @property
    def labels(self) -> NDArray[np.float16]:
        """Probabilities [image, finding]; NaN marks a withheld cell. It is read-only."""
        self._require_array_order()
        return self._labels

    @cached_property
    def _labels(self) -> NDArray[np.float16]:
        labels = decode_codes(self.codes)
        labels.flags.writeable = False
        return labels

    @property
    def is_provisional(self) -> NDArray[np.bool_]:
        """[image, finding]: the label is provisional. Any other that is not NaN is trusted."""
        self._require_array_order()
        return self._is_provisional

    @cached_property
    def _is_provisional(self) -> NDArray[np.bool_]:
        if self.trusted_codes is None:
            mask = np.zeros(self.codes.shape, np.bool_)
        else:
            mask = np.not_equal(self.codes, self.trusted_codes)
        mask.flags.writeable = False
        return mask

    def get_batch(self, image_ids: Iterable[Any]) -> tuple[NDArray[np.float32], NDArray[np.bool_]]:
        """Return `labels` and `is_published`, both [len(image_ids), finding].

        A label is NaN wherever `is_published` is false. Raises UnknownImageError.
        """
        _refuse_ambiguity(self.column_ambiguity)
        codes = self.codes[self.proxy_set.get_row_indices(image_ids)]
        return decode_codes(codes).astype(np.float32), codes != NAN_CODE

    def confirm_order(self) -> Self:
        """Return the teacher for a caller that takes the order from `image_ids` and `findings`."""
        return replace(self, array_ambiguity=None, column_ambiguity=None)

    def save(
        self, path: str | os.PathLike[str], rename_guard: AbstractContextManager[None] | None = None
    ) -> None:
        """Atomically write a `.npy`, `.csv` or `.parquet` file. Tables include the image IDs.

        The complete file replaces `path` inside `rename_guard`, which may raise to prevent that.
        """
        path = Path(path)
        try:
            with replace_atomically(resolve_output_path(path), rename_guard=rename_guard) as file:
                if path.suffix.lower() in TABLE_SUFFIXES:
                    require_table_support()
                    from petrel.client.teachers.table import write_teacher_table

                    write_teacher_table(self, file, is_csv=path.suffix.lower() == ".csv")
                    return
                self._require_array_order()
                header = build_labels_header(*self.codes.shape)
                file.write(header)
                digest = hashlib.sha256(header)
                cells = self.codes.reshape(-1)
                for start in range(0, cells.size, BLOCK_CELL_COUNT):
                    block = decode_codes(cells[start : start + BLOCK_CELL_COUNT]).data
                    digest.update(block)
                    file.write(block)
                is_original = self.proxy_set.id == self.manifest.proxy_set
                if (
                    is_original
                    and self.trusted_codes is None
                    and digest.hexdigest() != self.manifest.sha256
                ):
                    raise VerificationError(
                        f"the labels of version {self.version} do not match the manifest's sha256"
                    )
        except OSError as error:
            raise PetrelError(f"cannot write {path}: {error.strerror or error}") from error

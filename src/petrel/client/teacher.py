"""A verified teacher version, and the checks that produce one. Nothing here uses the network."""

import hashlib
import os
from collections.abc import Iterable
from contextlib import AbstractContextManager
from dataclasses import dataclass, field
from functools import cached_property
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from petrel.client.errors import ArrayOrderError
from petrel.client.paths import resolve_output_path
from petrel.client.proxy_set import ProxySet
from petrel.files.atomic_writes import replace_atomically
from petrel.protocol.codes import NAN_CODE, Codes, decode_codes
from petrel.protocol.errors import PetrelError, VerificationError
from petrel.protocol.messages import Manifest, Retraction
from petrel.protocol.teacher_files import apply_patch, build_labels_header
from petrel.tables.files import require_table_support

BLOCK_CELL_COUNT = 2**18
TABLE_SUFFIXES = (".csv", ".parquet")


def verify_codes(manifest: Manifest, content: bytes | Codes) -> Codes:
    """Return `content` as read-only codes [image, finding]; raise VerificationError."""
    buffer = content if isinstance(content, bytes) else content.data
    if hashlib.sha256(buffer).hexdigest() != manifest.codes_sha256:
        raise VerificationError(f"teacher version {manifest.version} does not match its manifest")
    codes = np.frombuffer(buffer, np.uint8).reshape(manifest.image_count, len(manifest.findings))
    codes.flags.writeable = False
    return codes


def verify_patch(manifest: Manifest, base_codes: Codes, patch: bytes) -> Codes:
    """Return the verified codes that `patch` makes of `base_codes`; raise VerificationError."""
    codes = base_codes.copy()
    apply_patch(codes, patch)
    return verify_codes(manifest, codes)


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


@dataclass(frozen=True, eq=False)
class Teacher:
    """One immutable version. It holds no connection, so data loader workers can use it.

    Its arrays have the order of `proxy_set`, which may be another set than the manifest's.
    """

    manifest: Manifest
    proxy_set: ProxySet = field(repr=False)
    codes: Codes = field(repr=False)
    trusted_codes: Codes | None = field(default=None, repr=False)
    """Set only if `codes` has provisional labels too."""
    retraction: Retraction | None = None
    """Set if the version was retracted when it was fetched, which the latest one never is."""
    may_have_lost_acceptance: bool = field(default=False, repr=False)
    """Whether the site may expect the order of a later set than `proxy_set`."""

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

    @property
    def labels(self) -> NDArray[np.float16]:
        """Probabilities [image, finding]; NaN marks a withheld cell. It is read-only."""
        self.proxy_set.require_unchanged_image_ids(is_sampled="_labels" in vars(self))
        return self._labels

    @cached_property
    def _labels(self) -> NDArray[np.float16]:
        labels = decode_codes(self.codes)
        labels.flags.writeable = False
        return labels

    @property
    def is_provisional(self) -> NDArray[np.bool_]:
        """[image, finding]: the label is provisional. Any other that is not NaN is trusted."""
        self.proxy_set.require_unchanged_image_ids(is_sampled="_is_provisional" in vars(self))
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
        codes = self.codes[self.proxy_set.get_row_indices(image_ids)]
        return decode_codes(codes).astype(np.float32), codes != NAN_CODE

    def _require_certain_order(self) -> None:
        self.proxy_set.require_unchanged_image_ids()
        if self.may_have_lost_acceptance:
            raise ArrayOrderError(
                "a .npy file has no image IDs, and a restore or a fork may have lost this site's "
                f"acceptance of a later proxy set than {self.proxy_set.id}. Select the set that "
                "the site uses with `petrel proxy-set accept --id ID` and download again, or "
                "write a .csv or .parquet file"
            )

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
                    from petrel.client.teacher_table import write_teacher_table

                    write_teacher_table(self, file, is_csv=path.suffix.lower() == ".csv")
                    return
                self._require_certain_order()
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

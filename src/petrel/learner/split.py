"""Splitting the private images by patient, so that no checkpoint is validated on its training data.

An edit of the label table can respell every path and patient ID, so the agent's directory records
each image's part by its content. The record is not in a checkpoint, because `best` leaves the site.
"""

import hashlib
import os
import zipfile
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

import numpy as np
from numpy.typing import NDArray
from scipy.sparse import coo_array
from scipy.sparse.csgraph import connected_components

from petrel.client.images.files import ImageError
from petrel.files.atomic_writes import replace_atomically
from petrel.learner.cache import Keys, compute_key, list_cached_paths
from petrel.learner.labels import LabelTable
from petrel.learner.private_paths import PADDED_NUMBER, join_paths
from petrel.learner.recipe import MIN_LABEL_COUNT
from petrel.learner.validation import select_validation_rows

RECORD_NAMES = ("training_images", "validation_images", "training_patients", "readable_paths")

Mask = NDArray[np.bool_]


class SplitRecord:
    """Without `path`, it lasts only as long as the instance."""

    def __init__(self, path: Path | None) -> None:
        self._path = path
        self._keys = {name: np.zeros(0, np.uint64) for name in RECORD_NAMES}
        self._exists = self._is_stored = path is not None and path.exists()
        if path is not None and self._exists:
            try:
                with path.open("rb") as file, np.load(file) as arrays:
                    self._keys = {name: arrays[name] for name in RECORD_NAMES}
            except (EOFError, KeyError, ValueError, zipfile.BadZipFile) as error:
                raise ImageError(f"{path} is damaged ({error}); restore or delete it") from error

    def split_rows(
        self, table: LabelTable, image_keys: Keys, is_readable: Mask, released_cache: Path | None
    ) -> tuple[Mask, Mask]:
        """Return the masks of the training and the validation rows. Raises ImageError.

        If checkpoints exist, `released_cache` is the directory in which 0.5.0 cached their model.
        """
        known = self._keys
        if released_cache is not None and not self._exists:  # That release wrote no record.
            was_selected = select_validation_rows(table.patient_ids_of_0_5)
            known = known | {
                "training_images": image_keys[is_readable & ~was_selected],
                "validation_images": image_keys[is_readable & was_selected],
                "readable_paths": _hash_paths(list_cached_paths(released_cache)),
            }
        listed_paths = join_paths(table.directory, table.path_cells)
        path_keys = np.column_stack([_hash_paths(table.paths), _hash_paths(listed_paths)])
        was_readable = np.isin(path_keys, known["readable_paths"]).any(axis=1)
        _check_lost_rows(table, ~is_readable & was_readable)
        was_trained = np.isin(image_keys, known["training_images"])
        was_validated = np.isin(image_keys, known["validation_images"]) & ~was_trained
        patient_keys = _hash_names(
            PADDED_NUMBER.sub(r"\1", each.casefold()) for each in table.patient_ids
        )
        groups = _group_rows(patient_keys, image_keys, is_readable)

        def expand_to_groups(is_selected: Mask) -> Mask:
            return np.isin(groups, groups[is_selected])

        # A new export can give an ID to another patient, so a known image takes precedence.
        has_training_id = np.isin(patient_keys, known["training_patients"])
        has_training_id |= ~select_validation_rows(table.patient_ids)
        is_training = expand_to_groups(was_trained) | (
            expand_to_groups(has_training_id) & ~expand_to_groups(was_validated)
        )
        is_training &= ~_select_retained_rows(table, was_validated, is_training)
        is_training, is_validation = is_training & is_readable, ~is_training & is_readable
        self._add_keys(
            training_images=image_keys[is_training],
            validation_images=image_keys[is_validation],
            training_patients=patient_keys[is_training],
            readable_paths=path_keys[is_readable].ravel(),
        )
        with suppress(OSError):  # The site votes on a full disk.
            self.store_keys()
        return is_training, is_validation

    def store_keys(self) -> None:
        """It must precede each checkpoint. Raises OSError."""
        if self._path is not None and not self._is_stored:
            with replace_atomically(self._path) as file:
                np.savez(file, allow_pickle=False, **self._keys)
            self._is_stored = True

    def _add_keys(self, **added_keys: Keys) -> None:
        for name, keys in added_keys.items():
            merged_keys = np.union1d(self._keys[name], keys)
            self._is_stored &= len(merged_keys) == len(self._keys[name])
            self._keys[name] = merged_keys
        self._exists = True


def _hash_paths(paths: Iterable[str]) -> Keys:
    return _hash_names(map(os.path.abspath, paths))


def _hash_names(names: Iterable[str]) -> Keys:
    keys = (compute_key(hashlib.sha256(os.fsencode(name)).digest()) for name in names)
    return np.fromiter(keys, np.uint64)


def _group_rows(patient_keys: Keys, image_keys: Keys, is_readable: Mask) -> NDArray[np.int32]:
    """Return a group for each row. Rows of one patient, or with equal images, share theirs."""
    keys, indices = np.unique(np.append(patient_keys, image_keys), return_inverse=True)
    patients, images = np.split(indices, 2)
    edges = patients[is_readable], images[is_readable]
    graph = coo_array((np.ones(is_readable.sum()), edges), shape=(len(keys) + 1,) * 2)
    return np.asarray(connected_components(graph, directed=False)[1][patients])


def _select_retained_rows(table: LabelTable, was_validated: Mask, is_training: Mask) -> Mask:
    """Return the validation rows that stay, although new patient IDs join them to training rows.

    If over half of all rows, or of a finding's positives or negatives, moved to training, the rest
    could not reveal a collapse. The learner warns of the shared patients.
    """
    subsets = np.column_stack([was_validated, table.labels == 0, table.labels == 1])
    subsets &= was_validated[:, None]
    is_depleted = 2 * subsets[is_training].sum(axis=0) > subsets.sum(axis=0)
    return np.asarray(subsets[:, is_depleted].any(axis=1))


def _check_lost_rows(table: LabelTable, is_lost: Mask) -> None:
    """Scores on the remainder could select a checkpoint that all images have rejected."""
    for label in (0, 1):
        counts, lost_counts = ((table.labels[rows] == label).sum(axis=0) for rows in (..., is_lost))
        if ((lost_counts >= MIN_LABEL_COUNT) & (2 * lost_counts > counts)).any():
            raise ImageError(
                f"{is_lost.sum():,} of the {len(is_lost):,} private images are no longer readable, "
                f"such as {table.paths[is_lost.argmax()]}; restore them, or delete their rows from "
                "the label table"
            )

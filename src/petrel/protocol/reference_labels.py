"""An operator's trusted labels for a few proxy images. No interface ever returns them."""

from dataclasses import dataclass
from typing import Annotated, Self

import msgspec
import numpy as np
from msgspec import Meta, Struct
from numpy.typing import NDArray

from petrel.protocol.errors import InvalidInputError
from petrel.protocol.operator.fields import Request
from petrel.protocol.proxy_set import CellMapping

MAX_IMAGE_COUNT = 5000
"""Every upload stores its votes on these images twice, and noise does not protect them."""
MAX_CELL_COUNT = 200_000
"""Keeps the labels within one request and one etcd record."""
NEGATIVE, POSITIVE, UNLABELLED = b"01-"


class ReferenceLabelsChange(Request, frozen=True):
    """Replaces all labels; without images, it removes them.

    `image_indices` are ascending rows of `proxy_set`. `labels` has one string per finding of that
    set, with one character per image: `0`, `1`, or `-` for no label.
    """

    proxy_set: str
    image_indices: list[Annotated[int, Meta(ge=0, le=2**31)]]
    labels: list[str]


class ReferenceLabelsReport(Struct, frozen=True):
    """The number of labels of each finding, which apply from `next_round`."""

    next_round: int
    image_count: int
    positive_counts: dict[str, int]
    negative_counts: dict[str, int]


@dataclass(frozen=True)
class ReferenceLabels:
    image_indices: NDArray[np.int64]
    characters: NDArray[np.uint8]
    """[finding, labelled image]: NEGATIVE, POSITIVE or UNLABELLED."""

    @classmethod
    def from_array(cls, labels: NDArray[np.floating]) -> Self:
        """`labels` is [image, finding], with 0, 1 or NaN. Raises InvalidInputError."""
        image_indices = np.flatnonzero(~np.isnan(labels).all(axis=1))
        _check_size(len(image_indices), labels.shape[1])
        values = labels[image_indices].T
        choices = [values == 0, values == 1, np.isnan(values)]
        characters = np.select(choices, [NEGATIVE, POSITIVE, UNLABELLED]).astype(np.uint8)
        if not characters.all():
            raise InvalidInputError("a reference label is not 0, 1 or NaN")
        return cls(image_indices, characters)

    @classmethod
    def from_change(cls, change: ReferenceLabelsChange) -> Self:
        """Raises InvalidInputError."""
        image_indices, rows = np.array(change.image_indices, np.int64), change.labels
        _check_size(len(image_indices), len(rows))
        if (np.diff(image_indices) <= 0).any():
            raise InvalidInputError("image_indices is not strictly ascending")
        if any(len(row) != len(image_indices) or row.strip("01-") for row in rows):
            raise InvalidInputError(
                f"each string of labels must have {len(image_indices)} of the characters 0, 1 and -"
            )
        characters = np.frombuffer("".join(rows).encode(), np.uint8)
        return cls(image_indices, characters.reshape(len(rows), len(image_indices)))

    @classmethod
    def from_bytes(cls, content: bytes) -> Self:
        """`content` is a ReferenceLabelsChange in MessagePack."""
        return cls.from_change(msgspec.msgpack.decode(content, type=ReferenceLabelsChange))

    def to_change(self, proxy_set_id: str) -> ReferenceLabelsChange:
        rows = [row.tobytes().decode() for row in self.characters]
        return ReferenceLabelsChange(proxy_set_id, self.image_indices.tolist(), rows)

    def convert_labels(self, mapping: CellMapping) -> Self:
        """Return the labels of the images in the target set. Raises InvalidInputError."""
        image_indices = np.flatnonzero(np.isin(mapping.rows, self.image_indices))
        _check_size(len(image_indices), len(mapping.columns))
        positions = self.image_indices.searchsorted(mapping.rows[image_indices])
        labelled = CellMapping(positions, mapping.columns)
        return type(self)(image_indices, labelled.convert_cells(self.characters.T, UNLABELLED).T)

    def select_rows(self, rows: NDArray[np.int64]) -> Self | None:
        """Return the labels of the ascending `rows`, indexed within those; None if none has one."""
        is_selected = np.isin(self.image_indices, rows)
        indices = rows.searchsorted(self.image_indices[is_selected])
        return type(self)(indices, self.characters[:, is_selected]) if len(indices) else None

    def count_labels(self, character: int) -> list[int]:
        return list(map(int, (self.characters == character).sum(axis=1)))

    def select_finding(self, index: int) -> tuple[NDArray[np.intp], NDArray[np.bool_]]:
        """Return the finding's positions in `image_indices`, and whether each is a positive."""
        positions = np.flatnonzero(self.characters[index] != UNLABELLED)
        return positions, self.characters[index, positions] == POSITIVE

    def check_exclusive_classes(self) -> None:
        """Raise InvalidInputError if an image has several classes."""
        if (is_invalid := (self.characters == POSITIVE).sum(axis=0) > 1).any():
            raise InvalidInputError(
                f"image {self.image_indices[is_invalid.argmax()]} has the label 1 for several "
                "classes; the task's classes exclude each other"
            )

    def check_fit(self, image_count: int, findings: list[str]) -> None:
        """Raise InvalidInputError unless the labels can be used with this proxy set."""
        if len(self.characters) != len(findings):
            raise InvalidInputError(
                f"labels has {len(self.characters)} findings; expected {len(findings)}"
            )
        if (self.image_indices >= image_count).any():
            raise InvalidInputError(f"image_indices has a value above {image_count - 1}")
        counts = zip(
            findings, self.count_labels(POSITIVE), self.count_labels(NEGATIVE), strict=True
        )
        for finding, positive_count, negative_count in counts:
            if bool(positive_count) != bool(negative_count):
                raise InvalidInputError(
                    f"{finding!r} has {positive_count} positive and {negative_count} negative "
                    "labels; expected both kinds, or leave its cells empty"
                )


def _check_size(image_count: int, finding_count: int) -> None:
    if image_count > (limit := min(MAX_IMAGE_COUNT, MAX_CELL_COUNT // max(finding_count, 1))):
        raise InvalidInputError(
            f"{image_count} images have a reference label; expected at most {limit}. About 100 "
            "positives of a finding are enough"
        )

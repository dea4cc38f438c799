"""A site's verified copy of the proxy set."""

import csv
import io
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field, fields, replace
from functools import cached_property
from itertools import repeat
from typing import Any
from urllib.parse import quote

import numpy as np
from numpy.typing import NDArray

from petrel.client.errors import (
    ArrayOrderError,
    ProblemError,
    UnknownImageError,
    UnknownProxySetError,
)
from petrel.client.network.download import download_file
from petrel.client.network.transport import Transport
from petrel.client.state import StateDirectory
from petrel.protocol.errors import VerificationError
from petrel.protocol.label_types import MULTILABEL, LabelType
from petrel.protocol.messages import ProxySetInfo
from petrel.protocol.part_rows import list_part_rows
from petrel.protocol.parts import Part
from petrel.protocol.proxy_set import (
    MAX_IMAGE_ID_BYTES,
    CellMapping,
    compute_proxy_set_id,
    join_image_ids,
)

ReturnedIdLists = dict[str, tuple[list[str], Sequence[str]]]
"""By set ID, the caller's list and its original. They share their strings, so a comparison of the
two reads only pointers."""


class CopiedList:
    """A field that returns a new, plain list, which `torch.load` and YAML libraries require."""

    def __set_name__(self, _: type, name: str) -> None:
        self._name = name

    def __set__(self, instance: object, values: Iterable[str]) -> None:
        vars(instance)[self._name] = tuple(values)

    def __get__(self, instance: object, _: type | None = None) -> list[str]:
        return list(instance.__dict__[self._name])


@dataclass(frozen=True)
class ProxySet:
    """The images and findings, in the row and column order of uploads and teachers."""

    id: str
    image_count: int
    findings: CopiedList = CopiedList()
    image_id_file: bytes = field(default=b"", repr=False)
    number: int = 0
    """Counts the cluster's sets from 0."""
    label_type: LabelType = MULTILABEL
    whole_set: "ProxySet | None" = field(default=None, repr=False, compare=False)
    """If these are the images of a partial round: the set that they are part of."""
    whole_set_rows: NDArray[np.int64] | None = field(default=None, repr=False, compare=False)
    """Their rows in `whole_set`."""

    def __reduce__(self) -> tuple[Any, ...]:
        """A copy has its own `image_ids`, in the original order."""
        return ProxySet, tuple(getattr(self, each.name) for each in fields(self))

    @property
    def has_classes(self) -> bool:
        """Whether `findings` are exclusive classes, so that each image's values sum to 1."""
        return self.label_type != MULTILABEL

    @property
    def shape(self) -> tuple[int, int]:
        return self.image_count, len(self.findings)

    @cached_property
    def ordered_image_ids(self) -> Sequence[str]:
        """For the SDK's own use, because a caller can change `image_ids`."""
        return self.image_id_file.decode().split("\n")[:-1]

    @cached_property
    def image_ids(self) -> list[str]:
        """A plain list, which `torch.load` requires. A copy per access would cost O(n)."""
        lists = list(self.ordered_image_ids), self.ordered_image_ids
        return self._returned_lists.setdefault(self.id, lists)[0]

    @cached_property
    def _returned_lists(self) -> ReturnedIdLists:
        return {}

    def share_image_ids(self, returned_lists: ReturnedIdLists) -> None:
        """Keep `image_ids` in `returned_lists`, so that all instances detect its change."""
        vars(self)["_returned_lists"] = returned_lists

    def require_unchanged_image_ids(self) -> None:
        """Raise ArrayOrderError unless `image_ids` has the order of arrays."""
        if (lists := self._returned_lists.get(self.id)) and lists[0] != lists[1]:
            raise ArrayOrderError(
                "the list image_ids was changed in place, so it no longer has the order of arrays; "
                "shuffle, sort or edit a copy, such as list(teacher.image_ids)"
            )

    @cached_property
    def _row_indices(self) -> dict[str, int]:
        return dict(zip(self.ordered_image_ids, range(self.image_count), strict=True))

    def get_row_indices(self, image_ids: Iterable[Any]) -> NDArray[np.intp]:
        """Return the row of each ID, compared as text; raise UnknownImageError."""
        if isinstance(image_ids, str):
            raise TypeError("image_ids is one string; expected a sequence of image IDs")
        values = image_ids.tolist() if hasattr(image_ids, "tolist") else image_ids
        row_indices = np.array([self._row_indices.get(str(value), -1) for value in values], np.intp)
        if (row_indices < 0).any():
            raise UnknownImageError(
                f"image_ids[{row_indices.argmin()}] is not in the proxy set; expected IDs such as "
                f"{self.ordered_image_ids[0]!r} (for row indices, use teacher.labels[row_indices])"
            )
        return row_indices

    def select_part(self, part: Part) -> "ProxySet":
        return self.select_rows(list_part_rows(part, self.image_count), part.format_id(self.id))

    def select_rows(self, rows: NDArray[np.int64], subset_id: str) -> "ProxySet":
        image_ids = map(self.ordered_image_ids.__getitem__, rows.tolist())
        return replace(
            self,
            id=subset_id,
            image_count=len(rows),
            image_id_file=join_image_ids(image_ids),
            whole_set=self,
            whole_set_rows=rows,
        )

    def build_mapping(self, target: "ProxySet") -> CellMapping:
        """Return what converts this set's arrays to the order of `target`."""
        if target.whole_set_rows is not None and target.whole_set == self:
            return CellMapping(target.whole_set_rows, np.arange(len(self.findings)))
        rows = map(self._row_indices.get, target.ordered_image_ids, repeat(-1))
        columns = [self.findings.index(f) if f in self.findings else -1 for f in target.findings]
        return CellMapping(np.fromiter(rows, np.int32, target.image_count), np.array(columns))

    @property
    def needs_csv_quotes(self) -> bool:
        """Whether an image ID has a character that a CSV file must quote."""
        return any(character in self.image_id_file for character in b',"\r')

    def build_template(self) -> bytes:
        """Return a CSV file with the header `image_id,FINDING,...` and empty cells."""
        output = io.StringIO()
        writer = csv.writer(output, lineterminator="\n")
        writer.writerow(["image_id", *self.findings])
        if not self.needs_csv_quotes:
            row_end = b"," * len(self.findings) + b"\n"
            return output.getvalue().encode() + self.image_id_file.replace(b"\n", row_end)
        empty_cells = ("",) * len(self.findings)
        writer.writerows((image_id, *empty_cells) for image_id in self.ordered_image_ids)
        return output.getvalue().encode()


def fetch_proxy_set_info(transport: Transport, proxy_set_id: str | None = None) -> ProxySetInfo:
    """Describe one of the cluster's sets, by default the newest."""
    if proxy_set_id is None:
        current = transport.send_request("GET", "/v1/proxy-set").decode(ProxySetInfo)
        if (proxy_set_id := current.successor) is None:
            return current
    path = f"/v1/proxy-sets/{quote(proxy_set_id, '')}"
    try:
        info = transport.send_request("GET", path).decode(ProxySetInfo)
    except ProblemError as error:
        if error.status != 404:
            raise
        raise UnknownProxySetError(
            f"the cluster has no proxy set {proxy_set_id!r}; `petrel proxy-set list` shows the IDs"
        ) from error
    if info.id != proxy_set_id:
        raise VerificationError(f"got proxy set {info.id}; expected {proxy_set_id}")
    return info


def load_proxy_set(info: ProxySetInfo, transport: Transport, state: StateDirectory) -> ProxySet:
    """Return the proxy set from the cache or the cluster, verified against its ID."""
    path = state.get_proxy_set_path(info.id)
    content = state.read_cache(path)
    if content is not None and compute_proxy_set_id(content, info.findings) == info.id:
        return _create_proxy_set(info, content)
    proxy_set = download_proxy_set(info, transport)
    state.write_cache(path, proxy_set.image_id_file)
    return proxy_set


def download_proxy_set(info: ProxySetInfo, transport: Transport) -> ProxySet:
    """Raises VerificationError unless the image IDs match `info`."""
    max_size = info.image_count * MAX_IMAGE_ID_BYTES
    content = download_file(transport, f"/v1/proxy-sets/{info.id}/image-ids", max_size)
    if compute_proxy_set_id(content, info.findings) != info.id:
        raise VerificationError(f"the downloaded image IDs do not match proxy set {info.id}")
    return _create_proxy_set(info, content)


def _create_proxy_set(info: ProxySetInfo, content: bytes) -> ProxySet:
    return ProxySet(info.id, info.image_count, info.findings, content, info.number, info.label_type)

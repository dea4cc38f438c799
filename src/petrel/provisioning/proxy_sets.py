"""The proxy set of a new cluster: synthetic, or read from a table."""

from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

from petrel.protocol.proxy_set import create_synthetic_image_ids, join_image_ids
from petrel.tables.options import ColumnOptions


@dataclass(frozen=True)
class ProxySetSource:
    image_id_file: bytes
    image_count: int
    findings: list[str]

    @property
    def first_image_id(self) -> str:
        return self.image_id_file[: self.image_id_file.index(b"\n")].decode()


def create_synthetic_proxy_set(image_count: int, finding_count: int) -> ProxySetSource:
    findings = [f"finding-{index:02d}" for index in range(finding_count)]
    return ProxySetSource(create_synthetic_image_ids(image_count), image_count, findings)


def read_proxy_set(
    path: Path,
    options: ColumnOptions,
    findings: Sequence[str] = (),
    allow_irregular_ids: bool = False,
) -> ProxySetSource:
    """`findings` replaces the table's other columns. Raises TableError."""
    from petrel.tables.proxy_sets import read_proxy_table  # pyarrow is slow to import.

    image_ids, findings = read_proxy_table(path, options, findings, allow_irregular_ids)
    return ProxySetSource(join_image_ids(image_ids), len(image_ids), findings)

"""The proxy set of a new cluster: synthetic, or read from a CSV file."""

from collections import Counter
from dataclasses import dataclass
from pathlib import Path

from petrel.protocol.csv_rows import TableError, read_csv_rows
from petrel.protocol.names import has_formula
from petrel.protocol.proxy_set import MAX_FINDING_COUNT, join_image_ids

MAX_IMAGE_COUNT = 10_000_000
MAX_NAME_LENGTH = 256
NAME_RULE = (
    f"expected 1 to {MAX_NAME_LENGTH} printable characters, with no =, +, - or @ at the start or "
    "after a semicolon, where a spreadsheet would read a formula"
)


@dataclass(frozen=True)
class ProxySet:
    image_id_file: bytes
    image_count: int
    findings: list[str]


def create_synthetic_proxy_set(image_count: int, finding_count: int) -> ProxySet:
    image_ids = (f"image-{index:07d}" for index in range(image_count))
    findings = [f"finding-{index:02d}" for index in range(finding_count)]
    return ProxySet(join_image_ids(image_ids), image_count, findings)


def read_proxy_set(path: Path) -> ProxySet:
    """Read a CSV file with the header `image_id,FINDING,...`. Raises TableError."""
    rows = read_csv_rows(path, "image_id")
    findings = _parse_findings(path, next(rows)[1])
    line_numbers: dict[str, int] = {}
    for line_number, cells in rows:
        image_id = cells[0].strip()
        if not _is_valid_name(image_id):
            raise TableError(
                f"{path}, line {line_number}: image_id is {image_id[:40]!r}; {NAME_RULE}"
            )
        if line_numbers.setdefault(image_id, line_number) != line_number:
            raise TableError(
                f"{path}, line {line_number}: image_id {image_id!r} repeats line "
                f"{line_numbers[image_id]}; expected one row per image"
            )
        if len(line_numbers) > MAX_IMAGE_COUNT:
            raise TableError(f"{path} has more than the limit of {MAX_IMAGE_COUNT:,} images")
    if not line_numbers:
        raise TableError(f"{path} has no rows after its header; expected one row per image")
    return ProxySet(join_image_ids(line_numbers), len(line_numbers), findings)


def _parse_findings(path: Path, header: list[str]) -> list[str]:
    findings = [cell.strip() for cell in header[1:]]
    while findings and not findings[-1]:
        findings.pop()
    if not 1 <= len(findings) <= MAX_FINDING_COUNT:
        raise TableError(
            f"{path} has {len(findings)} finding columns; expected 1 to {MAX_FINDING_COUNT}"
        )
    # Sites' files are matched to findings in any letter case.
    name_counts = Counter(name.casefold() for name in ["image_id", *findings])
    for column_number, finding in enumerate(findings, start=2):
        if not _is_valid_name(finding):
            raise TableError(
                f"{path}: column {column_number} is named {finding[:40]!r}; {NAME_RULE}"
            )
        if name_counts[finding.casefold()] > 1:
            raise TableError(f"{path}: the column name {finding!r} occurs more than once")
    return findings


def _is_valid_name(name: str) -> bool:
    return 0 < len(name) <= MAX_NAME_LENGTH and name.isprintable() and not has_formula(name)

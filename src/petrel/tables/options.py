"""What a caller expects of a table, and what a user says about its columns."""

from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass, field

from petrel.protocol.errors import PetrelError

IMAGE_ID_NAMES = (
    *("image_id", "image_ids", "imageid", "image_index", "image_name", "image", "id"),
    *("image_path", "filename", "file_name", "file", "path", "study"),
)


class TableError(PetrelError):
    """A table is unreadable or its content is invalid."""


@dataclass(frozen=True)
class ColumnOptions:
    """Any column can also be named by its position, as `column-1`, `column-2` and so on."""

    columns: Mapping[str, str] = field(default_factory=dict)
    """Source column name -> the name to read it as."""
    ignored_columns: Collection[str] = ()
    id_column: str | None = None
    """None selects the column by its name or its values."""


@dataclass(frozen=True)
class TableSchema:
    id_names: Sequence[str]
    """The ID column's customary names, normalized, in order of preference."""
    value_names: Sequence[str] = ()
    """The other columns that are known in advance."""
    has_numeric_values: bool = False
    """Whether to try to parse those columns as numbers at once, which is faster."""
    allows_short_rows: bool = False
    """Whether a row may omit its last cells. In a table of numbers, that indicates damage."""

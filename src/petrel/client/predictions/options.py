"""The options of the prediction readers."""

from collections.abc import Collection, Mapping
from dataclasses import dataclass, field
from typing import Literal, get_args

from petrel.client.errors import PredictionError

InputScale = Literal["probabilities", "logits"]


@dataclass(frozen=True)
class ReadOptions:
    columns: Mapping[str, str] = field(default_factory=dict)
    """Source column name -> finding."""
    ignored_columns: Collection[str] = ()
    id_column: str | None = None
    """None selects the column by its name or its values."""
    input_scale: InputScale = "probabilities"
    allow_partial: bool = False
    """Abstain on the images that a table lacks, instead of refusing it."""
    is_binary: bool = False
    """The table holds labels: 0, 1 or empty, for any of the images."""

    def __post_init__(self) -> None:
        if self.input_scale not in get_args(InputScale):
            raise PredictionError(
                f"input_scale is {self.input_scale!r}; expected 'probabilities' or 'logits'"
            )

"""The options of the prediction readers."""

from dataclasses import dataclass
from typing import Literal, get_args

from petrel.client.errors import PredictionError
from petrel.tables.options import ColumnOptions

InputScale = Literal["probabilities", "logits"]


@dataclass(frozen=True)
class ReadOptions(ColumnOptions):
    input_scale: InputScale = "probabilities"
    allow_partial: bool = False
    """Abstain on the images that a table lacks, instead of refusing it."""

    def __post_init__(self) -> None:
        if self.input_scale not in get_args(InputScale):
            raise PredictionError(
                f"input_scale is {self.input_scale!r}; expected 'probabilities' or 'logits'"
            )

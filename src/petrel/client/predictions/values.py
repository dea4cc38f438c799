"""The range check of prediction values, shared by arrays and tables."""

from collections.abc import Callable
from typing import Any

import numpy as np
from numpy.typing import NDArray

from petrel.client.errors import PredictionError
from petrel.client.predictions.options import InputScale

MIN_RESCALED_SHARE = 0.1


def convert_to_probabilities(
    values: NDArray[Any], input_scale: InputScale, describe_cell: Callable[..., str]
) -> NDArray[Any]:
    """Return float16 or float32 probabilities. `describe_cell` receives an invalid cell's index.

    Wider floats pass through float32, as parsed text does, so every form gives the same votes.
    """
    with np.errstate(over="ignore", invalid="ignore"):
        if values.dtype != np.float16 or input_scale == "logits":
            values = values.astype(np.float32, copy=False)
        if input_scale == "logits":
            is_invalid = values == -1 if _are_uncertain_labels(values) else np.isinf(values)
        elif values.dtype == np.float16 and values.view(np.uint16).max(initial=0) <= 0x3C00:
            # 0x3C00 is 1.0. Comparing bit patterns avoids NumPy's slow float16 arithmetic.
            return values
        else:
            is_invalid = (values < 0) | (values > 1)
        if not is_invalid.any():
            return 1 / (1 + np.exp(-values)) if input_scale == "logits" else values
    index = np.unravel_index(is_invalid.argmax(), is_invalid.shape)
    if np.isinf(values[index]):
        raise PredictionError(
            f"{describe_cell(*index)}: the value is infinite; use a finite one, or NaN to abstain"
        )
    if _are_uncertain_labels(values):
        raise PredictionError(
            f"{describe_cell(*index)}: these are labels, not probabilities (1, 0, and -1 for "
            "uncertain); upload the scores that the model gives the proxy images"
        )
    raise PredictionError(
        f"{describe_cell(*index)}: the value is outside [0, 1]; {_suggest_remedy(values)}"
    )


def _suggest_remedy(values: NDArray[Any]) -> str:
    """Suggest another scale only if many values need it, since it changes every value."""
    min_count = max(2, MIN_RESCALED_SHARE * np.isfinite(values).sum())
    negative_values = values[values < 0]
    # One repeated negative value is a marker for no value, such as -1 or -999.
    if len(negative_values) >= min_count and np.ptp(negative_values) > 0:
        return "if the values are logits, pass --input-scale logits"
    if not len(negative_values) and (values > 1).sum() >= min_count:
        return "if the values are percentages, divide them by 100"
    return "write a probability, or NaN to abstain"


def _are_uncertain_labels(values: NDArray[Any]) -> bool:
    return bool((values == -1).any() and (np.isin(values, [-1, 0, 1]) | np.isnan(values)).all())


def round_to_float16(probabilities: NDArray[Any]) -> NDArray[np.float16]:
    with np.errstate(invalid="ignore"):
        return probabilities.astype(np.float16, copy=False)

"""The checks of predictions for a task with classes, in which each row is a distribution."""

import numpy as np

from petrel.client.errors import PredictionError
from petrel.client.predictions.options import ReadOptions
from petrel.client.proxy_set import ProxySet
from petrel.protocol.votes import Probabilities

SUM_TOLERANCE = 0.05
"""Allows for probabilities that were saved with two decimals."""


def check_input_scale(options: ReadOptions, proxy_set: ProxySet) -> None:
    """Raise PredictionError for logits, which may be those of classes or of thresholds."""
    if proxy_set.has_classes and options.input_scale == "logits":
        raise PredictionError(
            f"the task is {proxy_set.label_type}, so input_scale cannot be 'logits'; send each "
            "class's probability, as a softmax returns it"
        )


def check_distributions(probabilities: Probabilities, proxy_set: ProxySet) -> None:
    """Raise PredictionError unless each image of `probabilities` [class, image] sums to 1.

    The classes on which an image abstains may have any remainder.
    """
    if not proxy_set.has_classes:
        return
    sums, is_complete = np.zeros(proxy_set.image_count), np.ones(proxy_set.image_count, np.bool_)
    for row in probabilities:
        values = row.astype(np.float32)
        is_complete &= ~np.isnan(values)
        sums += np.nan_to_num(values)
    is_invalid = (sums > 1 + SUM_TOLERANCE) | (is_complete & (sums < 1 - SUM_TOLERANCE))
    if is_invalid.any():
        index = int(is_invalid.argmax())
        remedy = ", not cumulative ones" if proxy_set.label_type == "ordinal" else ""
        raise PredictionError(
            f"the values of {is_invalid.sum()} of {len(sums)} images do not sum to 1, first those "
            f"of {proxy_set.ordered_image_ids[index]!r}. The task is {proxy_set.label_type}: send "
            f"each class's probability, as a softmax returns it{remedy}"
        )

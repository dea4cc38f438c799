"""The images that the agent scores in a partial round."""

import math
from contextlib import suppress
from typing import Any

import numpy as np

from petrel.client.errors import PredictionError
from petrel.client.predictions import Predictions, load_predictions
from petrel.client.proxy_set import ProxySet
from petrel.protocol.parts import parse_part_id


def select_round_images(own_set: ProxySet, part: ProxySet) -> ProxySet:
    """Return the images of the round's `part` that the site's set has; all if it has none."""
    if part.whole_set == own_set:
        return part
    rows = own_set.build_mapping(part).rows
    rows = np.sort(rows[rows >= 0]).astype(np.int64)
    return own_set.select_rows(rows, f"{own_set.id}-in-{part.id}") if len(rows) else own_set


def load_round_scores(scores: Any, proxy_set: ProxySet) -> Predictions:
    """A learner may also return its scores on the whole set. Raises PredictionError."""
    try:
        return load_predictions(scores, proxy_set)
    except PredictionError:
        if proxy_set.whole_set is not None:
            with suppress(PredictionError):
                return load_predictions(scores, proxy_set.whole_set)
        raise


def expand_predictions(predictions: Predictions) -> Predictions:
    """Return predictions on a set or a part that the cluster knows, with NaN for added rows."""
    subset = predictions.proxy_set
    if subset.whole_set is None or not parse_part_id(subset.id)[1].is_whole:
        return predictions
    probabilities = np.full(subset.whole_set.shape[::-1], math.nan, np.float16)
    probabilities[:, subset.whole_set_rows] = predictions.probabilities
    return Predictions(subset.whole_set, probabilities, scored_image_count=subset.image_count)

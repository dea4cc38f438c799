"""The label type of a task, which says how the columns of one image relate.

The findings of a `multilabel` task are independent. The columns of a `categorical` task are
exclusive *classes*, and those of an `ordinal` task are classes in order. Neither changes later.
"""

from typing import Literal

from msgspec import UNSET
from msgspec.structs import replace

from petrel.protocol.aggregation_settings import AggregationSettings
from petrel.protocol.errors import InvalidInputError

LabelType = Literal["multilabel", "categorical", "ordinal"]
MULTILABEL: LabelType = "multilabel"
LABEL_SETTINGS = ("aggregation.label_type", "aggregation.class_count")
"""A multi-label task has neither."""


def get_label_type(settings: AggregationSettings) -> LabelType:
    return MULTILABEL if settings.label_type is UNSET else settings.label_type


def apply_label_type(
    settings: AggregationSettings, label_type: LabelType, finding_count: int
) -> AggregationSettings:
    """Return the settings of a new task. Raises InvalidInputError."""
    if label_type == "multilabel":
        return settings
    if finding_count < 2:
        raise InvalidInputError(
            f"a task of the label type {label_type} needs a column for each of at least 2 "
            f"classes; the proxy set has {finding_count}"
        )
    return replace(settings, label_type=label_type, class_count=finding_count)

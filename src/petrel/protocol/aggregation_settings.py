"""The constants of the combining rule: the `aggregation.*` settings."""

from typing import Annotated

import msgspec


class AggregationSettings(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    max_faulty_fraction: Annotated[float, msgspec.Meta(ge=0, lt=0.5)] = 0.15
    min_contributors: Annotated[int, msgspec.Meta(ge=2)] = 30
    shard_cell_count: Annotated[int, msgspec.Meta(ge=1, le=2**18)] = 2**17

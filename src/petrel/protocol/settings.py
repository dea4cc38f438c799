"""Cluster settings. A round keeps the settings that were current when it opened.

Decoding ignores unknown fields, so that stored settings outlive the removal of one.
"""

import re
import reprlib
from collections.abc import Mapping
from typing import Annotated, Any, Literal, get_type_hints

import msgspec
from msgspec import inspect

from petrel.protocol.aggregation_settings import AggregationSettings
from petrel.protocol.errors import ApiError, ErrorCode
from petrel.protocol.label_types import LABEL_SETTINGS
from petrel.protocol.parts import MAX_PART_COUNT
from petrel.protocol.tasks import DEFAULT_TASK

MAX_DURATION_SECONDS = 366 * 86400
MIN_PERIOD_SECONDS = 0.1
NEW_VALUE_RANGES: dict[str, tuple[float, float]] = {
    # Quorums are 32-bit integers.
    "aggregation.min_contributors": (2, 1_000_000),
    # The privacy loss divides by its square.
    "aggregation.noise_sigma_logits": (1e-6, 256),
    # A client that resumes an upload sends a GET and then a PATCH.
    "limits.requests_per_second": (2, 1_000_000),
    # It also applies to the body of the request that would raise it again.
    "limits.idle_timeout_seconds": (1, 3600),
}
"""Narrower than the types below, which must decode every value that a cluster has stored."""
BOUND_WORDS = {"ge": "at least", "gt": "above", "le": "at most", "lt": "below"}

Redundancy = Literal["replicated", "coded"]
Count = Annotated[int, msgspec.Meta(ge=1, le=1_000_000)]


class RoundSettings(msgspec.Struct, frozen=True):
    period_seconds: Annotated[float, msgspec.Meta(ge=0, le=MAX_DURATION_SECONDS)] = 3600
    window_seconds: Annotated[float, msgspec.Meta(gt=0, le=MAX_DURATION_SECONDS)] = 600
    min_uploads: Count | None = None
    """None selects the quorum over all enrolled sites."""
    max_backlog: Count = 3
    """Uploads are refused while this many closed rounds await publication."""
    image_fraction: Annotated[float, msgspec.Meta(ge=1 / MAX_PART_COUNT, le=1)] = 1.0
    """The share of the images that a round scores; its reciprocal is rounded to an integer.
    Uploads and scoring shrink in proportion, but labels follow the sites more slowly. Lower it if
    the sites cannot score every image in one period (journal/partial-rounds.md)."""


class StorageSettings(msgspec.Struct, frozen=True):
    redundancy: Redundancy = "coded"
    teacher_retention_days: Annotated[float, msgspec.Meta(gt=0, le=36600)] | None = None
    """None keeps every version."""
    kept_state_count: Annotated[int, msgspec.Meta(ge=1, le=1000)] = 24
    """The number of latest versions whose smoothing state is kept."""
    max_backup_age_hours: Annotated[float, msgspec.Meta(gt=0, le=876000)] | None = 26
    """The status warns of an older backup, or of none for this long. None never warns."""


class LimitSettings(msgspec.Struct, frozen=True):
    """Each node applies these limits to each token."""

    requests_per_second: Count = 100
    concurrent_requests: Count = 16
    attempts_per_minute: Count = 60
    """The count restarts in each round."""
    idle_timeout_seconds: Annotated[float, msgspec.Meta(gt=0, le=3600)] = 60


class RecoverySettings(msgspec.Struct, frozen=True):
    timeout_seconds: Annotated[float, msgspec.Meta(ge=1, le=MAX_DURATION_SECONDS)] | None = None
    """After this wait, a quorum with current disks recovers without the silent nodes. That saves
    an operator's declaration, but loses commits if silent nodes and undetectably old disks exceed
    f together. Set it if no machine is ever restored from a snapshot (journal/absent-nodes.md)."""


class Settings(msgspec.Struct, frozen=True):
    round: RoundSettings = RoundSettings()
    aggregation: AggregationSettings = AggregationSettings()
    storage: StorageSettings = StorageSettings()
    limits: LimitSettings = LimitSettings()
    recovery: RecoverySettings = RecoverySettings()


def flatten_settings(settings: Settings) -> dict[str, Any]:
    """Return the values by dotted name, such as `round.period_seconds`."""
    sections = msgspec.to_builtins(settings).items()
    return {f"{name}.{key}": value for name, section in sections for key, value in section.items()}


def override_settings(settings: Settings, overrides: Mapping[str, Any]) -> Settings:
    """Apply values, or their command-line text, by dotted name; raise ApiError if invalid."""
    known_names = flatten_settings(settings).keys()
    sections = msgspec.to_builtins(settings)
    for name, value in overrides.items():
        if name not in known_names and name not in LABEL_SETTINGS:
            raise ApiError(
                ErrorCode.INVALID_SETTING,
                f"unknown setting {name!r}; expected one of {', '.join(known_names)}",
            )
        section_name, key = name.split(".")
        types = get_type_hints(type(getattr(settings, section_name)), include_extras=True)
        sections[section_name][key] = _convert_value(name, value, types[key])
    return msgspec.convert(sections, Settings)


def _convert_value(name: str, value: Any, value_type: Any) -> Any:
    try:
        return msgspec.convert(value, value_type, strict=False)
    except msgspec.ValidationError as error:
        raise ApiError(
            ErrorCode.INVALID_SETTING,
            f"invalid setting: {name} is {reprlib.repr(value)}; expected "
            f"{_describe_type(inspect.type_info(value_type))}",
        ) from error


def _describe_type(value_type: inspect.Type) -> str:
    match value_type:
        case inspect.UnionType(types=types):
            return ", or ".join(map(_describe_type, types))
        case inspect.LiteralType(values=values):
            return " or ".join(map(str, values))
        case inspect.BoolType():
            return "true or false"
        case inspect.IntType() | inspect.FloatType():
            bounds = " and ".join(
                f"{words} {bound}"
                for field, words in BOUND_WORDS.items()
                if (bound := getattr(value_type, field)) is not None
            )
            kind = "an integer" if isinstance(value_type, inspect.IntType) else "a number"
            return f"{kind} without a unit or a comma, {bounds}"
    return "null"


def check_task_settings(task: str, settings: Settings) -> None:
    """Raise INVALID_SETTING for a value that only the default task has."""
    if task != DEFAULT_TASK and settings.recovery != RecoverySettings():
        raise ApiError(
            ErrorCode.INVALID_SETTING,
            f"recovery.timeout_seconds applies to the cluster; set it in the task {DEFAULT_TASK}",
        )


def apply_new_values(settings: Settings, overrides: Mapping[str, Any]) -> Settings:
    """Like `override_settings`, for an operator's values, which must be in NEW_VALUE_RANGES."""
    for name in LABEL_SETTINGS:
        if name in overrides:
            raise ApiError(
                ErrorCode.INVALID_SETTING,
                f"invalid setting: {name} is fixed when a task is created, by its --label-type "
                "and its proxy set",
            )
    result = override_settings(settings, overrides)
    values = flatten_settings(result)
    for name, value in overrides.items():
        if type(values[name]) is int and re.fullmatch(r"\d{1,3}\.000", str(value)):
            raise ApiError(
                ErrorCode.INVALID_SETTING,
                f"invalid setting: {name} is {value!r}; expected an integer without a separator",
            )
    for name, (minimum, maximum) in NEW_VALUE_RANGES.items():
        if name in overrides and not minimum <= values[name] <= maximum:
            raise ApiError(
                ErrorCode.INVALID_SETTING, f"invalid setting: {name} must be {minimum} to {maximum}"
            )
    if "round.period_seconds" in overrides and 0 < result.round.period_seconds < MIN_PERIOD_SECONDS:
        raise ApiError(
            ErrorCode.INVALID_SETTING,
            f"invalid setting: round.period_seconds must be 0 or at least {MIN_PERIOD_SECONDS}",
        )
    limits = result.limits
    # A client waits for several seconds after a 429, and its upload must outlast that.
    if (
        limits != settings.limits
        and max(limits.requests_per_second, limits.idle_timeout_seconds) < 10
    ):
        raise ApiError(
            ErrorCode.INVALID_SETTING,
            "invalid setting: limits.requests_per_second or limits.idle_timeout_seconds must be "
            "at least 10",
        )
    return result

"""Which settings affect privacy, and which changes of them weaken it.

A setting that no table here lists is a privacy setting, and every change of it weakens privacy.
"""

from typing import Any, Literal

from petrel.protocol.settings import Settings, flatten_settings

UNRELATED_PREFIXES = ("storage.", "limits.", "round.max_backlog")

SAFE_DIRECTIONS: dict[str, Literal["higher", "lower"]] = {
    "aggregation.min_contributors": "higher",
    "aggregation.noise_sigma_logits": "higher",
    "aggregation.clip_radius_logits": "lower",
    "round.min_uploads": "higher",
    "round.window_seconds": "higher",
}
"""`aggregation.quorum_margin` has none: a higher one ties labels to the unweighted median, which
the secret weights do not mask. Nor has `round.period_seconds`: windows begin at its multiples, so
a slightly higher one can begin the next window at once."""


def get_privacy_settings(settings: Settings) -> dict[str, Any]:
    """Return the values by dotted name, as manifests and the current round carry them."""
    values = _select_privacy_settings(settings)
    if settings.round.image_fraction == 1:
        del values["round.image_fraction"]
    return values


def _select_privacy_settings(settings: Settings) -> dict[str, Any]:
    values = flatten_settings(settings).items()
    return {name: value for name, value in values if not name.startswith(UNRELATED_PREFIXES)}


def list_weakened_settings(previous: Settings, settings: Settings) -> list[str]:
    previous_values = _select_privacy_settings(previous)
    return [
        name
        for name, value in _select_privacy_settings(settings).items()
        if value != previous_values[name] and not _is_safe(name, previous_values[name], value)
    ]


def _is_safe(name: str, previous_value: Any, value: Any) -> bool:
    # None selects a value that depends on the enrolment, so it is comparable with no number.
    if previous_value is None or value is None:
        return False
    return SAFE_DIRECTIONS.get(name) == ("higher" if value > previous_value else "lower")

"""Estimates the version with which a gradual change began. An alert's limit is passed later."""

import math
from collections.abc import Sequence
from itertools import accumulate

import numpy as np
from msgspec.structs import replace

from petrel.protocol.operator.history import TeacherAlert, VersionSummary
from petrel.server.history.quality import (
    MAX_DRIFT_JUMP,
    MAX_DRIFT_ODDS_RATIO,
    MAX_SHIFT,
    ShapeChange,
)

MIN_SLOPE_RATIO = 2
MIN_RISE_SHARE = 0.02
MIN_STEP_SHARE = 0.1
"""A rise below this share of the single step that follows it is not the start of that step."""
MIN_NOISE_SAMPLE_COUNT = 10
NOISE_FACTOR = 6
"""A rise of up to this many median absolute second differences can be noise."""


def find_onset_version(alert: TeacherAlert, versions: Sequence[VersionSummary]) -> int:
    """`versions` run from the baseline to the one that raised `alert`."""
    rows = [(v, f) for v in versions for f in v.findings if f.finding == alert.finding]
    findings = [finding for _, finding in rows]
    if rows[0][0].baseline_version != versions[-1].baseline_version:
        # The figures of an accepted version refer to the baseline that it replaced.
        findings[0] = replace(findings[0], drift=0.0, odds_drift=1.0, shift_drift=0.0)
        findings[0] = replace(findings[0], jump_drift=0.0, spread_ratio=1.0, positive_ratio=1.0)
    shape = ShapeChange(findings[-1].spread_ratio or 1, findings[-1].positive_ratio or 1)
    values: list[float | None]
    if alert.kind == "falling_score":
        losses = accumulate(-(finding.auroc_change or 0) for finding in findings)
        values = [None if f.auroc is None else x for f, x in zip(findings, losses, strict=True)]
    elif (findings[-1].odds_drift or 1) >= MAX_DRIFT_ODDS_RATIO:
        values = [finding.odds_drift and math.log(finding.odds_drift) for finding in findings]
    elif (findings[-1].shift_drift or 0) >= MAX_SHIFT:
        values = [finding.shift_drift for finding in findings]
    elif (findings[-1].jump_drift or 0) >= MAX_DRIFT_JUMP:
        values = [finding.jump_drift for finding in findings]
    elif shape.has_excess_positives():
        values = [f.positive_ratio and abs(math.log(f.positive_ratio)) for f in findings]
    elif shape.has_excess_spread():
        values = [f.spread_ratio and abs(math.log(f.spread_ratio)) for f in findings]
    else:
        values = [finding.drift for finding in findings]
    series = {
        version.version: value
        for (version, _), value in zip(rows, values, strict=True)
        if value is not None and not version.is_retracted
    }
    if len(series) < 2:
        return alert.version
    return list(series)[_find_rise_start(list(series.values())) + 1]


def _find_rise_start(values: Sequence[float]) -> int:
    """Return the index of the last value before the rise with which `values` end.

    That is the point furthest below the chord. A rise that accelerates has several, so the search
    repeats on the earlier values. Healthy drift decelerates, and has none.
    """
    start, end = 0, len(values) - 1
    min_rise = MIN_RISE_SHARE * (values[-1] - min(values))
    noise_limit = 0.0
    while end > 1:
        depths = np.linspace(values[0], values[end], end + 1)[:-1] - values[:end]
        knee = int(depths.argmax())
        rise = values[end] - values[knee]
        earlier_slope = (values[knee] - values[0]) / knee if knee else math.inf
        if rise < min_rise or rise / (end - knee) < MIN_SLOPE_RATIO * earlier_slope:
            break
        start = end = knee
        min_rise = max(min_rise, MIN_STEP_SHARE * (values[knee + 1] - values[knee]))
        if not noise_limit and knee >= MIN_NOISE_SAMPLE_COUNT:
            noise_limit = NOISE_FACTOR * float(np.median(np.abs(np.diff(values[: knee + 1], 2))))
            min_rise = max(min_rise, noise_limit)
    # If one step exceeds the noise, the noise before it is no part of the rise.
    for index in range(start, len(values) - 1):
        if values[index + 1] - values[start] > noise_limit:
            return index if values[index + 1] - values[index] > noise_limit else start
    return start

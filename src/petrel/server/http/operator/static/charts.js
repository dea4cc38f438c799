// Small SVG charts that stretch to their container, so the newest value is always on screen.
// Value i fills the interval [i, i + 1] of the x axis. A null value is a gap.

import { createBlock, createElement } from "./dom.js";

const HEIGHT = 100;

function createChart(count, ...shapes) {
  const attributes = { viewBox: `0 0 ${count} ${HEIGHT}`, preserveAspectRatio: "none", "aria-hidden": true };
  return createElement("svg", attributes, shapes);
}

const createPath = (className, commands) => createElement("path", { class: className, d: commands.join("") });
const drawBar = (index, share, gap) => `M${index + gap / 2} ${HEIGHT}v${-share * HEIGHT}h${1 - gap}V${HEIGHT}z`;

// The axis spans at least `minSpan`, so that noise does not look like a trend.
export function computeRange(values, { minSpan = 0, startsAtZero = false, maxValue = Infinity }) {
  const known = values.filter((value) => value !== null);
  const [low, high] = [startsAtZero ? 0 : Math.min(...known), Math.max(...known)];
  const span = Math.max(high - low, minSpan) || 1;
  const top = Math.min(maxValue, Math.max(span, (low + high + span) / 2));
  return [top - span, top];
}

export function createLineChart(values, [low, high], { selectedIndex = values.length - 1, shadedIndices = [] } = {}) {
  const getPoint = (index) => `${index + 0.5} ${(HEIGHT * (high - values[index])) / (high - low)}`;
  const line = values.map((value, index) => {
    if (value === null) return "";
    return (values[index - 1] ?? null) === null ? `M${getPoint(index)}h0` : `L${getPoint(index)}`;
  });
  return createChart(
    values.length,
    createPath("shade", shadedIndices.map((index) => drawBar(index, 1, 0))),
    createPath("line", line),
    createPath("point", values[selectedIndex] === null ? [] : [`M${getPoint(selectedIndex)}h0`]),
  );
}

// A share of 0 is an outlined bar, so that it differs from a missing value.
export function createShareChart(shares) {
  const gap = shares.length > 48 ? 0 : 0.25;
  const drawBars = (getShare) =>
    shares.map((share, index) => (share === null || !getShare(share) ? "" : drawBar(index, getShare(share), gap)));
  return createChart(
    shares.length,
    createPath("track", drawBars(() => 1)),
    createPath("bars", drawBars((share) => share)),
    createPath("withheld", drawBars((share) => Number(share === 0))),
  );
}

export function createAxes(chart, [low, high], [first, last]) {
  return createBlock(
    "axes",
    createBlock("y-axis", createBlock("", high), createBlock("", low)),
    createBlock("plot", chart),
    createBlock("x-axis", createBlock("", first), createBlock("", last)),
  );
}

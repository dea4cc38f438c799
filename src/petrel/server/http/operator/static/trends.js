// What is getting better or worse: one chart for each figure of the versions.

import { computeRange, createAxes, createLineChart } from "./charts.js";
import { createBlock, createElement, createNote, createSpan } from "./dom.js";
import { formatDate, formatEpsilon, formatNumber, formatSeconds, formatShare } from "./format.js";

const formatScore = (score) => formatNumber(score, 3);
const SPEED_VERDICTS = ["faster", "slower"];

// `direction` is 1 if higher is better, and -1 if lower is. A difference counts once it exceeds
// both `tolerance` and `relativeTolerance` of the earlier level.
export const METRICS = {
  auroc: { label: "AUROC", format: formatScore, direction: 1, tolerance: 0.005, minSpan: 0.05, maxValue: 1 },
  average_precision: {
    label: "Average precision", format: formatScore, direction: 1, tolerance: 0.01, minSpan: 0.05, maxValue: 1,
  },
  coverage: {
    label: "Labels published", format: formatShare, direction: 1, tolerance: 0.01, minSpan: 1, startsAtZero: true,
  },
  change: { label: "Change from previous", format: formatScore, tolerance: 0.02, minSpan: 0.1, startsAtZero: true },
  upload_count: { label: "Uploads", format: formatNumber, direction: 1, relativeTolerance: 0.05, startsAtZero: true },
  round_seconds: {
    label: "Round duration", format: formatSeconds, direction: -1, tolerance: 2, relativeTolerance: 0.25,
    startsAtZero: true, verdicts: SPEED_VERDICTS,
  },
  publication_seconds: {
    label: "Publication time", format: formatSeconds, direction: -1, tolerance: 1, relativeTolerance: 0.25,
    startsAtZero: true, verdicts: SPEED_VERDICTS,
  },
  epsilon: { label: "Privacy loss ε", format: formatEpsilon, tolerance: 0.005, startsAtZero: true },
};

const dropNulls = (values) => values.filter((value) => value !== null);

const computeMean = (values) => values.reduce((sum, value) => sum + value, 0) / values.length;

// Each version's own figure. Without `finding`, it combines the findings as `petrel teacher history`
// does: the largest change, and the mean of any other figure.
export function getSeries(versions, name, finding) {
  if (versions.every((version) => name in version)) return versions.map((version) => version[name]);
  return versions.map((version) => {
    const summaries = version.findings.filter((summary) => !finding || summary.finding === finding);
    const values = dropNulls(summaries.map((summary) => summary[name]));
    if (!values.length) return null;
    return name === "change" ? Math.max(...values) : computeMean(values);
  });
}

// The newest value is the measured one. Where the versions have a change on the cells that both
// published, earlier values follow from that, so withholding difficult cells is no improvement.
function getFindingSeries(versions, name, finding) {
  const values = versions.map(() => null);
  let later = null;
  let offset = 0;
  for (let index = versions.length - 1; index >= 0; index--) {
    const summary = versions[index].findings.find((each) => each.finding === finding);
    if ((summary?.[name] ?? null) === null) continue;
    const change = later?.[`${name}_change`] ?? null;
    if (change !== null) offset += later[name] - change - summary[name];
    values[index] = summary[name] + offset;
    later = summary;
  }
  return values;
}

// The values that "better" and "worse" compare. Every version's mean score is over the same findings,
// because withholding a difficult one would otherwise look like an improvement.
function getComparableSeries(versions, name, finding) {
  if (!["auroc", "average_precision"].includes(name)) return getSeries(versions, name, finding);
  if (finding) return getFindingSeries(versions, name, finding);
  const listSummaries = (version) => version.findings.filter((summary) => summary[name] !== null);
  const newest = versions.map(listSummaries).findLast((summaries) => summaries.length) ?? [];
  const series = newest.map((summary) => getFindingSeries(versions, name, summary.finding));
  return versions.map((_, index) => {
    const values = dropNulls(series.map((each) => each[index]));
    if (!series.length || values.length < series.length) return null;
    return computeMean(values);
  });
}

// The index of the median in each quarter of the values before `index`, oldest first.
function listQuarterMedianIndices(values, index) {
  const known = [...values.keys()].filter((each) => each < index && values[each] !== null);
  const quarters = Map.groupBy(known, (_, position) => Math.floor((4 * position) / known.length));
  return [...quarters.values()].map((quarter) => quarter.sort((a, b) => values[a] - values[b])[quarter.length >> 1]);
}

// Compares a version with the first quarter of the earlier ones, or with their best quarter if it is
// worse than that. A loss after a gain would otherwise read as an improvement.
export function renderTrend(versions, name, finding, index = versions.length - 1) {
  const { format, direction = 0, tolerance = 0, relativeTolerance = 0, verdicts = ["better", "worse"] } = METRICS[name];
  const values = getComparableSeries(versions, name, finding);
  const medianIndices = listQuarterMedianIndices(values, index);
  if (!medianIndices.length || values[index] === null) return createSpan("trend muted");
  const computeSign = (series, earlierIndex) => {
    const difference = series[index] - series[earlierIndex];
    return Math.abs(difference) > Math.max(tolerance, relativeTolerance * series[earlierIndex]) ? Math.sign(difference) : 0;
  };
  const bestIndex = medianIndices.reduce((best, each) => (direction * (values[each] - values[best]) > 0 ? each : best));
  const isWorse = direction * computeSign(values, bestIndex) < 0;
  const referenceIndex = isWorse ? bestIndex : medianIndices[0];
  const sign = computeSign(values, referenceIndex);
  const scope = sign === computeSign(getSeries(versions, name, finding), referenceIndex) ? "" : " on shared cells";
  if (!sign) return createSpan("trend muted", `Steady${scope}`);
  const amount = `${sign > 0 ? "▲" : "▼"} ${format(Math.abs(values[index] - values[referenceIndex]))}`;
  const reference = `v${versions[referenceIndex].version}${scope}`;
  if (isWorse) return createSpan("trend warning", `${amount} ${verdicts[1]} than ${reference}`);
  if (!direction || scope) return createSpan("trend muted", `${amount} since ${reference}`);
  return createSpan("trend good", `${amount} ${verdicts[0]} than ${reference}`);
}

function renderChart(name, versions, finding, selectedIndex) {
  const metric = METRICS[name];
  const values = getSeries(versions, name, finding);
  if (!dropNulls(values).length) return null;
  const range = computeRange(values, metric);
  const shadedIndices = [...versions.keys()].filter((index) => versions[index].is_retracted);
  const value = values[selectedIndex];
  return createElement(
    "figure",
    { "data-key": name },
    createElement(
      "figcaption",
      {},
      createBlock("muted", metric.label),
      createSpan("value", value === null ? "–" : metric.format(value)),
      renderTrend(versions, name, finding, selectedIndex),
    ),
    createAxes(
      createLineChart(values, range, { selectedIndex, shadedIndices }),
      range.map((limit) => (limit ? metric.format(limit) : "0")),
      [`v${versions[0].version}`, `v${versions.at(-1).version}`],
    ),
  );
}

export function describeVersion({ version, published_at: publishedAt, is_retracted: isRetracted }) {
  return `Version ${version}, ${formatDate(publishedAt)}${isRetracted ? ", retracted" : ""}`;
}

export function renderTrends(versions, finding, selectedIndex, task) {
  if (!versions.length) return createNote("The charts start with the first version.");
  const hasScores = dropNulls(getSeries(versions, "auroc")).length > 0;
  const command = `petrel${task === "default" ? "" : ` --task ${task}`} reference-labels set`;
  return [
    createBlock("charts", Object.keys(METRICS).map((name) => renderChart(name, versions, finding, selectedIndex))),
    createNote(
      "Each figure is compared with the median of the first quarter of the versions shown, or of the best quarter if it is worse than that. ",
      versions.some((version) => version.is_retracted) && "Shaded versions are retracted. ",
      hasScores
        ? "AUROC and average precision are measured on the reference labels that each version published; their comparison ignores cells that were withheld or added."
        : ["To measure accuracy, add labels with ", createElement("code", {}, command), "."],
    ),
  ];
}

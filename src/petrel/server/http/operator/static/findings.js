// The table of findings: what is published, and how it has changed.

import { computeRange, createLineChart, createShareChart } from "./charts.js";
import { createBlock, createSpan, createState, createTable } from "./dom.js";
import { formatNumber, formatShare } from "./format.js";
import { METRICS, getSeries, renderTrend } from "./trends.js";

function renderPublication(report, teacher) {
  if ((report?.coverage ?? null) === null) return createState("neutral", "Not yet published");
  if (report.coverage === 1) return createState("good", "Published");
  const provisional = teacher.provisional_coverage?.[teacher.findings.indexOf(report.finding)];
  return [
    report.coverage
      ? createState("notice", `${formatShare(report.coverage)} published`)
      : createState("warning", "Withheld"),
    provisional > 0 && createBlock("muted", `${formatShare(provisional)} provisional`),
  ];
}

function renderScore(versions, finding) {
  const values = getSeries(versions, "auroc", finding);
  if (values.every((value) => value === null)) return null;
  return createBlock(
    "score",
    createBlock("sparkline", createLineChart(values, computeRange(values, METRICS.auroc))),
    createSpan("", values.at(-1) === null ? "–" : METRICS.auroc.format(values.at(-1))),
    renderTrend(versions, "auroc", finding),
  );
}

function renderRoster({ roster_size: rosterSize, quorum }) {
  const text = `${formatNumber(rosterSize)} (needs ${formatNumber(quorum)})`;
  return rosterSize < quorum ? createState("warning", text) : text;
}

// The rosters are the current ones, so a remedy shows before the next version.
export function renderFindings({ status, nextFindings, versions }) {
  const hasScores = getSeries(versions, "auroc").some((value) => value !== null);
  const rows = nextFindings.map((next) => {
    const { finding } = next;
    const report = status.findings.find((candidate) => candidate.finding === finding);
    const shares = getSeries(versions, "coverage", finding);
    const cells = [
      finding,
      renderPublication(report, status.latest_teacher),
      shares.length ? createBlock("shares", createShareChart(shares)) : null,
      // The quorum depends on who uploaded, so an unchanged roster shows the one that the problems name.
      renderRoster(report?.roster_size === next.roster_size && !next.gap_reason ? report : next),
    ];
    return [finding, hasScores ? [...cells, renderScore(versions, finding)] : cells];
  });
  const range = versions.length ? `, v${versions[0].version} to v${versions.at(-1).version}` : "";
  const headers = ["Finding", "Latest version", `Published${range}`, "Approved sites", "AUROC"];
  return createTable(hasScores ? headers : headers.slice(0, -1), rows);
}

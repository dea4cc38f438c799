// Every site ever enrolled: its state, its upload in the newest round, and whether its votes count.

import { createBlock, createElement, createNote, createSpan, createState, createTable } from "./dom.js";
import { formatCount, formatNumber } from "./format.js";

const SHOWN_ROUND_COUNT = 24;
// A tone, a label and an explanation for each category that is worth a remark.
const CATEGORIES = {
  constant: ["warning", "Ignored", "Its scores do not vary"],
  uncorrelated: ["warning", "Ignored", "Its scores do not follow the consensus"],
  weak: ["warning", "Failed screening", "Its scores barely follow the consensus"],
  disputed: ["notice", "Not counted", "The finding's few voters contradict each other"],
  correlated_group: ["notice", "Shares its weight", "Similar to other sites, as with a shared model; not a fault"],
  suspended: ["neutral", "Not counted", "It was suspended"],
};
const OUTCOMES = { c: "counted", d: "shared weight", p: "partly ignored", i: "ignored", m: "missed" };

export const SITE_FILTERS = {
  all: ["All sites", () => true],
  attention: ["Ignored or suspended", (row) => row.needsAttention],
  grouped: ["Sharing their weight", (row) => row.categories.includes("correlated_group")],
  missing: ["Missing in this round", (row) => row.isMissing],
};

// Ignores case and accents, so that "hopital" finds "Hôpital".
const normalizeName = (name) => name.normalize("NFKD").replace(/\p{M}/gu, "").toLowerCase();

// Sites that need attention come first, and those that have left last.
export function joinSites({ status, sites, categories, siteHistories }) {
  const missingNames = new Set(status.round.missing_sites);
  const categoryRows = new Map(Object.entries(categories.sites));
  const histories = new Map(siteHistories.sites.map((history) => [history.name, history]));
  const rows = sites.map((site) => {
    const isEnrolled = ["active", "suspended"].includes(site.state);
    const row = (isEnrolled && categoryRows.get(site.name)) || [];
    const needsAttention = site.state === "suspended" || row.some((name) => CATEGORIES[name]?.[0] === "warning");
    const isMissing = missingNames.has(site.name);
    return { site, isEnrolled, needsAttention, isMissing, categories: row, history: histories.get(site.name) };
  });
  return rows.sort((a, b) => b.needsAttention - a.needsAttention || b.isEnrolled - a.isEnrolled);
}

function renderState({ state, first_round: firstRound, last_round: lastRound }) {
  if (state === "suspended") return createState("warning", "Suspended");
  if (state === "scheduled") return `Joins in round ${firstRound}`;
  if (state === "departed") return `Left after round ${lastRound}`;
  return state === "revoked" ? "Revoked" : "Active";
}

function renderUpload({ site, isEnrolled, isMissing }, round) {
  if (!isEnrolled || site.first_round > round.round) return null;
  return isMissing ? createState("neutral", "Missing") : createState("good", "Uploaded");
}

const createOutcome = (outcome) => createElement("i", { "data-outcome": outcome, title: OUTCOMES[outcome] });

function renderParticipation(history) {
  if (!history) return null;
  const outcomes = [...history.recent_outcomes.slice(-SHOWN_ROUND_COUNT)];
  return [
    createElement("div", { class: "outcomes", "aria-hidden": true }, outcomes.map(createOutcome)),
    createBlock("muted", `Uploaded in ${formatNumber(history.upload_count)} of ${formatCount(history.round_count, "round")}`),
  ];
}

function renderRemark(category, { categories, history }, findings) {
  const [tone, label, explanation] = CATEGORIES[category];
  const members = findings.filter((_, index) => categories[index] === category);
  const spans = history?.spans.filter((span) => span.category === category) ?? [];
  const since = spans.length ? ` since round ${Math.min(...spans.map((span) => span.since_round))}` : "";
  const scope = members.length === findings.length ? "All findings" : members.join(", ");
  return createBlock("remark", createState(tone, label + since), createBlock("muted", `${scope}. ${explanation}.`));
}

function renderVotes(row, findings) {
  const remarks = Object.keys(CATEGORIES).filter((category) => row.categories.includes(category));
  if (remarks.length) return remarks.map((category) => renderRemark(category, row, findings));
  if (row.categories.includes("eligible")) return "Counted";
  if (row.categories.includes("no_upload")) return "No upload";
  return row.categories.length ? "No votes" : null;
}

export function renderSites(rows, { status, categories }, { query, filter, limit }) {
  const needle = normalizeName(query.trim());
  // A search covers every site, whatever the filter.
  const matches = rows.filter(needle ? (row) => normalizeName(row.site.name).includes(needle) : SITE_FILTERS[filter][1]);
  if (!matches.length) return createNote(needle ? "No site's name contains that." : "There is no such site.");
  const votesHeader = categories.round ? `Votes in round ${categories.round}` : "Votes";
  const tableRows = matches.slice(0, limit).map((row) => [
    row.site.name,
    [
      row.site.name,
      renderState(row.site),
      renderUpload(row, status.round),
      renderParticipation(row.history),
      renderVotes(row, categories.findings),
    ],
  ]);
  const legend = Object.entries(OUTCOMES).map(([outcome, label]) => createSpan("outcomes", createOutcome(outcome), label));
  return [
    createTable(["Site", "State", `Round ${status.round.round}`, "Recent rounds", votesHeader], tableRows),
    createBlock(
      "table-footer",
      createSpan("muted", `${formatNumber(tableRows.length)} of ${formatCount(matches.length, "site")}`),
      matches.length > limit && createElement("button", { type: "button", id: "more-sites" }, "Show more"),
      createBlock("legend muted", legend),
    ),
  ];
}

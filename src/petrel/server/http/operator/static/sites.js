// Every site ever enrolled: its state, its upload in the newest round, and whether its votes count.

import { createBlock, createElement, createNote, createSpan, createState, createTable } from "./dom.js";
import { formatCount, formatNumber } from "./format.js";
import { findClosedTask } from "./round.js";

const SHOWN_ROUND_COUNT = 24;
// A tone, a label and an explanation for each category that is worth a remark.
const CATEGORIES = {
  constant: ["warning", "Ignored", "Its scores do not vary"],
  uncorrelated: ["warning", "Ignored", "Its scores do not follow the consensus"],
  sparse: ["warning", "Ignored", "It scores too few of the images"],
  weak: ["warning", "Failed screening", "Its scores barely follow the consensus"],
  disputed: ["notice", "Not counted", "The finding's voters contradict each other"],
  correlated_group: ["notice", "Shares its weight", "Similar to other sites, as with a shared model; not a fault"],
  suspended: ["neutral", "Not counted", "It was suspended"],
};
const OUTCOMES = { c: "counted", d: "shared weight", p: "partly ignored", i: "ignored", m: "missed" };

export const SITE_FILTERS = {
  all: ["All sites", () => true],
  attention: ["Ignored or suspended", (row) => row.needsAttention],
  grouped: ["Sharing their weight", (row) => row.remarks.some(({ category }) => category === "correlated_group")],
  missing: ["No upload in this round", (row) => row.isMissing],
};

// Unicode does not decompose these letters.
const PLAIN_LETTERS = { ł: "l", ø: "o", đ: "d", ð: "d", ħ: "h", ı: "i", ß: "ss", æ: "ae", œ: "oe", þ: "th" };

// Ignores case and accents, so that "lodz" finds "Łódź".
const normalizeName = (name) =>
  name.normalize("NFKD").toLowerCase().replace(/\p{M}/gu, "").replace(/./gu, (letter) => PLAIN_LETTERS[letter] ?? letter);

// Groups the findings by category and first round, as `petrel site history` does. The history outlasts
// a missed round, and the latest categories cover the seconds before it has recorded their round.
function listRemarks(categories, findings, history) {
  const spans = history?.spans ?? [];
  const hasVoted = categories.length > 0 && !categories.includes("no_upload");
  const findSpan = (finding, category) => spans.find((span) => span.finding === finding && span.category === category);
  const entries = hasVoted
    ? categories.map((category, index) => findSpan(findings[index], category) ?? { finding: findings[index], category })
    : spans;
  const remarkable = entries.filter(({ category }) => category in CATEGORIES);
  return [...Map.groupBy(remarkable, (entry) => `${entry.category} ${entry.since_round}`).values()].map((group) => ({
    category: group[0].category,
    sinceRound: group[0].since_round,
    members: group.map((entry) => entry.finding),
  }));
}

// Sites that need attention come first, and those that have left last.
export function joinSites({ status, sites, categories, siteHistories }) {
  const missingNames = new Set(findClosedTask(status) ? [] : status.round.missing_sites);
  const categoryRows = new Map(Object.entries(categories.sites));
  const histories = new Map(siteHistories.sites.map((history) => [history.name, history]));
  const rows = sites.map((site) => {
    const isEnrolled = ["active", "suspended"].includes(site.state);
    const row = (isEnrolled && categoryRows.get(site.name)) || [];
    const history = histories.get(site.name);
    const remarks = isEnrolled ? listRemarks(row, categories.findings, history) : [];
    const needsAttention = site.state === "suspended" || remarks.some(({ category }) => CATEGORIES[category][0] === "warning");
    const isMissing = missingNames.has(site.name);
    return { site, isEnrolled, needsAttention, isMissing, categories: row, remarks, history };
  });
  return rows.sort((a, b) => b.needsAttention - a.needsAttention || b.isEnrolled - a.isEnrolled);
}

function renderState({ state, first_round: firstRound, last_round: lastRound }) {
  if (state === "suspended") return createState("warning", "Suspended");
  if (state === "download-only") return "Download only";
  if (state === "scheduled") return `Joins in round ${firstRound}`;
  if (state === "departed") return `Left after round ${lastRound}`;
  return state === "revoked" ? "Revoked" : "Active";
}

function renderUpload({ site, isEnrolled, isMissing }, status) {
  const { round, next_round_opens_at: opensAt } = status;
  if (!isEnrolled || findClosedTask(status) || site.first_round > round.round) return null;
  return isMissing ? createState("neutral", opensAt ? "Not yet" : "Missing") : createState("good", "Uploaded");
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

function renderRemark({ category, sinceRound, members }, findings = []) {
  const [tone, label, explanation] = CATEGORIES[category];
  const since = sinceRound ? ` since round ${sinceRound}` : "";
  const scope = members.length === findings.length ? "All findings" : members.join(", ");
  return createBlock("remark", createState(tone, label + since), createBlock("muted", `${scope}. ${explanation}.`));
}

function renderVotes(row, findings) {
  if (row.remarks.length) return row.remarks.map((remark) => renderRemark(remark, findings));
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
      renderUpload(row, status),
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

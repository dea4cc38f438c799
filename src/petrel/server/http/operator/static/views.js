// Operator API documents to DOM nodes. Names are always text nodes, never markup.

const DAY_MS = 86_400_000;
const CERTIFICATE_WARNING_DAYS = 30;
const NODE_STATES = {
  ready: ["Ready", "good"],
  not_ready: ["Not ready", "warning"],
  unreachable: ["Unreachable", "bad"],
};
const EXPECTED_CATEGORIES = ["eligible", "not_approved", "abstained", "no_upload"];

function createElement(tag, { style = {}, ...attributes } = {}, ...children) {
  const element = document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  for (const [name, value] of Object.entries(style)) element.style.setProperty(name, value);
  element.append(...children);
  return element;
}

const createText = (className, text) => createElement("span", { class: className }, text);
const createNote = (text) => createElement("p", { class: "muted" }, text);

function createTable(headers, rows) {
  const createRow = (tag, cells) =>
    createElement("tr", {}, ...cells.map((cell) => createElement(tag, {}, cell ?? "–")));
  return createElement(
    "table",
    {},
    createElement("thead", {}, createRow("th", headers)),
    createElement("tbody", {}, ...rows.map((cells) => createRow("td", cells))),
  );
}

export const formatTime = (time) => `${new Date(time).toISOString().slice(11, 19)} UTC`;
const formatCount = (count, noun) => `${count} ${noun}${count === 1 ? "" : "s"}`;
const formatCategory = (category) => category.replaceAll("_", " ");
const formatEpsilon = (epsilon) => epsilon.toLocaleString("en", { minimumFractionDigits: 2, maximumFractionDigits: 2 });
// Rounds down, so that 100% means every cell.
const formatShare = (share) => `${Math.floor(share * 1000 + 1e-6) / 10}%`;

function formatOffset(time, now) {
  const seconds = (new Date(time) - new Date(now)) / 1000;
  const units = [["day", 86400], ["hour", 3600], ["minute", 60]];
  const [unit, size] = units.find(([, size]) => Math.abs(seconds) >= 2 * size) ?? ["second", 1];
  return new Intl.RelativeTimeFormat("en").format(Math.round(seconds / size), unit);
}

function describeSchedule({ round, next_round_opens_at: opensAt, server_time: now }) {
  if (opensAt) return createText("muted", `Its window opens ${formatOffset(opensAt, now)}`);
  const isLate = new Date(round.deadline) < new Date(now);
  return createText(isLate ? "warning" : "muted", `Deadline ${formatOffset(round.deadline, now)}`);
}

function describeRedundancy({ nodes, fault_tolerance: faultTolerance }) {
  const margin = faultTolerance - nodes.filter((node) => node.state !== "ready").length;
  if (margin > 0) return createText("muted", `Tolerates the loss of ${formatCount(margin, "node")}`);
  return createText("warning", "No further node may fail");
}

export function renderSummary(status, privacy) {
  const { round, nodes, latest_teacher: teacher } = status;
  const readyCount = nodes.filter((node) => node.state === "ready").length;
  const published = teacher && `Published ${formatOffset(teacher.published_at, status.server_time)}`;
  const tiles = [
    ["Round", `${round.round} is ${round.state}`, describeSchedule(status)],
    [
      "Teacher",
      teacher ? `Version ${teacher.version}` : "None yet",
      createText("muted", published ?? "No round is published"),
    ],
    ["Nodes", `${readyCount} of ${nodes.length} ready`, describeRedundancy(status)],
    [
      "Privacy loss",
      privacy ? `ε = ${formatEpsilon(privacy.tiers[0].cumulative_epsilon)}` : "None yet",
      createText("muted", "Per value, worst case, all versions"),
    ],
  ];
  return tiles.map(([label, figure, note]) =>
    createElement(
      "div",
      { class: "card" },
      createText("muted", label),
      createElement("div", { class: "figure" }, figure),
      note,
    ),
  );
}

export function renderRound({ round, unpublished_rounds: unpublishedRounds }) {
  if (!round.enrolled_count) return [createNote("No site is enrolled in this round.")];
  const getOffset = (count) => `${Math.min(100, (100 * count) / round.enrolled_count)}%`;
  const missing = round.missing_sites;
  const children = [
    createElement(
      "div",
      { class: "progress" },
      createElement("div", { class: "filled", style: { width: getOffset(round.upload_count) } }),
      createElement("div", { class: "marker", style: { left: getOffset(round.min_uploads) } }),
    ),
    createElement("strong", {}, `${round.upload_count} of ${round.enrolled_count} sites`),
    createText("muted", ` have a receipt. The round needs ${round.min_uploads} to close.`),
    createNote(missing.length ? `Missing: ${formatCount(missing.length, "site")}` : "No site is missing."),
    createElement("ul", { class: "names" }, ...missing.map((name) => createElement("li", {}, name))),
  ];
  if (unpublishedRounds.length) {
    const text = `Awaiting publication: round ${unpublishedRounds.join(", ")}`;
    children.push(createElement("p", { class: "warning" }, text));
  }
  return children;
}

export function renderNodes({ nodes, server_time: now }) {
  const rows = nodes.map((node) => {
    const [label, className] = NODE_STATES[node.state];
    const state = createElement("div", {}, createText(`state ${className}`, label));
    if (node.state === "not_ready") state.append(createElement("div", { class: "muted wrapped" }, node.detail));
    const cells = [String(node.index), new URL(node.endpoint).host, state];
    if (node.state === "unreachable") return [...cells, null, null, null, null];
    const remainingDays = Math.floor((new Date(node.certificate_expires_at) - new Date(now)) / DAY_MS);
    return [
      ...cells,
      node.latest_version || null,
      node.pending_repair_count ? createText("warning", `${node.pending_repair_count} pending`) : "None",
      `${(node.disk_free_bytes / 1e9).toFixed(0)} GB`,
      createText(remainingDays < CERTIFICATE_WARNING_DAYS ? "warning" : "", formatCount(remainingDays, "day")),
    ];
  });
  const headers = ["Node", "Endpoint", "State", "Version", "Repairs", "Disk free", "Certificate"];
  return [createTable(headers, rows)];
}

function renderHistory(manifests, findingIndex) {
  const bars = manifests.map(({ version, coverage }) => {
    const share = formatShare(coverage[findingIndex]);
    return createElement("span", { title: `Version ${version}: ${share}`, style: { "--share": share } });
  });
  return createElement("div", { class: "history" }, ...bars);
}

function renderShares(categoryRows, categoryNames, findingIndex) {
  const segments = categoryNames.map((category) => {
    const count = categoryRows.filter((row) => row[findingIndex] === category).length;
    const title = `${formatCategory(category)}: ${formatCount(count, "site")}`;
    return createElement("span", { title, "data-category": category, style: { flex: count } });
  });
  return createElement("div", { class: "shares" }, ...segments);
}

export function renderFindings({ findings }, { manifests, categories }) {
  const categoryRows = Object.values(categories.sites);
  const categoryNames = [...new Set(["eligible", ...categoryRows.flat().sort()])].filter(
    (category) => category !== "not_approved",
  );
  const rows = findings.map((finding, index) => [
    finding.finding,
    renderHistory(manifests, index),
    finding.coverage === null ? null : formatShare(finding.coverage),
    finding.roster_size,
    finding.quorum,
    renderShares(categoryRows, categoryNames, index),
    createText("warning wrapped", finding.gap_detail ?? ""),
  ]);
  const range = manifests.length ? `, versions ${manifests[0].version} to ${manifests.at(-1).version}` : "";
  const headers = ["Finding", `Coverage${range}`, "Latest", "Roster", "Quorum", "Site status", "Gap"];
  const legend = categoryNames.map((category) => {
    const swatch = createElement("span", { class: "swatch", "data-category": category });
    return createElement("span", {}, swatch, formatCategory(category));
  });
  return [createTable(headers, rows), createElement("p", { class: "legend muted" }, ...legend)];
}

// Without a filter, only the categories that screening or the audit assigned are listed.
export function renderSites({ round, findings, sites }, filter) {
  if (round === null) return [createNote("No version is published yet.")];
  const needle = filter.trim().toLowerCase();
  // A correlated group is common and benign, so its rows come last.
  const rows = [];
  const groupRows = [];
  for (const [name, categories] of Object.entries(sites)) {
    if (!name.toLowerCase().includes(needle)) continue;
    for (const category of new Set(categories)) {
      if (!needle && EXPECTED_CATEGORIES.includes(category)) continue;
      const members = findings.filter((_, index) => categories[index] === category);
      const swatch = createElement("span", { class: "swatch", "data-category": category });
      (category === "correlated_group" ? groupRows : rows).push([
        name,
        createElement("span", {}, swatch, formatCategory(category)),
        createText("wrapped", members.length === findings.length ? "All" : members.join(", ")),
      ]);
    }
  }
  rows.push(...groupRows);
  if (rows.length) return [createTable(["Site", `Category in round ${round}`, "Findings"], rows)];
  return [createNote(needle ? "No site has that name." : `No site failed a check in round ${round}.`)];
}

export function renderPrivacy(privacy) {
  if (!privacy) return [createNote("No version is published yet.")];
  const rows = privacy.tiers.map((tier, index) => [
    index ? `${tier.min_kept_votes}+ counted votes` : "Every label",
    formatEpsilon(tier.update_epsilon),
    formatEpsilon(tier.first_release_epsilon),
    formatEpsilon(tier.cumulative_epsilon),
  ]);
  const headers = [`ε at δ = ${privacy.delta.toExponential()}`, "One update", "First release", "All versions"];
  return [
    createTable(headers, rows),
    createNote(
      "The noise protects one site's score for one image and finding, and the protection weakens " +
        "with each version. It does not cover a whole upload, a site's model or a patient.",
    ),
  ];
}

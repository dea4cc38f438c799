// The four headline figures, and the privacy table.

import { createBlock, createNote, createState, createTable } from "./dom.js";
import { formatCount, formatEpsilon, formatOffset } from "./format.js";
import { describeRound, findClosedTask } from "./round.js";

function describeRegions(regions, nodes) {
  if (regions.length < 2) return "";
  const unreachable = new Set(nodes.filter((node) => node.state === "unreachable").map((node) => node.index));
  const lostRegions = regions.filter((region) => region.nodes.every((index) => unreachable.has(index)));
  const losses = lostRegions.map((region) => `; region ${region.name} is down`).join("");
  const names = regions.filter((region) => !region.survives_loss).map((region) => region.name);
  return names.length ? `${losses}; needs ${names.join(", ")}` : `, or of any region${losses}`;
}

function describeNodes({ nodes, regions, fault_tolerance: faultTolerance }, outage) {
  if (outage) return ["Unknown", "critical", "No current status"];
  const readyCount = nodes.filter((node) => node.state === "ready").length;
  const margin = faultTolerance - nodes.filter((node) => node.state !== "ready" && !node.is_joining).length;
  const note = margin > 0 ? `Tolerates the loss of ${formatCount(margin, "node")}` : "No node may fail";
  return [`${readyCount} of ${nodes.length} ready`, readyCount < nodes.length && "warning", note + describeRegions(regions, nodes)];
}

function describeTeacher({ latest_teacher: teacher, server_time: now }) {
  if (!teacher) return ["None yet", null, "No round is published"];
  return [`Version ${teacher.version}`, null, `Published ${formatOffset(teacher.published_at, now)}`];
}

export function renderSummary({ status, privacy }, outage) {
  const epsilon = privacy ? `ε = ${formatEpsilon(privacy.tiers[0].cumulative_epsilon)}` : "None yet";
  const { round, upload_count: uploadCount, enrolled_count: siteCount } = status.round;
  const tiles = [
    [findClosedTask(status) ? "Rounds" : `Round ${round}: ${uploadCount} of ${siteCount} uploads`, ...describeRound(status)],
    ["Teacher", ...describeTeacher(status)],
    ["Nodes", ...describeNodes(status, outage)],
    ["Privacy loss", epsilon, null, "Per value, worst case"],
  ];
  return tiles.map(([label, figure, tone, note]) =>
    createBlock(
      "card",
      createBlock("muted", label),
      createBlock("figure", tone ? createState(tone, figure) : figure),
      createBlock("muted", note),
    ),
  );
}

export function renderPrivacy(privacy) {
  if (!privacy) return createNote("No version is published yet.");
  const rows = privacy.tiers.map((tier, index) => {
    const epsilons = [tier.update_epsilon, tier.first_release_epsilon, tier.cumulative_epsilon];
    const label = index ? `${tier.min_kept_votes}+ counted votes` : "Every label";
    return [index, [label, ...epsilons.map(formatEpsilon)]];
  });
  return [
    createTable([`ε at δ = ${privacy.delta.toExponential()}`, "One update", "First release", "All versions"], rows),
    createNote(
      "The noise protects one site's score for one image and finding, and the protection weakens " +
        "with each version. It does not cover a whole upload, a site's model or a patient.",
    ),
  ];
}

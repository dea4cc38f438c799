// The table of nodes.

import { createBlock, createState, createTable } from "./dom.js";
import { formatCount, formatNumber, getSecondsBetween } from "./format.js";

const NODE_STATES = {
  ready: ["good", "Ready"],
  not_ready: ["warning", "Not ready"],
  unreachable: ["critical", "Unreachable"],
};

function describeState(node, outage) {
  if (!outage) return node.is_diverged ? ["critical", "Diverged"] : NODE_STATES[node.state];
  const { reachability } = outage;
  const isUnreachable = reachability
    ? reachability.unreachable_nodes.includes(node.index)
    : new URL(node.endpoint).origin === location.origin;
  if (isUnreachable) return NODE_STATES.unreachable;
  return ["neutral", reachability ? "Running" : "Unknown"];
}

function formatFigures(node, now) {
  if (node.state === "unreachable") return [null, null, null, null];
  return [
    node.latest_version || null,
    node.pending_repair_count ? `${formatNumber(node.pending_repair_count)} pending` : "None",
    node.disk_total_bytes && `${formatNumber(node.disk_free_bytes / 1e9)} GB, ${formatNumber((100 * node.disk_free_bytes) / node.disk_total_bytes)}%`,
    formatCount(Math.floor(getSecondsBetween(now, node.certificate_expires_at) / 86400), "day"),
  ];
}

function formatLocation(node, regions) {
  const region = regions.find((each) => each.nodes.includes(node.index));
  return region ? `Node ${node.index} in ${region.name}` : `Node ${node.index}`;
}

export function renderNodes({ nodes, regions, server_time: now }, outage) {
  const rows = nodes.map((node) => [
    node.index,
    [
      [createBlock("", formatLocation(node, regions)), createBlock("muted", new URL(node.endpoint).host)],
      createState(...describeState(node, outage)),
      ...formatFigures(node, now),
    ],
  ]);
  return createTable(["Node", "State", "Version", "Repairs", "Disk free", "Certificate"], rows);
}

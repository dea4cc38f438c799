// What is wrong now, and what to do about it. The server words all but failed requests.

import { createBlock, createElement, createNote, createSpan, createState } from "./dom.js";
import { formatCount, formatList, formatOffset, formatTime } from "./format.js";

const SEVERITY_LABELS = { critical: "Critical", warning: "Warning", notice: "Notice" };
const EXPANDED_PROBLEM_COUNT = 3;
// `start` would do nothing to a node that hangs.
const START_COMMAND = "systemctl restart petrel";
const LOG_COMMAND = "journalctl --unit petrel --output cat";
const RETRY_REMEDY = "The page keeps trying. If it lasts, read the node's log.";

const formatNodes = (indices) => `node${indices.length > 1 ? "s" : ""} ${formatList(indices)}`;

function renderRemedy(remedy) {
  const parts = remedy.split(/`([^`]+)`/);
  return createElement("p", {}, parts.map((part, index) => (index % 2 ? createElement("code", {}, part) : part)));
}

function renderCommand(command) {
  const attributes = { type: "button", "data-copy": command, "aria-label": `Copy ${command}` };
  return createBlock("command", createElement("code", {}, command), createElement("button", attributes, "Copy"));
}

function renderProblem({ key, severity, title, details, remedy, commands, links = [] }, index) {
  const isExpanded = severity !== "notice" && index < EXPANDED_PROBLEM_COUNT;
  const anchors = links.map((url) => createElement("a", { href: `${url}/dashboard${location.search}` }, new URL(url).host));
  return createElement(
    "details",
    { class: "problem", "data-key": key, open: isExpanded && "" },
    createElement("summary", {}, createState(severity, SEVERITY_LABELS[severity]), createSpan("title", title)),
    createBlock(
      "problem-body",
      createBlock("problem-details", details.map((detail) => createElement("p", {}, detail))),
      createBlock(
        "remedy",
        renderRemedy(remedy),
        commands.map(renderCommand),
        anchors.length > 0 && createElement("p", { class: "links" }, "Other nodes:", anchors),
      ),
    ),
  );
}

function renderVerdict(tone, headline, note) {
  return createBlock(`verdict ${tone}`, createElement("h2", { role: "status" }, createState(tone, headline)), createNote(note));
}

function listProblems({ status, errors }) {
  if (!errors.length) return status.problems;
  const incompletePage = {
    key: "incomplete_page",
    severity: "warning",
    title: "Some figures below are old or missing",
    details: errors,
    remedy: RETRY_REMEDY,
    commands: [LOG_COMMAND],
  };
  return [incompletePage, ...status.problems].sort((a, b) => (b.severity === "critical") - (a.severity === "critical"));
}

export function getHeadline(documents) {
  const count = listProblems(documents).filter((problem) => problem.severity !== "notice").length;
  return count ? `${formatCount(count, "problem")} ${count === 1 ? "needs" : "need"} action` : "Nothing needs action";
}

export function renderProblems(documents) {
  const problems = listProblems(documents);
  const tone = problems.find((problem) => problem.severity !== "notice")?.severity ?? "good";
  const noticeCount = problems.filter((problem) => problem.severity === "notice").length;
  const note = noticeCount > 0 && formatCount(noticeCount, "notice");
  return [renderVerdict(tone, getHeadline(documents), note), problems.map(renderProblem)];
}

// Without `reachability`, the node that serves the page did not answer.
function describeOutage({ reachability, message }, ownNode) {
  if (!reachability) {
    const name = ownNode ? `node ${ownNode.index}` : "this node";
    return {
      headline: "Down",
      title: `No answer from ${name}, which serves this page`,
      details: ["It has stopped, or this device cannot reach it. The other nodes may still serve the sites."],
      remedy: `Start ${name}, or open the dashboard of another one.`,
      commands: [START_COMMAND],
    };
  }
  const { node, node_count: nodeCount, unreachable_nodes: unreachable, unready_reason: reason } = reachability;
  if (reason && unreachable.length) {
    return {
      headline: "Down",
      title: `Node ${node} reaches ${nodeCount - unreachable.length} of ${nodeCount} nodes`,
      details: [reason],
      remedy: `Start ${formatNodes(unreachable)}. If nothing has stopped, check the network of node ${node}.`,
      commands: [START_COMMAND],
    };
  }
  return {
    headline: reason ? "Down" : "No status",
    title: `Node ${node} cannot report the status`,
    details: [reason ?? message],
    remedy: RETRY_REMEDY,
    commands: [LOG_COMMAND],
  };
}

export function renderUnknownTask(message) {
  const link = createElement("a", { href: "/dashboard" }, "Open the default task");
  return renderVerdict("warning", "Unknown task", [`${message}. `, link]);
}

// `status` is the last one that arrived, at the browser's time `receivedAt`; both may be undefined.
export function renderOutage(outage, status, receivedAt) {
  const nodes = status?.nodes ?? [];
  const ownNode = nodes.find((node) => new URL(node.endpoint).origin === location.origin);
  const { headline, ...problem } = describeOutage(outage, ownNode);
  const links = nodes.filter((node) => node !== ownNode).map((node) => node.endpoint);
  const note =
    status &&
    `The figures below are old: from ${formatTime(status.server_time)}, ${formatOffset(receivedAt, Date.now())}.`;
  return [
    renderVerdict("critical", headline, note),
    renderProblem({ key: "outage", severity: "critical", links, ...problem }, 0),
  ];
}

// The newest round: its state, its progress and its missing sites.

import { createBlock, createElement, createNote, createState } from "./dom.js";
import { formatCount, formatList, formatNumber, formatOffset, getSecondsBetween } from "./format.js";

const countVotingUploads = (round) => round.upload_count - (round.suspended_upload_count ?? 0);

function describeOpenRound({ round, pause, next_round_opens_at: opensAt, server_time: now }) {
  const shortfall = round.min_uploads - countVotingUploads(round);
  const deadline = `Deadline ${formatOffset(round.deadline, now)}`;
  const isOverdue = getSecondsBetween(round.deadline, now) > 0;
  if (pause) return ["Paused", "warning", "Uploads are saved", "It does not close during the pause."];
  let outlook = "It closes at the deadline, or once every site has uploaded.";
  if (isOverdue) outlook = "It closes once the uploads in progress are saved.";
  if (round.awaits_screening) outlook = `It closes once ${round.min_uploads} uploads have passed screening.`;
  if (shortfall > 0) {
    const uploads = formatCount(shortfall, "more upload");
    outlook = isOverdue ? `It stays open until it has ${uploads}.` : `It needs ${uploads} to close.`;
  }
  if (isOverdue) return ["Overdue", "warning", deadline, outlook];
  if (opensAt) return ["Scheduled", null, `Opens ${formatOffset(opensAt, now)}. ${deadline}`, outlook];
  return ["Open", null, deadline, outlook];
}

export const findClosedTask = ({ task, tasks }) => tasks.find((each) => each.name === task && each.closed_at);

// Returns the state's name, its tone if it is abnormal, a line on its timing, and what follows.
export function describeRound(status) {
  const { round, server_time: now } = status;
  const closedTask = findClosedTask(status);
  if (closedTask) {
    return ["Task closed", null, `Closed ${formatOffset(closedTask.closed_at, now)}`, "The task is closed, so it has no further rounds."];
  }
  switch (round.state) {
    case "open":
      return describeOpenRound(status);
    case "closed":
      return ["Closed", null, `Closed ${formatOffset(round.closed_at, now)}`, "It awaits publication."];
    case "published": {
      const timing = `Published ${formatOffset(round.published_at, now)}`;
      return ["Published", null, timing, `It is published as version ${round.teacher_version}.`];
    }
    default:
      return ["Abandoned", "warning", "The next round opens soon", "It is abandoned, and its uploads are discarded."];
  }
}

function renderProgress(round) {
  const getOffset = (count) => `${Math.min(100, (100 * count) / round.enrolled_count)}%`;
  const minimum = getOffset(round.min_uploads);
  const label = createElement("span", { style: { translate: `-${minimum}` } }, `minimum ${round.min_uploads}`);
  return createElement(
    "div",
    { class: "progress", "aria-hidden": true },
    createElement("div", { class: "filled", style: { width: getOffset(countVotingUploads(round)) } }),
    round.state === "open" && createElement("div", { class: "marker", style: { left: minimum } }, label),
  );
}

function listLastAbsentees({ sites, last_round: lastRound }, enrolments) {
  const revokedNames = new Set(enrolments.filter((site) => site.state === "revoked").map((site) => site.name));
  const isAbsent = (history) => history.last_round === lastRound && history.last_upload_round !== lastRound;
  return sites.filter(isAbsent).map((history) => history.name).filter((name) => !revokedNames.has(name));
}

// Before its window, a round lacks no site yet, so the card names those that missed the last one.
export function renderRound({ status, sites, siteHistories }) {
  const { round, unpublished_rounds: unpublishedRounds } = status;
  const [, , , outlook] = describeRound(status);
  if (findClosedTask(status)) return createNote(outlook);
  if (!round.enrolled_count) return createNote("No site is enrolled in this round.");
  const isScheduled = Boolean(status.next_round_opens_at);
  const missing = isScheduled ? listLastAbsentees(siteHistories, sites) : round.missing_sites;
  const scope = isScheduled ? ` in round ${siteHistories.last_round}` : "";
  const suspended = round.suspended_upload_count ? ` Of those, ${round.suspended_upload_count} are suspended and do not count.` : "";
  const counts = `${formatNumber(round.upload_count)} of ${formatCount(round.enrolled_count, "site")}`;
  return [
    createElement("p", {}, createElement("strong", {}, counts), ` uploaded to round ${round.round}.${suspended} ${outlook}`),
    renderProgress(round),
    !(isScheduled && !siteHistories.last_round) &&
      createNote(missing.length ? `Missing${scope}: ${formatCount(missing.length, "site")}` : `No site is missing${scope}.`),
    missing.length > 0 &&
      createElement(
        "ul",
        { class: "names", tabindex: 0, "aria-label": "Missing sites" },
        missing.map((name) => createElement("li", { "data-key": name }, name)),
      ),
    unpublishedRounds.length > 0 &&
      createBlock("backlog", createState("notice", `Awaiting publication: round ${formatList(unpublishedRounds)}`)),
  ];
}

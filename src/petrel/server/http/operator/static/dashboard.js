// Sign-in, polling and the controls. The page is public; every figure comes from the operator API.

import { AuthorizationError, NotFoundError, Session, fetchReachability } from "./api.js";
import { createElement, updateContent } from "./dom.js";
import { renderFindings } from "./findings.js";
import { formatNumber, formatTime } from "./format.js";
import { renderNodes } from "./nodes.js";
import { getHeadline, renderOutage, renderProblems, renderUnknownTask } from "./problems.js";
import { renderRound } from "./round.js";
import { SITE_FILTERS, joinSites, renderSites } from "./sites.js";
import { renderPrivacy, renderSummary } from "./summary.js";
import { describeVersion, renderTrends } from "./trends.js";

const POLL_INTERVAL_MS = 5000;
const PROBE_DELAY_MS = 1000;
const HIDDEN_POLL_INTERVAL_MS = 60000;
const FIRST_SITE_COUNT = 8;
const MORE_SITE_COUNT = 100;
const TOKEN_KEY = "petrel-token";

const select = (selector) => document.querySelector(selector);

let session = null;
let documents = null;
let receivedAt = null;
let pollTimer = null;
// Only the newest poll may change the page or schedule the next one.
let pollNumber = 0;
let siteLimit = FIRST_SITE_COUNT;
// Null follows the newest version.
let selectedVersion = null;

function showTrends() {
  const { versions, nextFindings } = documents;
  const options = nextFindings.map(({ finding }) => createElement("option", { value: finding, "data-key": finding }, finding));
  updateContent("#trend-finding", createElement("option", { value: "" }, "All findings"), options);
  const foundIndex = versions.findIndex(({ version }) => version === selectedVersion);
  const index = foundIndex < 0 ? versions.length - 1 : foundIndex;
  select("#version-control").hidden = !versions.length;
  if (versions.length) {
    const description = describeVersion(versions[index]);
    Object.assign(select("#version"), { max: versions.length - 1, value: index, ariaValueText: description });
    updateContent("#version-label", description);
  }
  updateContent("#trends", renderTrends(versions, select("#trend-finding").value, index, documents.status.task));
}

function selectVersion(index) {
  const { versions } = documents;
  selectedVersion = index < versions.length - 1 ? versions[Math.max(0, index)].version : null;
  showTrends();
}

function showTasks({ task, tasks }) {
  const describeTask = ({ name, closed_at: closedAt, is_paused: isPaused }) => name + (closedAt ? " (closed)" : isPaused ? " (paused)" : "");
  updateContent("#task", tasks.map((each) => createElement("option", { value: each.name, "data-key": each.name }, describeTask(each))));
  Object.assign(select("#task"), { hidden: tasks.length < 2, value: task });
}

function showSites() {
  const rows = joinSites(documents);
  const options = Object.entries(SITE_FILTERS).map(([value, [label, isSelected]]) =>
    createElement("option", { value }, `${label} (${formatNumber(rows.filter(isSelected).length)})`),
  );
  updateContent("#site-filter", options);
  const view = { query: select("#site-search").value, filter: select("#site-filter").value, limit: siteLimit };
  updateContent("#sites", renderSites(rows, documents, view));
}

// During an `outage`, the page keeps the last documents and says that they are old.
function showPage(outage) {
  const status = documents?.status;
  select("main").hidden = false;
  select("#figures").hidden = !status;
  select("#figures").classList.toggle("stale", Boolean(outage));
  document.title = `${outage ? "No status" : getHeadline(documents)} – Petrel`;
  if (outage?.isTaskUnknown) updateContent("#problems", renderUnknownTask(outage.message));
  else updateContent("#problems", outage ? renderOutage(outage, status, receivedAt) : renderProblems(documents));
  if (!status) return;
  updateContent("#cluster", `Cluster ${status.cluster_id}`);
  updateContent("#updated", `Updated ${formatTime(status.server_time)}`);
  updateContent("#summary", renderSummary(documents, outage));
  updateContent("#round", renderRound(documents));
  updateContent("#nodes", renderNodes(status, outage));
  updateContent("#findings", renderFindings(documents));
  updateContent("#privacy", renderPrivacy(documents.privacy));
  showTasks(status);
  showTrends();
  showSites();
}

async function pollCluster() {
  clearTimeout(pollTimer);
  const number = ++pollNumber;
  if (!session) return;
  let outage = null;
  let isPending = true;
  // The status can take long on a healthy node, so a short probe finds a hung one before its timeout.
  const probeTimer = setTimeout(async () => {
    if (!(await fetchReachability()) && isPending && number === pollNumber) showPage({ message: "no answer", reachability: null });
  }, PROBE_DELAY_MS);
  try {
    const fetched = await session.fetchDocuments(select("#version-count").value);
    if (number === pollNumber) [documents, receivedAt] = [fetched, Date.now()];
  } catch (error) {
    if (error instanceof AuthorizationError && number === pollNumber) {
      return switchToken(null, `Sign-in failed: ${error.message}.`);
    }
    outage = { message: error.message, isTaskUnknown: error instanceof NotFoundError, reachability: await fetchReachability() };
  } finally {
    isPending = false;
    clearTimeout(probeTimer);
  }
  if (number !== pollNumber) return;
  pollTimer = setTimeout(pollCluster, document.hidden ? HIDDEN_POLL_INTERVAL_MS : POLL_INTERVAL_MS);
  showPage(outage);
}

const createSession = (token) => new Session(token, new URLSearchParams(location.search).get("task"));

// A null token signs out.
function switchToken(token, errorMessage = "") {
  if (token) sessionStorage.setItem(TOKEN_KEY, token);
  else sessionStorage.removeItem(TOKEN_KEY);
  session = token && createSession(token);
  documents = null;
  document.title = "Petrel";
  select("main").hidden = select("#task").hidden = true;
  select("#sign-in").hidden = Boolean(token);
  select("#sign-out").hidden = !token;
  select("#cluster").textContent = select("#updated").textContent = "";
  select("#error").textContent = errorMessage;
  if (!token) select("#token").focus();
  pollCluster();
}

// The page stays loaded, so the selector keeps the focus.
function switchTask() {
  if (!session) return;
  session = createSession(sessionStorage.getItem(TOKEN_KEY));
  documents = selectedVersion = null;
  select("main").hidden = true;
  pollCluster();
}

function selectTask({ target }) {
  history.pushState(null, "", `?task=${encodeURIComponent(target.value)}`);
  switchTask();
}

function signIn(event) {
  event.preventDefault();
  const token = select("#token").value.trim();
  select("#token").value = "";
  // These are the characters of a bearer token. Some others would make fetch() itself fail.
  if (/^[\w.~+/=-]+$/.test(token)) switchToken(token);
  else switchToken(null, "Sign-in failed: paste only the token, without quotes or spaces.");
}

async function copyCommand({ target }) {
  if (!target.dataset.copy) return;
  await navigator.clipboard.writeText(target.dataset.copy);
  target.textContent = "Copied";
}

function selectVersionAtPointer({ target, clientX }) {
  const bounds = target.closest(".plot")?.getBoundingClientRect();
  if (bounds) selectVersion(Math.floor(((clientX - bounds.left) / bounds.width) * documents.versions.length));
}

function limitSites(limit) {
  siteLimit = limit;
  showSites();
}

const listen = (selector, type, listener) => select(selector).addEventListener(type, listener);
listen("#sign-in", "submit", signIn);
listen("#sign-out", "click", () => switchToken(null));
listen("#task", "change", selectTask);
window.addEventListener("popstate", switchTask);
listen("#problems", "click", copyCommand);
listen("#trend-finding", "change", showTrends);
listen("#version-count", "change", pollCluster);
listen("#version", "input", ({ target }) => selectVersion(target.valueAsNumber));
listen("#trends", "pointermove", selectVersionAtPointer);
listen("#trends", "pointerdown", selectVersionAtPointer);
// A sign-out hides the charts, which also makes the pointer leave them. A finger leaves after each tap.
listen("#trends", "pointerleave", ({ pointerType }) => documents && pointerType !== "touch" && selectVersion(Infinity));
listen("#site-search", "input", () => limitSites(FIRST_SITE_COUNT));
listen("#site-filter", "change", () => limitSites(FIRST_SITE_COUNT));
listen("#sites", "click", ({ target }) => target.id === "more-sites" && limitSites(siteLimit + MORE_SITE_COUNT));
document.addEventListener("visibilitychange", pollCluster);
switchToken(sessionStorage.getItem(TOKEN_KEY));

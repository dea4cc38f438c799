// Sign-in and polling. The page itself is public; every figure comes from the operator API.

import * as views from "./views.js";

const POLL_INTERVAL_MS = 3000;
const REQUEST_TIMEOUT_MS = 15000;
const HISTORY_LENGTH = 24;
const TOKEN_KEY = "petrel-token";

const select = (selector) => document.querySelector(selector);

class AuthorizationError extends Error {}

// The documents that change only with a new teacher version.
let publication = null;
let pollTimer = null;

async function fetchDocument(path, token) {
  const response = await fetch(`/v1/admin/${path}`, {
    headers: { Authorization: `Bearer ${token}` },
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  });
  const body = await response.json();
  if (response.ok) return body;
  throw [401, 403].includes(response.status)
    ? new AuthorizationError(body.detail)
    : new Error(body.detail);
}

async function fetchPublication(version, token) {
  const paths = [`teachers?count=${HISTORY_LENGTH}`, "sites/categories", "privacy"];
  const [manifests, categories, privacy] = await Promise.all(
    paths.map((path) => fetchDocument(path, token)),
  );
  return { version, manifests, categories, privacy };
}

// Unchanged content stays in the document, which keeps its selection and scroll position.
function updateContent(selector, children) {
  const target = select(selector);
  const updated = target.cloneNode(false);
  updated.append(...children);
  if (!updated.isEqualNode(target)) target.replaceChildren(...updated.childNodes);
}

function showError(message) {
  select("#error").textContent = message;
  select("#error").hidden = !message;
}

function showSites() {
  updateContent("#sites", views.renderSites(publication.categories, select("#site-filter").value));
}

function showStatus(status) {
  select("#cluster").textContent = `Cluster ${status.cluster_id}`;
  select("#updated").textContent = `Updated ${views.formatTime(status.server_time)}`;
  updateContent("#summary", views.renderSummary(status, publication.privacy));
  updateContent("#round", views.renderRound(status));
  updateContent("#nodes", views.renderNodes(status));
  updateContent("#findings", views.renderFindings(status, publication));
  updateContent("#privacy", views.renderPrivacy(publication.privacy));
  showSites();
  select("main").hidden = false;
  select("main").classList.remove("stale");
  showError("");
}

function signOut(message) {
  sessionStorage.removeItem(TOKEN_KEY);
  publication = null;
  showError(message);
  poll();
}

async function poll() {
  clearTimeout(pollTimer);
  const token = sessionStorage.getItem(TOKEN_KEY);
  const isCurrent = () => token === sessionStorage.getItem(TOKEN_KEY);
  select("#sign-in").hidden = Boolean(token);
  select("#sign-out").hidden = !token;
  if (!token) {
    select("main").hidden = true;
    select("#cluster").textContent = select("#updated").textContent = "";
    return;
  }
  try {
    const status = await fetchDocument("status", token);
    if (publication?.version !== status.latest_version) {
      publication = await fetchPublication(status.latest_version, token);
    }
    if (!isCurrent()) return;
    showStatus(status);
  } catch (error) {
    if (!isCurrent()) return;
    if (error instanceof AuthorizationError) return signOut(`Sign-in failed: ${error.message}`);
    select("main").classList.add("stale");
    showError(`This node cannot report the status: ${error.message}. Retrying.`);
  }
  pollTimer = setTimeout(poll, POLL_INTERVAL_MS);
}

select("#sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem(TOKEN_KEY, select("#token").value.trim());
  select("#token").value = "";
  poll();
});
select("#sign-out").addEventListener("click", () => signOut(""));
select("#site-filter").addEventListener("input", showSites);
poll();

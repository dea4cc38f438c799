// The operator API. A poll is one request, unless the status shows that another document changed.

const REQUEST_TIMEOUT_MS = 15000;
const REACHABILITY_TIMEOUT_MS = 3000;

export class AuthorizationError extends Error {}
export class NotFoundError extends Error {}

async function fetchDocument(path, headers, timeoutMs = REQUEST_TIMEOUT_MS) {
  const response = await fetch(path, { headers, signal: AbortSignal.timeout(timeoutMs) });
  const body = await response.json();
  if (response.ok) return body;
  if (response.status === 404) throw new NotFoundError(body.detail);
  throw [401, 403].includes(response.status) ? new AuthorizationError(body.detail) : new Error(body.detail);
}

// Returns null if the node does not answer.
export const fetchReachability = () => fetchDocument("/dashboard/reachability", {}, REACHABILITY_TIMEOUT_MS).catch(() => null);

export class Session {
  #headers;
  #prefix;
  #cache = new Map();

  constructor(token, task) {
    this.#prefix = task ? `/v1/tasks/${encodeURIComponent(task)}` : "/v1";
    this.#headers = { Authorization: `Bearer ${token}` };
  }

  // Only a failure of the status is thrown, so that no other document can hide the problems.
  // Another one keeps its last content, or else an empty one, and is listed in `errors`.
  async fetchDocuments(versionCount) {
    const status = await this.#fetch("status");
    const errors = [];
    const getDocument = (path, emptyBody, key, isComplete) =>
      this.#fetchCached(path, key, isComplete).catch((error) => {
        errors.push(`${path}: ${error.message}`);
        return this.#cache.get(path)?.body ?? emptyBody;
      });
    const { version = 0, round = 0 } = status.latest_teacher ?? {};
    const enrolmentKey = `${status.round.round} ${status.sites_checksum}`;
    // A restore and the acknowledgement of a fork add the loss of the lost versions. A site's lost
    // manifest can raise it without any change of the status, so it is also fetched once a minute.
    const recoveryState = [status.pause?.paused_at, status.fork?.detected_at, status.unconfirmed_fork?.detected_at];
    const privacyKey = `${version} ${recoveryState} ${Math.floor(Date.parse(status.server_time) / 60000)}`;
    const [sites, nextFindings, categories, privacy] = await Promise.all([
      getDocument("sites", [], enrolmentKey),
      getDocument("findings", [], enrolmentKey),
      getDocument("sites/categories", { sites: {} }, version),
      getDocument("privacy", null, privacyKey),
    ]);
    // A version enters the histories a few seconds after its publication.
    const hasVersion = (history) => (history.versions.at(-1)?.version ?? 0) >= version;
    const hasRound = (history) => (history.last_round ?? 0) >= round;
    const [{ versions }, siteHistories] = await Promise.all([
      getDocument(`history/versions?count=${versionCount}`, { versions: [] }, version, hasVersion),
      getDocument("history/sites", { sites: [] }, version, hasRound),
    ]);
    return { status, sites, nextFindings, categories, privacy, versions, siteHistories, errors };
  }

  #fetch(path) {
    return fetchDocument(`${this.#prefix}/admin/${path}`, this.#headers);
  }

  async #fetchCached(path, key, isComplete = () => true) {
    const entry = this.#cache.get(path);
    if (entry && entry.key === key && isComplete(entry.body)) return entry.body;
    const body = await this.#fetch(path);
    this.#cache.set(path, { key, body });
    return body;
  }
}

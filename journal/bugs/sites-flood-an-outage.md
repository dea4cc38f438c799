# Sites sent 1.5 million requests into an outage of 62 s

**Found by** a national run in which etcd restarted during the burst.

**Cause.** Each endpoint had its own backoff of 1 to 5 s, and a call went through all 27. A refused progress query was also taken for a lost upload, so a `POST` followed it. If the outage ended between the two, the upload began again.

**Fix.** After three answers of 5xx, a call or a wait for a teacher pauses between any two requests: for half of the outage so far, from 0.2 to 3 s, times a random factor from 0.5 to 1. The pause ends with the retry period, and every endpoint is still tried once. Failed connections cause no pause, so a lost region is left as fast as before. A relay that cannot reach the gateway now answers `upload_not_found`, and the SDK takes a 503 for what it says.

| 200 calls on a simulated clock, 27 endpoints, 62 s | Before | After |
|---|---|---|
| Requests per call | 431 | 41 |
| Delay after the outage's end: mean; longest | 0.4 s; 2.9 s | 1.2 s; 2.9 s |

**Tests.** `tests/client/test_outage_backoff.py`, and `test_refused_progress_query_starts_no_new_attempt` in `tests/client/test_uploads.py`.

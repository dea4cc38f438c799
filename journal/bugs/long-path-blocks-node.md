# A long path stopped the cluster without a token

**Found by** a model that tested access control.

**Symptom.** With 17 requests per second and node for a path of 8,000 slashes, every honest upload
failed, and the nodes lost their metadata quorum.

**Cause.** aiohttp's router hashes every prefix of the path. The finder measured 53 ms per request
on the node's main event loop, before the request was charged its constant 0.4 ms.

**Fix.** The byte worker bounds the path, the query and each header that the node parses
(`frontend/head_limits.py`). It answers 400 itself and closes the connection, so each further
attempt costs a handshake, which has its own budget.

**Cost.** The limits are new, and are in `docs/http-api.md`. The longest real path has about 110
characters.

**Tests.** `test_target_above_a_limit_is_refused` in `tests/server/test_request_limits.py`.

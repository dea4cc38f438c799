# A lost message let a failed attempt count against its site

**Found by:** a model that read the byte workers' journal. It was reproduced only in the test.

**How it showed:** A node that missed the gateway's one message, or got it before it knew of the
round, counted the attempt among the site's three free ones.

**Cause:** The message was sent once, and only to reachable nodes.

**Fix:** It is repeated to every node for 45 s, after which the site has another free attempt
anyway. A message of a newer round is kept.

**Cost:** One call per second for each failed attempt and unreachable node.

**Test:** `tests/server/test_attempt_budget.py`.

# A restart or a lost worker near the deadline cost a site its round

**Found by:** two models, which tested the core and the storage.

**How it showed:** A gateway restarted during an upload, and the round closed while the site
repeated it. Had the node stayed down, the close would have waited.

**Cause:** The close waited only while a gateway with live attempts was silent.

**Fix:** A gateway reports a delay of 60 s while a site whose attempt it lost or failed in the last
60 s has no receipt. A prefix of the attempt's ID tells an earlier process's attempts from those
that a site abandoned, which earn nothing. A node that answers but does not serve counts as silent.

**Cost:** After such a fault, a round can close up to 60 s later.

**Test:** `tests/faults/test_lost_time.py`. Its two tests with `hung_etcd` in their names cover a gateway
whose own etcd hangs, with and without an attempt.

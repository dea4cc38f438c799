# Stopping a removed node cost a site its round

**Found by** a model that tested the core.

**How it showed.** A node's removal ended while a site uploaded through it, and the operator stopped it as the
command says. The round closed on time during the site's retry.

**Cause.** Only a voter could count as a silent gateway.

**Fix.** Every node that the cluster has ever had counts as silent unless it serves.

**Cost.** An attempt that a removed node leaves behind delays that round's close by up to 60 s.

**Test.** `test_close_waits_for_an_attempt_of_a_removed_gateway` in `tests/faults/test_lost_time.py` failed before
the fix. The finder's scenario passes.

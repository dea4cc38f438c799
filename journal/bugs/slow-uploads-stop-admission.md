# A dozen slow uploads stopped a late node's admission

**Found by** a model that tested the [admission by size](../upload-admission.md), before its release.

**How it showed.** Twelve sites sent 17 MB at 13 kB/s to a node whose byte worker was paused for 0.4 s of every 0.7 s.
An honest upload was never admitted, in two runs of two. Before the admission by size, it took 1.3 s.

**Cause.** After a late answer of a worker, the node assumes that all its attempts wait for the cluster. Each then
counted with 16 units of the limit of 128, including those of slow senders. The limit also grows with the recent
receipts, but there were none.

**Fix.** That assumption now covers only the attempts of the last 24 s, which is twice the work that a node admits. So
slow senders can still delay a late node's admission by that time.

**Test.** `test_late_worker_does_not_make_slow_senders_count_for_ever`.

The tester's script then admitted the honest upload after 21 s.

# A node whose workers kept dying was shown as ready

**Found by** a model that killed each worker of one node as it started.

**How it showed.** Without byte workers, the node completed no TLS handshake. After 40 s, `petrel status` still showed three ready
nodes and no problem. It did not show dying compute workers either.

**Cause.** Only the round's close looked at the workers. The node's health did not.

**Fix.** A worker is in a *crash loop* once it has ended, or failed to start, 20 times with under 1 s between them. If all byte workers
are, the node is not ready and reports a storage fault, so it is unfit. If all compute workers are, it reports a failed step: the status
names it, and it passes on the coordinator's role. Both end 1 s after the last loss of any one worker.

Load cannot cause the verdict. A silent worker is killed only after 5 s, which resets its count. The node closes no connection for it.

**Wrong guess.** The first rule was 5 losses under 4 s apart. It was dropped by reading: `test_worker_faults.py` kills a worker in every node
about once a second and requires progress, and that rule could have taken the readiness of all nodes.

**Limits.** Workers that live over 1 s, or that always hang, only appear in the log. A node without compute workers stays fit. Whether
closes come sooner was not measured; the tester had seen them 10.3 s late.

**Tests.** `tests/faults/test_crash_loops.py` failed without the fix. `test_crash_loop_needs_every_worker_to_end_at_once` covers the
cases without a verdict.

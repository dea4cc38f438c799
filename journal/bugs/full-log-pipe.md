# A full log pipe stalled a node

**Found by** a model that tested the core under faults.

**Symptom.** While the log's reader did not read, the node answered nothing, not even `/readyz`.

**Cause.** The event loop blocked in its write.

**Fix.** A write waits at most 0.5 s for the pipe. After that, lines are dropped at once until the
pipe has space.

**Cost.** A stalled reader loses lines, and may get part of a long one. If two of a node's processes
take the last free page at once, one can still block.

**Tests.** The `full_pipe` case in `tests/server/test_unwritable_log.py`.

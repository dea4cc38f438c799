# A task that holds the interpreter lock never finishes

**Found by** a model that [reviewed the worker processes](fault-testing.md#review-of-the-worker-processes), by reading. No task of the product is known to hold the lock for 5 s, but a starved core lengthens any native call.

**Symptom.** With real worker processes, a task that held the lock past the ping's timeout lost its worker three times, and failed with `WorkerLostError`.

**Cause.** The worker's event loop needs the lock to answer a ping. The task's own timeout doubles, and the ping's does not.

**Fix.** A compute worker whose CPU time rises counts as answering. The task's timeout still ends an endless loop. Byte workers have no such timeout, so their rule is unchanged. Doubling the ping's timeout was rejected by reasoning: each stopped worker would delay the detection of the next.

**Cost.** A compute worker that hangs with the lock while it uses the CPU is killed after the task's timeout of 120 s, instead of 5 s. A stopped one is found up to 1 s later. Each ping reads the worker's entry in `/proc`.

**Tests.** In `tests/server/test_processes.py`, `test_task_that_holds_the_interpreter_lock_past_the_ping_timeout_finishes` failed before the fix. `test_task_that_never_releases_the_interpreter_lock_times_out` covers the endless loop.

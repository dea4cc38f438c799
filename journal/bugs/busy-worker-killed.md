# A task that holds the interpreter lock never finishes

**Found by** a model that [reviewed the worker processes](../fault-testing.md#review-of-the-worker-processes), by reading. No task of the product is known to hold the lock for 5 s, but a starved core lengthens any native call.

**Symptom.** With real worker processes, a task that held the lock past the ping's timeout lost its worker three times, and failed with `WorkerLostError`.

**Cause.** The worker's event loop needs the lock to answer a ping. The task's own timeout doubles, and the ping's does not.

**Fix.** During the retry of a task, a compute worker whose CPU time rises counts as answering. The task's timeout still ends an endless loop. Byte workers have no such timeout, so their rule is unchanged. Doubling the ping's timeout was rejected by reasoning: each stopped worker would delay the detection of the next.

The first fix did that on every attempt, so a worker that hung while it used the CPU was replaced after 120 s instead of the promised 5 s. A first attempt now has the 5 s again.

**Cost.** A task that holds the lock for 5 s loses one attempt. A worker that also hangs during the retry, and uses the CPU, is killed only after 120 s. That must stay, because nothing outside the process tells it from a long native call. During a retry, each ping reads the worker's entry in `/proc`.

**Tests.** In `tests/server/test_processes.py`, `test_task_that_holds_the_interpreter_lock_past_the_ping_timeout_finishes` failed before the fix. `test_task_that_never_releases_the_interpreter_lock_times_out` covers the endless loop, and `test_silent_worker_that_uses_the_cpu_is_replaced_after_the_ping_timeout` failed with the first fix.

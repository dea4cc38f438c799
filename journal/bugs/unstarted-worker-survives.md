# A worker that hangs at its start is never killed

**Found by** a model that [reviewed the worker processes](../fault-testing.md#review-of-the-worker-processes), by reading.

**Symptom.** A worker that was stopped before its first answer was replaced, but its process remained until the node ended.

**Cause.** The node learned a worker's process ID from that first answer.

**Fix.** The launcher writes the ID to the new connection right after the fork, and the node reads it before its first call.

**Cost.** A worker's start waits for one more local message. No stored format or peer protocol changes.

**Test.** `test_worker_that_stops_before_its_first_answer_is_killed` in `tests/server/test_processes.py` failed before the fix.

# A lack of memory could drop or repeat bytes between a node and its worker

**Found by:** a model that tested the core, by reading.

**How it showed:** With a `MemoryError` injected after a real transfer, a call between two processes
never ended. A real lack of memory at that point was not reproduced.

**Cause:** The event loop logged the error and went on. After a receive, the stream lacked those bytes.
After a send, the message stayed queued without a writer, and blocked every later one.

**Fix:** Either error closes the channel. Its calls fail, and the node replaces the worker.

**Cost:** Such an error costs the worker's requests, which sites repeat.

**Test:** `test_lack_of_memory_after_a_transfer_fails_the_call` in `tests/server/test_processes.py`.

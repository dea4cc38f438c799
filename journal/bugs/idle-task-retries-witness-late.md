# An idle task retried the witness only every 80 seconds

A model that tested the operator's tools found it on f2f8e52e.

**How it showed.** After a rollback, the store did not answer for 25 s. It had answered again for 30 s when a further task published a second version 2, in 2 of 2 runs. The default task recorded the fork first.

**Cause.** A further task without uploads multiplies every delay of 10 s or more by 8. The witness's retry interval is exactly 10 s, so it counted as maintenance.

**Fix.** The factor no longer applies to `poll_seconds`, the interval of pending work. No other loop polls that slowly. The factor still slows the pause between two scrubs of the blobs, and the idle runs. Those loops also run after each change of their tables, and repeat a step that raises `ApiError` after 0.2 s.

**Cost.** One request per idle task and node every 10 s while the store fails.

**Test.** `test_dormancy_delays_only_a_step_that_is_not_pending` in `tests/server/test_loops.py`.

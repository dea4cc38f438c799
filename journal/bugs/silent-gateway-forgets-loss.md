# The close forgot a failed upload if its gateway then fell silent

**Found by** a model that tested the core.

**How it showed.** A gateway failed an upload because its peer port was cut or its worker was killed. It then stayed
unreachable, stopped or restarted. The round closed during the site's retry.

**Cause.** The gateway aborted the attempt in etcd at once, so only its memory had the [loss](lost-attempt-costs-round.md).

**Fix.** Before the abort, the gateway stores the sites whose retries it awaits. The close treats that record like a
live attempt, and a new process loads it. We rejected leaving the attempts live, which would keep their fragments.

**Cost.** The table `awaited-retries`, which a node writes at most once a second while it has failed uploads.

**Test.** The two `worker` cases of `test_close_waits_for_a_retry_whatever_the_gateway_does_next` in
`tests/faults/test_lost_time.py` failed before the fix.

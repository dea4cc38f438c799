# A slow node delayed the statistics more than a dead one

**Found by** a model that tested the limits.

**How it showed.** With one of five nodes at a third of its CPU, a publication took 2.9 to 3.4 s instead of 1.3 s. With
that node dead, it took 1.7 s.

**Cause.** The coordinator sent each node all of its findings at once, so none waited to be reassigned. A standby
repeated a running finding only with three cores per finding in the cluster. Otherwise the repeat waited for twice the
usual duration, which included each node's own queue.

**Fix.** Findings go only to fit nodes, one per core. A standby takes waiting ones, and once idle, repeats a running
one. The owner drops its queued findings once the statistics are recorded. In one run without any verdict on the slow
node, a publication took 1.2 s, 1.1 to 1.3 s beside the slow node, and 1.3 s with it dead. Alternating runs of both
versions timed out on an overloaded machine. One later run there took 2.6 s, 2.8 to 3.9 s, and 4.4 s.

**Test.** `tests/server/test_finding_dispatch.py` stalls an owner, with the takeover by time disabled.

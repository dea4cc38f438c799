# An outage in every minute kept the deadline from passing

**Found by:** a model that tested the [credits for outages](second-outage.md).

**How it showed:** With an outage of 3 s every 54 s, the computed deadline had not passed after a day.

**Cause:** Each outage left the sites 60 s to retry, and the next one began within that time. A restart
of all nodes has no known duration, so it gave back all the time since the previous recovery.

**Fix:** A round counts the outages that moved its deadline by more than their duration. After ten, an
outage gives back only its duration. A restart then gives back the time since the previous recovery,
less 60 s, so a long one is still credited and a loop of restarts ends the window. The extra window
for late uploads resets the count.

**Cost:** A round has the field `retry_credit_count`. The eleventh such outage no longer leaves 60 s.
That cannot be avoided, because leaving 60 s after each of these outages is the bug. An upload that
the cluster fails still delays the close by up to 60 s.

**Test:** The last two tests of `tests/metadata/test_schedule.py`. The first failed before the fix.

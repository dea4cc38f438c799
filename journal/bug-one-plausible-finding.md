# Uploads with one plausible finding closed a round

**Found by:** the model that designed the screening, as a documented limit.

**How it showed:** Bad sites that scored one finding counted toward `round.min_uploads`, so a round
closed without a quorum on any other finding.

**Cause:** Only the total of passing uploads counted.

**Fix:** With the default minimum, a close at the deadline needs a quorum on half as many findings
as the latest version published. With fewer, the round gets one more window. Waiting without a bound
was rejected: a network whose findings became weak or rare would never publish again.

**Cost:** Such a round takes two windows. Screening covers at least half of the findings, not one.
Bad sites that are plausible on half of the findings still count, as fully plausible ones must.

**Test:** `tests/admin/test_round_quorum.py`.

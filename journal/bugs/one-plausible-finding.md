# Uploads with one plausible finding closed a round

**Found by:** the model that designed the screening, as a documented limit.

**How it showed:** Bad sites that scored one finding counted toward `round.min_uploads`, so a round
closed without a quorum on any other finding.

**Cause:** Only the total of passing uploads counted.

**First fix:** With the default minimum, a close at the deadline needed a quorum on half as many
findings as the latest version published. With fewer, the round got one more window, and then closed
without them. Waiting for every finding was rejected: a network whose findings became weak or rare
would never publish again.

**Fix:** The fault budget tells the two cases apart. If more passing uploads omit a finding than its
budget, honest sites omit it too, and the first fix applies. If at most the budget do, they may all be
faulty, so they do not count toward `round.min_uploads` while the finding would lose its trusted
labels. The wait ends once the minimum is reached without them, or once every missing site may be
faulty. `petrel status` names the findings, and `petrel round close` publishes the others.

**Cost:** A round with under `round.min_uploads` plus the fault budget of passing uploads screens every
finding, and waits if a few honest sites omit one. No node can tell those from faulty ones. Faulty
sites still count where honest uploads omit the same finding and the two together exceed the budget.

**Test:** In `tests/admin/test_round_quorum.py`, `test_uploads_with_one_plausible_finding_close_no_round`
failed before the fix. The two tests after it cover the remedy and both ends of the wait.

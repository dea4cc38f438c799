# A pause raised a critical alert for a late publication

**Found by** a model that tested the server, as a lead. In `promtool`, a paused cluster with a closed round
fired `PetrelPublicationLate` and `PetrelRoundLate`, while the status rightly names only the pause.

**Cause.** The rules read only the delays.

**Fix.** Both are inactive during a pause and for 2 minutes after it, which leaves the usual time for the
publication. A fork does the same for `PetrelPublicationLate`. The pause and the fork have their own alerts.

**Cost.** A forgotten pause is first reported by `PetrelPaused`, after an hour.

**Test.** The last scenario of `tests/admin/alerts_test.yml`. It also took over the check that both alerts
fire, from a scenario that expected them during a pause.

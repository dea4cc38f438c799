# The offered roster made colluders the majority of a finding

**Found by:** a model that tested the fix of [the roster remedy](roster-remedy.md).

**How it showed:** Of 200 sites, 30 colluders and 20 honest ones scored a finding. The status offered
a command that withdrew the other 150, after which the colluders' labels became trusted.

**Cause:** The command took its names from the uploads. A roster's fault budget assumes that the
roster is independent of the faults, and faulty sites choose what they score.

**Fix:** The remedy names no site, and asks for the operator's own review of the training data.
Offering the command only where the smaller roster tolerates every faulty site would not help:
such a roster keeps the fault budget that causes the gap.

**Cost:** The operator supplies the names.

**Test:** `test_offered_roster_publishes_the_finding_and_keeps_the_others` in
`tests/dashboard/test_remedies.py`.

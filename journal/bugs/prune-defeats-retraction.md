# A prune deleted the version that an alert's remedy would restore

**Found by** a model that tested the teacher's reports, as a lead. On a real node, an alert began at
version 4. `teacher prune --keep 1` deleted version 3, and so did the retention without any command. The
offered `teacher retract 4` then failed, and the only way out was to withhold every label.

**Cause.** Pruning knew nothing of alerts. The same held for a retraction that a restore had lost.

**Fix.** Both keep the version that each such retraction would restore, also across a gap in the numbers.
They also keep the last version that was checked for alerts, unless over 16 later ones wait for that check.
The retention stops at that version, and the command is refused and names the `--before` that works. A
prune and a new alert cannot overtake each other, because each one's transaction checks the other's record.

**Cost.** While an alert stays open, the retention frees nothing from that version on. The command waits
up to 20 s for the check of a new version. A gradual change that began before the oldest kept version
still cannot be undone in full.

**Test.** `tests/history/test_pruning.py` on a real node, and `tests/history/test_prune_races.py`.

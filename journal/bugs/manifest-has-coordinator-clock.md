# One wrong clock dated the manifests

**Found by:** a model that read the code of forks. Another reproduced it on three nodes.

**How it showed:** With the coordinator's clock an hour off, `published_at` was an hour off. A fork's
report takes from that field the last common version, the time since which revocations are lost, and
the number of unseen versions.

**Cause:** The publisher read its own clock. Rounds and retractions use the time that the nodes agree on.

**Fix:** The publisher, and the scan's limit that compares with `published_at`, use the agreed time.

**Cost:** None. Stored manifests keep their times, and a majority of wrong clocks still decides.

**Test:** `test_coordinator_clock_dates_no_manifest` in `tests/faults/test_round_deadlines.py`.

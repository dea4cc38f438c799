# A recovery could be confirmed although a known retraction was not repeated

**Found by:** a model that read the fixes of recoveries.

**How it showed:** After a restore, a site presented a lost manifest that retracted a version of the
backup. `petrel round resume --confirm-repeated` still succeeded, and the labels stayed in use.

**Cause:** Only the acknowledgement of a fork read a manifest's retractions, and it only paused.

**Fix:** At that acknowledgement, and for each lost manifest during an unconfirmed recovery, the
cluster records the kept versions that the manifest retracts. The confirmation is refused until one
retraction covers them. `--publish-suspended` overrides that, because a leaked key can forge a manifest.

**Cost:** One record, `lost-retraction`. A manifest that arrives after the confirmation, or whose key
is retired, still has no effect.

**Test:** `test_confirmation_is_refused_if_a_site_has_shown_a_lost_retraction` and the two after it in
`tests/admin/test_lost_changes.py`.

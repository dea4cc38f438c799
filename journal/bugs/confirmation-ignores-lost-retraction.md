# A lost retraction that a site presented was ignored

**Found by:** a model that read the fixes of recoveries.

**How it showed:** After a restore, a site presented a lost manifest that retracted a version of the
backup. `petrel round resume --confirm-repeated` still succeeded, and the labels stayed in use.

**Cause:** Only the acknowledgement of a fork read a manifest's retractions, and it only paused.

**First fix:** The confirmation was refused until one retraction covered the kept versions that a lost
manifest retracts. That missed a site that was offline until after the confirmation, and every
manifest once the keys were rotated, as they often are after a restore.

**Fix:** Every presented manifest of a lost history is compared with the cluster's retractions. A
missing one is a critical problem of the status, and blocks the confirmation. With a current key it also
pauses the rounds again. `--publish-suspended` declines it, and the cluster remembers that, because
sites present a manifest repeatedly.

A retired key pauses nothing, since a rotation must end what a thief can stop. Declining its evidence
does not decline that of a current key. We rejected repeating the retraction automatically: it would
retract every version since the recovery, and can cost privacy, which needs the cluster key.

**Cost:** Two tables, `lost-retractions` and `declined-retractions`. A late site can pause the rounds
until an operator acts. A leaked key and any token can raise the problem falsely. A retraction that
no site presents stays unknown.

**Test:** `test_confirmation_is_refused_if_a_site_has_shown_a_lost_retraction` and those after it in
`tests/admin/test_lost_changes.py`.

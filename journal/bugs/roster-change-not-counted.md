# A token selected the voters of the next added finding

**Found by** a model that tested access control.

**Symptom.** Without the key, a token approved 204 of 240 sites for all existing findings. Only the
other 36 then counted on a finding that was added later.

**Cause.** No roster and a roster of all findings had the same mask, so the guard saw no change.

**Fix.** The mask has one more bit, for later findings, which is set for a site without a roster.
The limit of 15% applies to it.

**Cost.** Such a change of many sites needs the cluster key.

**Tests.** `test_listing_every_finding_counts_because_it_excludes_a_site_from_later_ones` in
`tests/admin/test_authorization.py`.

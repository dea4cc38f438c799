# A site list in another Unicode normalization form enrolled its sites again

**Found by:** a model that tested the access guards.

**How it showed:** `site add --from-csv` was repeated with the same list in NFD. Each name with an accent
became a second site with its own vote, even if the first was revoked.

**Cause:** Names were compared without letter case, but by their code points.

**Fix:** The cluster, the site list and the commands also ignore the composition, for operators too. The commands map a name
to the spelling with which its site was enrolled. An exact match comes first, so both of two sites that
an earlier release enrolled can still be named. A model that tested this fix found that `operator revoke`
and `site history` lacked the mapping, which they now share.

**Cost:** None.

**Tests:** The tests with `unicode_form` in their names in `tests/admin/test_repeated_credentials.py`.

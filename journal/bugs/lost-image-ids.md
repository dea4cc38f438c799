# Lost image IDs could not be supplied again

**Found by.** A model that tested the operator's tools.

**How it showed.** A restore lost both copies of a set's image IDs. `proxy-set update` with the same
table answered that the cluster had them. New sites could not download, and no later update worked.

**Cause.** The update stored the IDs only if the set's record had no digest, and ignored
`LOST_FILES`.

**Fix.** Sent IDs replace every lost file with their digest, of any set. The set's record then
refers to new copies under the staging round. Writing the old name again would not do: nodes refuse
to fetch a lost name, and delete it as unreferenced.

A lost `image-keys` file of an earlier set blocked every update in the same way. Keys follow from
the order in which the sets' IDs first appear, so an update now computes them again.

**Cost.** `blob_round` of a proxy set's record can now change.

**Test.** `test_lost_files_of_proxy_sets_are_supplied_or_rebuilt` in
`tests/admin/test_proxy_set_recovery.py`.

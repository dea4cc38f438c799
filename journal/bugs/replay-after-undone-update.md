# A replay differed after an undone update of the proxy set

**Found by:** a model that tested the teacher.

**How it showed:** An update added an image, and was undone. After a later addition to a set that is
larger than the sample, `Aggregator` no longer reproduced the cluster.

**Cause:** The secret sample follows the images' keys. The image of the undone update kept its key,
and `change_proxy_set` could only assign the next ones.

**Fix:** `change_proxy_set` takes `added_keys`.

**Cost:** The caller needs the tables of the updates that no round used.

**Test:** `test_replay_follows_an_addition_after_an_undone_update` in `tests/admin/test_replay.py`.

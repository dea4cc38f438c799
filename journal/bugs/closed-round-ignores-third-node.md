# A closed round of two nodes ignored an added third node

**Found by:** a model that tested the fix for [two nodes](two-nodes-lose-uploads.md).

**How it showed:** One of two disks was full, so a closed round waited. It still waited after a third
node had joined, until the coordinator restarted.

**Cause:** The round's record gained the third node, but each node's workspace kept the record that
it had read at the close.

**Fix:** A workspace reloads the round when its membership changes. Its computed results stay valid.

**Cost:** One comparison for each request of a publication.

**Test:** `test_closed_round_that_one_of_two_disks_blocks_is_published_with_a_third_node` in
`tests/faults/test_two_nodes.py`.

# A node without etcd held the close for a site that had its receipt

**Found by** a model that tested the close on real nodes.

**How it showed.** A site began an upload at a node whose etcd port was then blocked. It had its receipt from another node
before the deadline, but the round closed 45 s after it. A failing disk gave 44 s.

**Cause.** The node reported an unknown delay while its own mirror had no receipt for the site. That mirror had stopped with its etcd.

**Fix.** The report names the round and the sites instead. The coordinator waits only for those without a receipt in its own mirror.
The reporter's case then closed 10.3 s after the deadline, which is one failover (one run).

**Rejected, without a measurement.** Ignoring the report of a node without etcd. That node cannot store its awaited retries,
so a site whose attempt was never registered would lose its wait.

**Cost.** A report has one name per lost attempt, for up to 60 s.

**Test.** `test_awaited_retry_holds_the_close_until_its_receipt_or_the_death_of_the_gateway`.

**A regression.** The full test run found that a starting node ended with an `IndexError` if a peer reported awaited retries before its own mirror
had a round. Such a mirror now counts no upload as finished (`test_no_upload_is_finished_in_the_empty_mirror_of_a_starting_node`).

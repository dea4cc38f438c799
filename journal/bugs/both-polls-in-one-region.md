# Both long polls of a site could be in one region

**Found by** a model that timed [the loss of a region](../lost-region-at-close.md).

**How it showed.** The slowest sites waited 24 s for a teacher that was published 3 s after the loss.

**Cause.** The SDK told regions apart only by round-trip times, with a margin of 15 ms.

**Fix.** The second poll also avoids the first one's region in the endpoint list.

The first fix took the regions from the stored list. A model that tested it found that the SDK stores none until the cluster's
nodes have changed: with 23 sites and each of three regions paused in turn, five waits still ended 18 s after the publication.
The unit test had stored the list itself. Now the answer to a poll has `Petrel-Region-Count` if the nodes have several regions.
A client that lacks the regions then fetches the list, and keeps only those, in memory. That costs one request per client
object, and none in a cluster without regions. A first attempt read the header only from a node's last answer, which
another request could replace before the fetch: 6 of 138 waits were still late. In one run since, all 69 ended within 0.5 s.

**Rejected, without a measurement.** TCP keepalives would find any two dead machines, but cost packets for every waiting
site, and see neither a paused node nor one behind a proxy. Shorter polls cost a quorum read each.
Announcing the list's version from the start would add the nodes' own URLs to every site that uses relays.
A header with the region's URLs could exceed a proxy's limit.

**Limits.** A running client learns of a renamed region only when the nodes change, and so does one with a stored list that has regions.
A site that uses relays with other URLs still has only the round trips. So does one whose regions are unnamed; if they are under 15 ms apart, nothing
tells them apart, and `tests/client/test_long_poll_regions.py` expects that failure. [A later fix](replaced-poll-shares-region.md) covers a poll that replaces a failed one.

**Tests.** `test_second_long_poll_leaves_a_named_region_that_is_as_near_as_the_others` and
`test_waiting_client_learns_the_regions_of_the_first_nodes_and_adds_no_endpoint`.

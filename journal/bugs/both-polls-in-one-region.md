# Both long polls of a site could be in one region

**Found by** a model that timed [the loss of a region](../lost-region-at-close.md).

**How it showed.** The slowest sites waited 24 s for a teacher that was published 3 s after the loss.

**Cause.** The SDK told regions apart only by round-trip times, with a margin of 15 ms.

**Fix.** The second poll also avoids the first one's region in the signed endpoint list, which the SDK already stores.

**Rejected, without a measurement.** TCP keepalives would find any two dead machines, but cost packets for every waiting
site, and see neither a paused node nor one behind a proxy. Shorter polls cost a quorum read each.

**Limits.** The SDK fetches the list again only when its nodes change, so it learns of a renamed region then. A site that uses
relays with other URLs still has only the round trips. The wait after a loss was not timed again.

**Test.** `test_second_long_poll_leaves_a_named_region_that_is_as_near_as_the_others`.

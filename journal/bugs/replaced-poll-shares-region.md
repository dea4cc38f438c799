# A long poll that replaced a failed one could share the other poll's region

**Found by** a model that read the [earlier fix](both-polls-in-one-region.md).

**How it showed.** In-process, with nine nodes in three named regions, both polls were in one region after two failures
over 10 s apart, or after each node of the only distant region had refused. We did not time it on a cluster.

**Cause.** The SDK chose one endpoint outside the *preferred* node's region, whichever node the remaining poll used.
A failure can restore the site's order, so the preferred node changed. If the chosen endpoint was in its backoff, the next had any region.

**Fix.** Each poll is chosen against the one that is running, and all endpoints of other regions precede those of its own.

**A wrong guess.** One failure, or two in quick succession, kept the regions apart, so the first test passed without the fix.

**Cost.** If the preferred node is in the running poll's region, it is polled only after that poll ends, within 20 s.
A teacher that arrives meanwhile takes one more round trip.

**Tests.** `tests/client/test_long_poll_regions.py`.

# A node that loses its verdict gets its shards back without their votes

**Found by** the [second national run](../time-of-a-national-round.md) of the CPU verdict. **It is open, and has no test yet.**

**How it showed.** In three of seven rounds, one server needed 16 to 26 s for its shards, and the median one 3 to 10 s.

**Cause.** A node with the verdict stores no new upload. If a slower node displaces it during the burst, it owns its
shards again, and must fetch up to 3.3 GB through its own link. The standbys that had cached them did not take them over.

**Fix to try.** Delete the displacement, and allow more verdicts. A prototype of that had no such tail in three rounds. Better
still, give each shard at the close to the node that has most of its rows, whatever the verdicts are.

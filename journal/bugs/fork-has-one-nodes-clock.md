# One node's slow clock shortened a fork's lost history

**Found by** a model that read the core's code.

**How it showed.** With one of two clocks 30 minutes slow, a fork was dated before the end of the lost
history. The privacy loss charges the versions only until that date. Which tokens are revoked again does
not depend on it.

**Cause.** A node dated a lost key, and a declared loss, at its start, before it had asked for the other
clocks. Of two clocks, the first agreed time is also the earlier one.

**Fix.** Every fork is dated by the median of a majority's clocks, and of two medians by the later one.
A model that tested this found that an outvoted fast clock then won once a node had stopped. The later
median is now only the start, and a clock that a poll has outvoted stays so.

**Left alone.** Without a site's manifest, the last common version precedes the earliest start of any
node. A fast clock does not move that, and a slow one only makes the report cover more.

**Cost.** If only two nodes have answered since the start and one's clock is fast, the numbers skip
further. The loss is then overstated, unless the operator
gives `--last-lost-version`.

**Tests.** `tests/faults/test_fork_clocks.py`.

# The test of the standby cache failed in about 1% of its runs

**Found by** a run of `.ci/run`. It repeated in 5 of 348 runs.

**Cause.** The test expected every standby to cache every upload while the owner's status was known. But
a standby rightly skips a slice that its own disk has, and the simulation's random faults sometimes give an
upload such a layout. A slice that was cached while the owner's status was missing was not counted either.

**Failed attempts.** Without lost messages, 2 of 150 runs still failed. Reading only the cache's
contents failed in 4 of 300.

**Fix.** Before the owner is cut off, the test requires each standby to have all five uploads in its cache
or on its disk, from which the test reads the fragment. A first version trusted the layout instead, which a
second reader found weaker than the original test. All 450 runs passed, and the test fails if the standbys cache nothing.

**Test.** `tests/server/test_standby.py`. The product is unchanged.

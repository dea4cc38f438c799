# With two unfit nodes of three, every receipt waited for the slow disk

**Found by** a model that gave one node a slow-CPU verdict, and another syncs of 0.8 s. Each upload took 1.7 s, against under 0.2 s with either fault alone.

**Cause.** Unfit holders were omitted in the order of their indices, until no spare was left. The one that remained could be the slower.

**Fix.** None is omitted unless the fit holders suffice for a receipt, as the manual said. The case then took 0.08 s (one run). Ranking the faults was
not tried: a verdict does not say how slow a node is, while a spare holder lets the faster one decide.

**Test.** `test_slow_node_holds_no_upload_unless_that_costs_bytes_or_durability`, with a slow CPU and a slow disk.

# A node that returns during a round got its shards back without their votes

**Found by** the [second national run](../time-of-a-national-round.md) of the CPU verdict.

**How it showed.** In three of seven rounds, one server needed 16 to 26 s for its shards, and the median one 3 to 10 s.

**Cause.** A node with the verdict stores no new upload. When a slower node displaced it, it owned its shards again, and
fetched up to 3.3 GB through its own link. Its standbys stopped caching at that moment, so they soon lacked over 5% of the
rows, and did not help. Every other return did the same: the end of a verdict, a restart, a recovered disk or link, a region.

**Fix.**

| Part | Change |
|---|---|
| Verdicts | None is displaced, and the moving mean is gone. One node in six may have one. Among verdicts that begin within 5 s, the lowest indices stay, and an older one never yields |
| Holders | Omitting slow ones may add 25% to the bytes. As many are omitted as fit: with all or none, one dead node among 27 would make four slow ones holders again |
| During a burst | A returned node that missed over 5% of the uploads leaves the caching to its standbys |
| At the close | If an owner is unfit or has missed uploads, the nodes report their missing rows. A shard moves to a node that has over 5% more. No fit node starts a shard by itself without its rows |
| The scan | The same. The old question about cached shards always named a closed round, so every node refused it in the scan of a published one |

**Options.** Deleting the displacement covers only one cause. With the counts alone, a node that returns in the middle of a
burst leaves half of the rows on each side of its link, whoever gets the shard. A rule from the uploads' holders alone
needs no message, but misses a standby that has restarted, and an owner that has caught up.

`experiments/returning_nodes.py` has nine nodes in three regions, 40 sites and 14 shards, and limits each node to 20 fetched
rows per second. Every teacher was checked. Each figure is one run on five shared cores, and other tenants took 4 to 5% of the machine.

| Return, after this share of the receipts | Rows fetched from the close to the publication: all nodes, busiest node | Rows before the close | First teacher after, s |
|---|---|---|---|
| A verdict ends, 70% | 108, 56 → 16, 8 | 112 → 64 | 6.6 → 3.3 |
| A verdict ends, 95% | 42, 38 → 4, 2 | 111 → 76 | 3.8 → 3.2 |
| A region, 70% | **0, 0 → 51, 10** | 168 → 31 | 4.5 → 4.7 |
| A region, 95% | 166, 52 → 12, 4 | 117 → 3 | 5.2 → 5.0 |

Afterwards the returned nodes fetched no row. In the third case, the old code caught up while the experiment waited for the region
to be ready. The last twelve uploads then arrived at once, and the standbys now copy those. Nothing was measured on separate machines.

**Cost.** For the rest of a burst, a returned node sends its new slices to the standbys. A round with an unfit, dead or returned
owner starts its requests one round trip later, or 0.5 s if a node is silent. Nine nodes now omit a slow holder, for 19% more bytes.

**A regression.** The first fix left a node without shards out of the scheduler. A model that tested it restarted two of three nodes
in a round, with a small cache, so the third got every shard. When its workers kept dying, nothing was published in 120 s, against 2.7 s
before. Every fit node now stays in the scheduler, and takes over late or failed shards.

**Not covered.** A node whose disk was emptied counts the rows that it should have. Its standbys relieve it only once they are idle.

**Tests.** `tests/server/test_unfit_owner.py`, `test_slow_cpus.py` and `test_fitness.py`.

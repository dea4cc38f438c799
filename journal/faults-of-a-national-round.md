# Lost regions and 20,000 sites on 27 servers

## The question

One machine cannot fill the links with gigabytes per node, so it cannot answer these:

1. Does the tail of the shards end, now that each goes to a node that has its rows?
2. What does a region cost that is lost just after the close, stays away for a round, returns in a burst, and is lost again at the peak?
3. Do nodes still take healthy peers for unreachable?
4. What breaks with 20,000 sites?

The machines are those of the [previous run](time-of-a-national-round.md): fewer than 27 servers cannot store a round without a region.

## 6,000 sites

One cluster ran eight rounds of 23246736, once each, with node 1 at a third of its CPU from the start. Other tenants took 6 to 11% of the
servers' CPU time in a burst, against 15 to 22% in the previous run, and I did not measure the links. **So the gains over that run are
partly the machines'.** A command closed each round 3 to 4 s after its last receipt. Every version equals the reference in 472,185 cells.

| Round | Condition | Receipts: half, 99%, last | Shards: half, 90%, last | Publication | Teacher wait | Goal |
|---|---|---|---|---|---|---|
| 1 | Version 1, of 22.4 MB | 49, 83, 110 | 16, 16, 17 | 17 | 38 | 40 |
| 2 | A patch of 2.9 MB | 40, 65, 70 | 3.8, 7.5, 8.9 | 9.2 | 12.1 | 12 |
| 3 | 6.4 MB | 37, 60, 70 | 3.7, 5.8, 7.9 | 8.2 | 14.1 | 12 |
| 4 | 6.9 MB | 36, 56, 67 | 4.1, 4.5, 4.9 | 5.1 | 11.3 | 12 |
| 5 | A region is killed at the close | 36, 58, 64 | 7.9, 9.3, 9.8 for the survivors' own | 44 | **56** | 25 |
| 6 | It stays away, and is excluded. **The disks fill** after 5,048 receipts | | | 12 | Not summarized | |
| 7 | It starts again after 1,000 receipts. **The disks fill** after 5,585 | 58, 158, 233 | 16, 17, 17 | 19 | 27 | |
| 8 | It is killed after 2,500 receipts, and excluded in that burst | 42, 163, 174 | 5.4, 8.5, 9.7 | 11 | 18 | 25 |

### Where round 3's time went

| Phase | Half | 90% | 99% | Last | Computing | Network | Disk wait | Other tenants | Idle | MB/s in, out | Last server |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Uploads, by site | 37.4 | 54.6 | 60.4 | 70.4 | 41% | 13% | 3% | 6% | 36% | 239, 186 | 9: 4% other tenants, 27% idle |
| Statistics, by server | 1.6 | 4.4 | 6.8 | 7.1 | 41% | 5% | 0% | 5% | 49% | 37, 37 | 0: 1% other tenants, 22% idle |
| Shards, by server | 3.7 | 5.8 | 7.6 | 7.9 | 19% | 3% | 0% | 6% | 72% | 12, 12 | 11: 2% other tenants, 16% idle |
| Downloads, by site | 11.1 | 13.7 | 14.1 | 15.7 | 17% | 9% | 0% | 7% | 67% | 4, 277 | |

### Answers

1. **The tail of 16 to 26 s is gone** in all three steady rounds. The last server still needs 1 to 5 s more than the median one, and the downloads about 6 s.
2. **A region lost at the close costs 44 s until the publication.** The survivors' own shards ended after 10 s, and the rest took 34 s more, at 113 MB/s per
   server. The close came 4 s after the last receipt, so by the [earlier calculation](lost-region-at-close.md) the standbys had few copies, and the lost shards had to be
   decoded: 35 to 50 s. The previous run's 40 s had one node of the region dead already. Only another placement can shorten this.
3. **A round without a region needs more disk than these machines have.** Each survivor had stored 22 GB after 5,048 uploads, so a whole round needs about 26 GB,
   and not the 23 GB that I had calculated. Further uploads got 507, and `petrel status` was critical. I closed rounds 6 and 7 by command. Both
   published on full disks with every receipt, and the next round got the space.
4. **An excluded region needs over three minutes to return.** Its nodes rejoin etcd one at a time, in 19 to 27 s each: the first served after 33 s,
   and the eighth after 180 s. The burst was therefore stored almost without the region. This is not fixed.
5. **A region lost at the peak** cost no site its round, but the receipts fell from about 100 to 14 to 30 per second. The slowed server was then the
   last one; I infer that 18 nodes cannot omit it as a holder. The exclusion interrupted the receipts for 10.6 s.
6. **False verdicts** fell to 10 in rounds 1 to 4, from 47. Nine were late statuses.

I stopped the load generator in round 6 before 7 of its 49 machines had reported, so that round has no summary.

## 20,000 sites

A new cluster on the same machines had 20,000 sites, 200,000 images and 45 findings, without a slowed server. Each round closed at its last
receipt, had all 20,000, and equals the reference in 112,365 cells. No node took a peer for unreachable in these two rounds.

| Round | Receipts: half, 99%, last | Statistics: half, last | Shards: half, last | Publication | Teacher wait |
|---|---|---|---|---|---|
| Version 1, of 2.4 MB | 38, 66, 68, from each site's own start | 5.9, 9.2 | 23, 25 | 25 | 31 |
| A patch of 0.6 MB | 40, 71, 75 | 5.1, 9.5 | 9.8, 12 | 12 | 16 |

The statistics are now three quarters of the publication, and the servers are two thirds idle meanwhile. The largest node needed 2.7 GiB.

My first start failed, because a close by command needs an idle site, which was the 20,001st. I abandoned that round, in which nodes had logged
seven false verdicts. All runs together cost 336 core-hours.

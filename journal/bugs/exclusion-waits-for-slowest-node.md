# Excluding a dead node stopped the others for as long as the slowest needed

**Found by** a model that measured 27 machines, and reproduced by another on one.

**Symptom.** An exclusion stopped all receipts for 62 s in a national burst. On five nodes, with one dead and one limited to 0.035 cores, no node answered for 75 to over 232 s.

**Cause.** The exclusion needed a report and a confirmation from every live node, and then started a bare quorum. A slow member in that quorum delayed the election. After 10 s, another recovery killed its replay, and could select it again.

**Fix.**

- A recovery with a quorum of witnesses starts all of them. Their disks are current, so Raft's own election keeps every commit, and the fastest quorum wins. If they fail to start, and another node has a log, the next recovery selects a bare quorum as before.
- Once a quorum of witnesses has answered a step, the coordinator waits 2 s for the others. It skips a node that has not reported. If one has not confirmed, it repeats the steps without it at once. A skipped node does not become absent: it restarts through a barrier, and keeps its member.
- The request names the dead nodes, so a witness counts before its own timer has expired.
- The coordinator reads its own log before it stops any other member, and no node begins a recovery while it sees another coordinate one.
- A node declines an exclusion for another timeline or node list, so a late request stops no member.

The elected log may end below the timeline's base, which is the highest log. The base is only an upper bound for the commits of the earlier timeline, so that reports no divergence.

**What failed.**

- Making the skipped nodes absent was rejected without a trial: each would have replaced its member, one at a time.
- The first version ranked only serving witnesses. In one run, the slow node stopped its member to coordinate, the next witness then ranked first, and both began an exclusion. The second version ranked the nodes whose timers had expired, and the second node then went first in 3 of 10 runs of the test. The rank now counts every lower node that could restart.
- The model first reported a loss with skipped nodes. It used the left-out nodes as the cluster ID, so two recoveries had the same one. It now uses the reporters, which were the same thing before.

**Measurements.** Five nodes, one dead, one with 0.035 cores, after about 3,000 uploads, on five cores that also ran other tests. The outage is the longest time in which no healthy node answered. The reproduction was extended to wait for the exclusion, because it otherwise ends while a slow coordinator still reads its log.

| Slow node | Load | Members started | Outage |
|---|---|---|---|
| 0, which coordinated, in the first version | None | All four | 3.9 s |
| 1, in the second version | 20 uploads a second | The other three | 4.4 s |
| 0, which coordinated | None | All four | 2.4 s |
| 0, slow from about 15 s earlier | None | All four | 2.6 s |
| 1 | None | The other three | 3.1 s |

Each row is one run. `petrel upload` took 2 to 7 s. The changes were not measured separately, and 27 machines were not measured again.

**Cost.** A skipped node serves nothing until it has restarted its member.

**Tests.** `test_exclusion_needs_no_step_of_one_live_node` in `tests/metadata/test_absent_nodes.py`, and `tests/metadata/test_exclusion_rules.py`. `tests/metadata/absence_model.py` now has recoveries with all witnesses, with skipped nodes and with no witness. Three nodes have 19,102 states without a loss, and a seeded defect that starts an old disk with the witnesses loses a commit.

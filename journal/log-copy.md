# Copying the log over a slow link

## Problem

A recovery may need [the vote of a node without a log](bugs/blank-founder-elects-itself.md), and the cluster is down while that node copies it. For 4 MB at 6 Mbit/s, `tests/faults/test_blank_founder.py` sometimes exceeded its 180 s.

Appends of 1 MB fill the link, so the leader hears no answer for its election timeout of 1 s, and steps down. The receiver has an election timeout of 50 s, and refuses its vote for that long. Each step-down thus left the link idle for about a minute.

## Decision

The other members of such a recovery, the senders, have a heartbeat of 1 s and an election timeout of 5 s. They must not keep those: a normal follower would time out between two heartbeats. So a sender serves nothing and stops after the copy, as the receiver already did.

Setting the two options was not enough. Repeated runs found three more causes:

| Symptom | Cause | Change |
|---|---|---|
| With a paused sender, 2 of 12 runs timed out | The kernel had delivered the whole log from the socket's buffer. The receiver then knew both voters, never elected itself, and waited for 300 s | A member gives the copy up after 120 s without any leader |
| With four of five disks erased, one run of three took four recoveries and 68 s | The first receiver to finish stopped, which ended the quorum before the other had committed | Each member stops only once no other is still copying |
| Then 2 of 4 such runs took three recoveries | The nodes that were not started began another recovery after 10 s, before the slower election had ended | They wait for 30 s during a copy |

We rejected two options by reasoning. Restarting the receiver after each step-down would make it vote at once, but a link that needs several seconds for one append would then never deliver it. Letting the senders serve, and restarting them later, could end a quorum after the nodes had forgotten the declaration.

## Measurements

The test without a leader fault, 12 runs, six at a time on four cores, took 71 to 190 s before, and one run failed. With only the senders' timeouts, it took 33 to 50 s.

With all changes, no run failed. The same four cores also ran other fault tests, so these times are higher.

| The sender | Runs | Shortest, median and longest, s |
|---|---|---|
| Has no fault | 23 | 35, 43, 52 |
| Is killed | 24 | 44, 61, 71 |
| Is paused until the receiver stops, which takes up to 120 s | 24 | 136, 150, 168 |

On a fast link, the slower election can add several seconds. Four or five nodes with erased disks took 12 s before, and 12 s after, in one run each; an intermediate version took 13 to 30 s on saturated cores.

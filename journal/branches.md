# Disks from before a change of the nodes

## Problem

An independent check grew a cluster from one node to three, gave node 0 its earlier disk, and started
it first. Node 0 could not know of the growth, so it recovered alone. That raised its term, the next
recovery ranked its log highest, and the two healthy nodes were marked as diverged. Nobody served,
and the remedy was to move the only good data aside. Three nodes that grew to five failed in the same
way with two old disks and one node down. Cut off, the stale node gave 10 receipts that were lost.

The model check had passed because its fault model also required a healthy majority in every earlier
node list. That excluded exactly these states, although they have at most f faulty disks.

## Options

| Question | Option | Result |
|---|---|---|
| Which log is current? | Compare the commit index with the list's `log_index` | A branch grows past any index |
| | Store the timeline of the change in the list | Cannot tell an ancestor with a lower number from a branch with a lower number |
| | Store the IDs of all recoveries before the change | Chosen. A branch is a log with another recovery below `log_index`. A list of 0.2.0 gets its IDs from the first node that serves |
| How are the members kept apart? | Stop the member when the newer list arrives | A race. The leader reaches the stale member first, takes its higher term, and counts its acknowledgement of another log |
| | A TLS authority for each timeline | Its key would follow from data on the disk, so a stolen disk would open the Raft port |
| | A new etcd cluster ID, by rewriting the log | Every later CRC depends on the ID. We estimated 2 s for each 64 MB segment, and it needs free space |
| | A new ID with the same CRC, written in place | Chosen. CRC-32C is linear, so 2^24 IDs fit. A cluster whose first ID has under 50 bits, one in 32,768, has 2^17 or fewer |
| What does a branched node do? | Wait as diverged | From 3 to 5 nodes, three hold the branch, one of them without any disk fault. The other two have no quorum |
| | `--force-new-cluster` on the highest log | Commits would be on one disk for a while |
| | Move the branch aside, and vote with an empty log under its current member ID | Chosen. The ID comes from the started member's peer port. The same step is the way out after one of two disks is lost |
| When is the data moved? | When the list arrives | One forgotten node could empty a cluster that was rolled back on purpose |
| | After a barrier or a confirmed recovery of the current history | Chosen |
| Clients | Send the endpoints version, and get 503 from a node with a lower one | Chosen. A restore or an acknowledged fork raises the version, or it would lock every site out |

We considered letting a list with a newer signing key replace one with a higher version, to repair a
site that a thief has redirected. A stale node that has the newer key could then undo the protection,
and a thief who has the site's traffic never shows it the newer key. Versions therefore only rise.

The fault tests later found stale answers to clients that had sent their version. We first blamed the
moments between the newer list's arrival and the member's exit, in which the node already admits those
clients. That gap was real, so whether a node serves now follows from the list itself. But 6 of 11
tests still failed. The cause was an exemption for nodes that had not loaded their records: their
handlers waited for the records, and got those of the branch. Such a node now answers `unavailable`.

## The model check

It now has every state with at most f faulty disks, and a branch is a step. With the ranking of 0.2.0
it finds the reported case in 11 steps from 1 to 3 nodes, and also from 3 to 5. Without the vote of an
empty log it finds a recovery that elects nobody.

| Change | States before | Now |
|---|---|---|
| 1 to 3 nodes, and back | 732 and 543 | 866 and 579 |
| 3 to 4, and back | 1,395 and 2,205 | 1,418 and 2,249 |
| 3 to 4 to 3 | 64,748 | 65,199 |
| 3 to 5, and back | 412,815 and 214,759 | 419,058 and 213,392 |

Its first version reported two losses that the code does not have. One had two faulty disks among
three nodes, since it did not count a removed node's. In the other, a member of an obsolete recovery
voted for a current one, which the cluster ID prevents.

## What remains

- A complete earlier cluster that is cut off serves clients that present no version, until it gets proof.
  We first called all of this undetectable, but it went on giving receipts after it had refused a site that
  knew the newer nodes. The header is unsigned, so it cannot stop others. That site now presents the signed
  list, which records a fork. An added node's first list is ahead of etcd and would have passed as such
  proof, so the node signs none before it has the cluster's.
- A member that starts with an empty log replays the first voters. If it was once the only voter, the
  log is too long for one message and has no snapshot, and the leader fails between two messages, it
  could elect itself. That needs a declared loss or an earlier shrink to that node; the model check's
  changes do not contain such a history. It was later [reproduced and fixed](bugs/blank-founder-elects-itself.md).
- A rotated-out key can still sign a teacher until the site has seen one of its successor, because it
  is the rightful key of the round that was open.

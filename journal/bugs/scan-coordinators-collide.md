# Coordinators cancelled each other's collusion scan

A model found it on 9c76ab69 in a run of 6,000 sites on 27 machines, where one dead node turned a teacher wait of 25 s into 361 s. On one machine, nothing was published for over 600 s.

## How it showed

After one fault in a scan of over 30 s, every attempt failed with "node N did not send its selection", on healthy nodes.

## Cause

A failed attempt demotes its coordinator for 30 s, after which the role returns while the successor's attempt continues. A node kept one selection, identified by the coordinator's index and by digests of randomly encrypted models. Each coordinator's calls therefore replaced the other's selection. The search then blamed the node that had lost it, and that failure started the next demotion. Models and finished searches were known only to the coordinator that had asked for them.

## Fix

Finished work now belongs to the nodes that did it, and its identity is the scan and the finding.

- A node fits a model once, and returns it again on request. That replaces the digests, the coordinator's copies and the method that read them.
- A selection serves every request for some of its findings, from any coordinator.
- A node keeps the groups that it has found, and an attempt starts by collecting them. A search that outlasts its call's timeout therefore counts too.
- A replaced selection is a conflict. It excludes no node and demotes no coordinator, but it counts toward the alert.

| Option | Outcome |
|---|---|
| Cancel an attempt when its node loses the role | Not built. Nodes whose views differ may both coordinate, so it is not sufficient. For a publication it would be harmful: a faulty node that takes the role back every 30 s would cancel a longer publication for ever |
| One selection per coordinator | Not built. It repeats the pass over all shards, and each copy may take the whole memory budget |

The other steps that two coordinators may run were read. Analyses, statistics and teacher assemblies are already keyed by their content, screenings keep no state that another call can invalidate, and the remaining steps are single conditional transactions.

Two coordinators can still replace each other's selection if they scan before a publication with statistics that differ in rounding. The one that has lost the role then stops after one attempt.

## Cost

One call to each node at the start of an attempt. The peer protocol changes to version 6.

## Test

`tests/server/test_scan_handover.py` moves the role twice during one scan, and requires that no node scans a shard twice and that the third coordinator starts no selection. It fails on 9c76ab69. The finder's script, with a selection of 40 s and a pause of 6 s, passes. The fix has not been run on 27 machines.

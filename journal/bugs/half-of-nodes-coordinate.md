# A node that reached half of the nodes stopped all rounds

A model that tested partitions found it on 9c76ab69.

## How it showed

On four nodes, node 0 lost its links to nodes 2 and 3. Every node stayed ready, but no round closed while that lasted.

## Cause

Readiness needs f + 1 nodes, which is only half of an even number. So node 0 remained the coordinator, and the others deferred to it. A close needs the clocks of a majority, which it never got.

## Fix

A node's status says whether it reaches a majority, and the choice of the coordinator ranks that with readiness. Requiring a majority for readiness was rejected, because such a node still saves uploads. Demoting it after failed steps was rejected too: it would take the role back every 30 s.

## Cost

One more field in a node's status.

## Test

`tests/faults/test_partial_partition.py`.

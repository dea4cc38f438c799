# The caller names the proxy set of an array

## Problem

An array has no image IDs, and two proxy sets can have one shape. Up to 0.4.0, an array had the order of the set that the site had *accepted*. That was a last-writer-wins register, replicated between the cluster and each of the site's state directories. After a restore, the SDK also compared an array with the teacher in each candidate order.

More than ten bug notes concern that register, and one case stayed open: a machine that had never seen a lost acceptance got labels in the earlier order. No replication can fix it, because the order is a property of the site's program, and neither copy is written by that program.

## Options

| Option | Result |
|---|---|
| Keep the register, and add a guard | The open case has no evidence to check |
| Select the set by the array's shape | A reordering has the same shape, so it would work until the one update on which it is wrong |
| Always require a name | It breaks every array program, although most clusters have one set |
| **Require a name once a second set can exist** | Chosen. It deletes two routes, the merge rules, the write limit, the correlation check and three guards of a running `Client` |

A second set can exist if the cluster or the state directory knows one, or after a restore or an acknowledged fork. A pending fork does not count: it may be dismissed, and every site with arrays would have lost rounds to it. A program that ever ran while a second set existed was refused then, so it already has a name.

## Wrong guesses

**"Without a name, use the newest set."** That breaks programs that use image IDs. Their tables have withdrawn rows and lack added ones, `get_batch` raises for withdrawn images, and a learner gets images that the site has not fetched. So the default for such data is the set that the site last scored. A table is read on the first known set that it fills, beginning with that one.

**"That set follows from the last upload's record."** Those records leave etcd with their round, and the SDK converts a body to the round's set, so `Petrel-Proxy-Set` does not tell. An upload now names it in a second header, and its commit writes one integer if it has changed. An upload without that header changes nothing: the SDKs of 0.2.0 to 0.4.0 take the order of their arrays from the reported set, and would silently follow their own converted body.

**"`get_batch` uses IDs, so it is safe."** Its columns are positional. Without a name, it is refused if the default set has moved a finding, so its columns always extend those of the first set.

## Cost

After a restore, every site with unnamed arrays must add one option. The operator sees that a site has moved on only at its next upload. The agent needs no name, because it hands the set to `predict`; a learner that ignores that argument must run with `--proxy-set-id`.

The first unnamed table on a new set is read twice. With 1,000,000 images x 20 findings in Parquet, that upload took 2.2 s of the site's CPU time, and 0.7 s with a name (one run each, on a loaded machine).

`tests/client/test_array_order.py` checks every cell through random updates and restores.

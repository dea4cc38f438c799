# Runs on the reference cluster

`docs/performance.md` has the figures of commit cc6146f. This entry has what they do not show.

## What went wrong in the runs

- The first run with the SDK took 85 to 110 s for a burst, twice as long as 039d992. Each of the 600
  sites first downloaded 14 MB of image IDs, which staggered their starts, and one slow machine saved
  9 uploads while the others saved 60 each. The generator now shares the IDs, and slow gateways send
  waiting uploads elsewhere (`upload-path.md`).
- The third destruction of the coordinator came 31 s late, after the publication. That round was
  healthy (teacher wait p99 3.6 s), so the row has two runs.
- The realistic rows were not alternated with 039d992, whose generator cannot drive the SDK. Its 7.1
  to 7.4 s are from other machines, with one `PUT` per site.

## Wrong guesses

- Nodes used 1.1 to 1.2 of their two cores while combining, so we suspected the scheduler. Pinning the
  two threads changed nothing: 0.23 to 0.27 s against 0.21 to 0.34 s for 28 shards on idle nodes.
  The same shards take 0.8 to 2.4 s in a round, so the time is outside the kernel.
- We suspected the 60 ms round trip of the slow first burst. Removing it changed nothing.

## 5,000 sites

Receipts per minute from the start: 89, 16, 20, 71, 263, 2,046, 1,806, 136, 1, 2. Each node saved almost
nothing for four minutes and then drained quickly, except one, which had saved 17 when the run was
stopped. Its sites never moved to another node, because it answered their probes.

The cause is not established. By reading, 555 uploads per gateway exceed the buffer budget, so each
batch spills to disk, and every upload reaches the 10 s limit on waiting, which turns shortest
remaining first into round robin. It was later reproduced on loopback and fixed (`public-port.md`).

## Untried

| Miss | Idea |
|---|---|
| Close to publish, and a lost node | Tried since: `teacher-wait.md` |
| Burst | Leave the slowest node out of new stripes; gateway processes (`all-cores.md`) |
| CPU and idling | Fewer linearizable reads per upload; etcd's probes (`control-plane.md`) |

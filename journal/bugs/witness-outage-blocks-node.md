# An unreachable witness delayed etcd's restart, and ended restarting nodes

Two models found the two effects on 9c76ab69.

## How it showed

With 24 tasks on 2 cores and a store that did not answer, no node served for 82 to 85 s after a crash of etcd, against 4 s. `cluster restart` made every node exit if the store's name had 8 addresses.

## Cause

The requests ran in asyncio's default pool, which the etcd supervisor also uses, and which the exit joins. Their timeout applies to each address, so it bounded nothing.

## Fix

Each request runs in a daemon thread, like [a name lookup](dns-timeout-stops-cluster.md), and a task has one at a time. All tasks share one client, which is created in such a thread. A pool of their own was rejected, because Python joins it at exit too.

## Cost

Up to one waiting thread per task during an outage.

## Test

`test_hung_requests_block_neither_other_threads_nor_the_exit` in `tests/admin/test_witness_faults.py`. It uses the new class, so only the finders' two scripts show the failure on 9c76ab69. Both now pass. The script of the restart first required `petrel status` to succeed during the outage, so it was run without that step.

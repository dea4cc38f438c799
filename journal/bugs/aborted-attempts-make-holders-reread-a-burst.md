# A few aborted attempts made the holders read a burst back from their disks

**Found by** a profile of one healthy node in a national round. The verification of fragments had 31% of its byte workers' samples, which include waits for the disk. Appending them had 10%.

**Cause.** Deallocating an aborted attempt changes the modification time of its logs. The next append then starts a new generation, and a holder must verify each upload that spans two generations, past the page cache, before the receipt. [fragment-logs.md](../fragment-logs.md) accepts that as a single verification. But 235 of that round's uploads began again, spread over 45 s, and the deletion runs every second.

**Fix.** While a round has four live attempts or more, a node keeps its aborted ones, up to an eighth of all. A node with a full disk keeps none.

**Rejected, by reading.** The deleter could tell the workers which modification times are its own. A truncation or an overwrite at the same moment would then go unnoticed.

**Figures.** `experiments/paced_burst.py --sites 70 --restarts 4 --cores 0.25` uploads 1,050 MB, on a shared machine. Its times varied too much to compare, and the fix has not run at full size.

| Deletion | Read from disk by the byte workers, MB |
|---|---|
| At once | 182, 349 |
| Postponed while any node reports waiting uploads | 413 |
| **Postponed while attempts are live** | 39, 0 |

The second row was the first fix. That signal probably drops to zero for moments, and each then deletes everything.

**Test.** `tests/server/test_fragment_deletion.py`.

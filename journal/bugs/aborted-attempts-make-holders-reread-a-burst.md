# A few aborted attempts made the holders read a burst back from their disks

**Found by** a profile of one healthy node in a national round. The verification of fragments had 31% of its byte workers' samples, which include waits for the disk. Appending them had 10%.

**Cause.** Deallocating an aborted attempt changes the modification time of its logs. The next append then starts a new generation, and a holder must verify each upload that spans two generations, past the page cache, before the receipt. [fragment-logs.md](../fragment-logs.md) accepts that as a single verification. But 235 of that round's uploads began again, spread over 45 s, and the deletion runs every second.

**Fix.** While uploads wait at any node or a round awaits its publication, a node keeps the aborted attempts, up to an eighth of the round's attempts. A node with a full disk keeps none.

**Rejected, by reading.** The deleter could tell the workers which modification times are its own. A truncation or an overwrite at the same moment would then go unnoticed.

FIGURES

**Test.** `tests/server/test_fragment_deletion.py`.

# After a disk stall, a node served no old version

**Found by** a model that tested storage.

**Symptom.** After a stall of 45 s, a download of an old version got no byte for 179 s.

**Cause.** The pause after a computation was four times its elapsed time, which included the stall.

**Fix.** The pause is at most 4 s. The like pause after screening is capped too.

**Cost.** If computations take over a second, they may use more than a fifth of a core.

**Tests.** `test_stall_does_not_lengthen_the_pause_after_a_computation` in
`tests/server/test_old_version_queue.py`.

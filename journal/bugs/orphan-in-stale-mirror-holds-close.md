# An attempt of an earlier process held the close for a whole window

**Found by** a model that cut a restarted node off from etcd at its first answer. The round closed 130 s after its deadline, with a window of 130 s.

**Cause.** The node recorded the loss of each earlier process's attempt at every poll, so its 60 s never ended while the mirror still listed the attempt.

**Fix.** Each counts once. The same case then closed after 60.3 s (one run), as for any upload whose node is silent at the deadline.

**Test.** `test_orphan_in_a_stale_mirror_is_awaited_only_for_the_retry_time`.

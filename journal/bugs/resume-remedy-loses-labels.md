# Resuming the advised number of sites published a version without labels

**Found by:** a model that tested the fixed remedies.

**How it showed:** Of 60 sites, 40 were suspended, and one active site sent a constant. The remedy said
to resume at least 4. With 4, the round closed at once, and its version had no label.

**Cause:** That number counts uploads, and a round with every active site's receipt closes without
screening.

**Fix:** The remedy pauses the rounds, resumes every site with correct uploads, and ends the pause.
That alone still gave an empty version to an operator who resumed only the minimum. So while
suspended sites have saved uploads, a round with every active site's receipt now waits for the
screening, and stays open if it would replace the trusted labels with none. The status says so at
once. The deadline's stricter condition was rejected here, because one faulty upload could then hold
a round that has a quorum. Without resumable uploads, the round still closes whatever screening finds.
A model that tested this change found that it also held round 1 of a network with only provisional
labels, so the condition now lapses before the first version.

**Cost:** Two more commands. Such a close waits for one screening, and is an exception to the rule
that every active site's receipt closes a round: without a quorum it waits for the operator.

**Test:** `test_round_that_suspensions_block_is_remedied_by_resuming` and
`test_resuming_the_fewest_sites_publishes_no_empty_version` in
`tests/admin/test_round_quorum.py`.

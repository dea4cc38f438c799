# Resuming the advised number of sites published a version without labels

**Found by:** a model that tested the fixed remedies.

**How it showed:** Of 60 sites, 40 were suspended, and one active site sent a constant. The remedy said
to resume at least 4. With 4, the round closed at once, and its version had no label.

**Cause:** That number counts uploads, and a round with every active site's receipt closes without
screening.

**Fix:** The remedy pauses the rounds, resumes every site with correct uploads, and ends the pause.
The close itself is unchanged, so an operator who resumes only the minimum can still get an empty
version. An expected failure shows that.

**Cost:** Two more commands.

**Test:** `test_round_that_suspensions_block_is_remedied_by_resuming` in
`tests/admin/test_round_quorum.py`.

# The status offered `--confirm-repeated` without saying what it confirms

**Found by:** a model that read the remedies.

**How it showed:** After a recovery, the operator repeats a suspension, and a closed round has that
site's votes. The pause's remedy then spoke only of those votes, but its command still confirmed that
every lost revocation had been repeated.

**Cause:** The text on suspended votes replaced the request to repeat the lost changes.

**Fix:** The remedy has both texts.

**Cost:** None.

**Test:** `test_pause_with_suspended_votes_still_says_what_its_command_confirms` in
`tests/admin/test_lost_changes.py`, which supplies the votes to the pure function.

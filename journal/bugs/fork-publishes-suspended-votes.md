# An acknowledged fork published the votes of suspended sites

**Found by:** a model that tested the fixes of recoveries.

**How it showed:** A rollback undid two suspensions, and a round closed during the fork. The operator
repeated the suspensions and acknowledged the fork, which published that round with both sites' votes.

**Cause:** The acknowledgement compared unpublished rounds with the tokens, proxy sets and settings,
but not with the suspensions and rosters that their closures fix.

**Fix:** It also pauses if a closed round counts a vote that a close would now ignore.
`round resume --confirm-repeated` makes the same check.

**Cost:** The operator must abandon such a round, or accept it with `--publish-suspended`.

**Test:** `test_acknowledgement_pauses_if_a_closed_round_has_withdrawn_votes` in
`tests/admin/test_lost_changes.py`.

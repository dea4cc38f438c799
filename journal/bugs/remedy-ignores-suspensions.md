# A remedy discarded uploads where resuming sites would do

**Found by:** a model that tested the dashboard in a browser.

**How it showed:** With most sites suspended, the remedy lowered the noise and abandoned the round.
That discarded 57 uploads, and raised epsilon from 22 to 50.

**Cause:** `find_remedy` took the number of active sites for the size of the network.

**Fix:** It offers `petrel site resume` whenever that suffices, and counts the saved uploads of
revoked sites. Otherwise it offers enrolment first, and then the smallest change of settings that
lets the next round close, sized for all enrolled sites. It says how many uploads that discards.

**Cost:** None.

**Test:** `tests/admin/test_round_quorum.py`.

# A repeated retraction published withdrawn images again

**Found by:** a model that tested the fixes of recoveries.

**How it showed:** After a rollback, the operator repeated an update that withdrew 112 of 512 images,
and then a retraction. The replacement labelled all 512.

**Cause:** A replacement has the proxy set of the next round to publish, which had closed before the
update was repeated. Only the later confirmation checked that round.

**Fix:** Until the recovery is confirmed, the retraction is refused, and names the round to abandon.

**Cost:** The retraction waits for that step, or for the confirmation.

**Test:** `test_repeated_retraction_publishes_no_withdrawn_image` in `tests/admin/test_lost_changes.py`.
The finder's script exits with 2 at the new refusal. A copy that then abandons the round passes.

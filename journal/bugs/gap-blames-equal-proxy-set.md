# The status blamed a gap on an earlier proxy set that lacked nothing

**Found by:** a model that tested the teacher.

**How it showed:** After an update was undone, a gap from ordinary abstentions had the `gap_reason`
`proxy_set`, although every site was on the newest set.

**Cause:** The report compared the numbers of the sets. An undo, a withdrawal and a new order all
give a higher number without an added image.

**Fix:** A site explains a gap only if its set lacks the finding or some of the round's images.

**Cost:** The report of a version loads one mapping for each earlier set that a site still has.

**Test:** `test_gap_is_due_to_an_earlier_set_only_if_that_lacks_images` in
`tests/admin/test_proxy_set_gaps.py`.

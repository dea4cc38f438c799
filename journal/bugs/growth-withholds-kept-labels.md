# Tenfold growth of the proxy set withheld the labels of the kept images

**Found by:** a model that tested the teacher.

**How it showed:** An update added 27,000 images to 3,000, and the sites had not accepted it yet. The
next version had none of the 6,000 kept labels, and the update could no longer be undone.

**Cause:** The sample comes from the round's set, and screening drops a site that votes on under an
eighth of it.

**Fix:** After the first version, `proxy-set update` refuses a set that is over six times as large
as the part that the sites have accepted, unless the other sites keep every quorum. Sites within
the fault budget cannot block an update, and an undo is never refused. Before the first version
there is no label to lose, and `gap_reason` is then `proxy_set`.

**Rejected, without a trial:** A lower threshold would calibrate the sites on too few images: growth
from 3,000 to 1,000,000 leaves 6 kept images in the sample. A sample of only the accepted images
would make the secret pool depend on what the sites do.

**Cost:** A larger growth takes several updates, with an acceptance after each.

**Test:** `test_growth_that_would_withhold_the_kept_labels_must_come_in_steps` in
`tests/admin/test_proxy_set_gaps.py`.

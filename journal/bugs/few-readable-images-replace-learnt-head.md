# A few readable proxy images replaced the learnt head

**Found by** a model that tested the clients.

**Symptom.** After an update and `set-images` had withdrawn all but 40 of a site's 2,000 images, its
unvalidated `best/` fell from an AUROC of 0.890 to 0.683, and with 200 images from 0.891 to 0.691.
The [earlier fix](few-labels-replace-learnt-head.md) held only without `set-images`.

**Cause.** Four steps assumed that the images are readable. The projection came from the remaining
ones, and the learnt head was reduced to it. An unreadable image with a label got no stand-in. The
stand-ins had the directions of the remaining images alone. The ridge penalty pulled every other
direction to zero: in 50 fits on 200 labels, a weight that no label affects went from 1.66 to 0.01.

**Fix.** If some images are unreadable and fewer than 1,024 remain, the projection keeps every
component, so the teacher's head and the private images lose nothing. Unreadable images get
stand-ins in all directions, and the penalty is centred on the earlier fit where the stand-ins
outnumber the labels. The projection's sample is drawn from the readable images; before, it could
miss all of them. The two cases now end at 0.890 and 0.885, in one run each.

**Rejected, not measured.** Saving no checkpoint would stall a site that can never read half of its
images. Storing the last good projection would not help a checkpoint of 0.5.0. The earlier index's
digests would keep withdrawn images in use.

**Cost.** Loading the features makes one more pass over the cache, at 22 µs of CPU time per image.
With every component of a 768-dimensional backbone, a private fit on 5,000 images takes 0.94 s per
finding instead of 0.12 s.

**A regression.** The first fix kept every component below 1,024 readable images. A model that tested it with 784 dimensions found that one bad
file among 1,000 cost 0.09 in AUROC, because the fit then interpolated the labels. The finder's backbone had exactly 256 dimensions, and hid that.
The limit is now 256 images, whose principal components span them anyway. Between 256 and about 1,000 remaining images, a head again loses
what lies outside those components: 0.928 to 0.889 with 800. A prototype that adds the previous head's direction to fewer components kept 0.926.

That loss was [fixed later](head-overfits-few-proxy-images.md).

**Open.** Each fit starts from the previous one, so the head slowly overfits the few labels. On
synthetic images with noisy labels, its weights had moved by 1%, 9% and 17% of their norm after two
rounds on 40, 200 and 600 images, and by 11%, 51% and 24% after 50. Before the fix, it was 94% and
68% after two rounds on 40 and 200. A fixed earlier fit would end this drift, but a site with few
labels could then never leave a wrong early teacher.

**Tests.** `tests/learner/test_unreadable_proxy_images.py`.

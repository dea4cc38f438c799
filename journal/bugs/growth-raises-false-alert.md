# A large growth of the proxy set raised a false `sudden_change`

**Found by:** a model that tested the server's fixes, on a real node.

**How it showed:** The set grew from 1,000 to 40,000 images in round 1, and most sites did not accept it.
Findings with a prevalence of 1% then raised `sudden_change` in 2 of 3 runs, with unchanged uploads.

**Cause:** The baseline's sample followed the new set, so only about 200 of its 8,192 images had labels.
Those often included no positive, and the distance then measured the negatives' noise against their own
small deviation.

**Fix:** The kept images get at least an eighth of the sample. They are also drawn at random from the old
sample: its first rows were taken, which after two additions were mostly the oldest images.

**Cost:** After a growth of over eight times, the added images have 7,168 sampled cells instead of up to
8,000.

**Test:** `tests/history/test_baseline_conversion.py`.

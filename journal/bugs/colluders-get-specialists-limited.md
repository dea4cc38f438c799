# Colluders had honest specialists limited

**Found by** a model that tested the fixes of the rule.

**How it showed.** 15 colluders of 100 sites raised 100 images that only 5 honest sites scored. The scan limited those 5 on every finding, and no colluder.

**Cause.** The fix for colluders on added images gave each abstention the deviation of the image's majority, which was the colluders.

**Fix.** Only images with more votes than twice the fault budget are imputed. The others have no trusted label.

**Cost.** None. The imputation itself had raised the peak memory with 6,000 sites from 929 to over 1,120 MiB, which failed `tests/faults/test_memory_limits.py`. In batches, it was 982 MiB.

**Test.** `test_colluders_who_outnumber_the_other_voters_of_an_image_get_none_of_them_limited` in `tests/aggregation/test_added_images.py`.

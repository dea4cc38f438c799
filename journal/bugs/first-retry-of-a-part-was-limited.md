# In partial rounds, a site's first retry got 429

**Found by** two models, which tested the tasks and the clients.

**Symptom.** With 1,000,000 images at 1/20 and one cut connection per site, an idle node refused six of eight
first retries.

**Cause.** The attempt budget compared a body with the cells of the whole set. A complete part therefore
counted as sparse, which uses up all three free attempts, and each further one was charged 20 times its cost.

**Fix.** A body that names a part is measured and charged by the cells of the round's part. The count of parts
is the round's, so a header cannot lower the charge.

**Test.** `test_complete_body_of_a_part_has_three_free_attempts`.

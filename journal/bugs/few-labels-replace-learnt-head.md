# A teacher with 20 labels replaced the fit of a complete one

**Found by** a model that tested the clients.

**Symptom.** After two updates left 20 of a download-only site's 2,000 images, its `best/` fell from
an AUROC of 0.96 to 0.72, with a healthy `health.json`. With no image left, it kept 0.96.

**Cause.** From 16 labels on, 257 weights were fitted anew, and the earlier fit was discarded. A site
without labels cannot validate the result.

**Fix.** Below 1,024 published labels of a finding, the earlier fit's logits stand in for withheld
ones, up to that total. In one run of the same case, the AUROC went from 0.964 to 0.963. The fit of a
complete teacher, or of one with 1,024 labels, is unchanged.

**Rejected, not measured.** Standing in for every withheld label would slow each partly published
finding. A higher minimum would keep a small proxy set from teaching anything.

**Cost.** A finding with few labels follows a changed teacher over several rounds. The accuracy
benchmarks fit each teacher without a previous head, so they do not measure that.

**Test.** `test_few_labels_do_not_replace_the_fit_of_a_complete_teacher`.

# After a restore, reports omitted receipts and the drift alert weakened

**Found by.** A model that read the code for other uses of numbers as counts.

**How it showed.** `petrel report` listed no receipt from before a restore. The drift alert's limit,
which grows with the count of versions, went to its maximum.

**Cause.** Both took a difference of round or version numbers for a count.

**Fix.** The report pages by round ordinals. The drift baseline subtracts the numbers between each
version and its parent.

**Cost.** One field in the stored baseline.

**Test.** The last two tests of `tests/admin/test_number_jumps.py`.

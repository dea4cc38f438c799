# A round with many abstentions closed, and its version had no label

**Found by:** a model that tested the fixed close.

**How it showed:** Of 60 honest sites, 26 uploaded, and each abstained on half of the images.
`petrel round close` without `--allow-empty`, and also the deadline, replaced a full teacher with an
empty one.

**Cause:** The screening counted the sites of a finding, and not the votes of a cell.

**Fix:** A finding has a quorum only if the counted votes on one sampled image reach the cell's quorum.

**Cost:** A round whose only cells with a quorum lie outside the sample waits for more sites or for
`--allow-empty`. One sampled cell suffices, so coverage can still fall far. The close's time now also
depends on which images are sampled, by one bit for each screening.

**The same mistake elsewhere:** The deadline skipped that condition if `round.min_uploads` was set, and
read no vote with `aggregation.enable_screening=false`. Both now count the votes, so a round without
screening also reads its sample before the close. [Two closes](complete-round-without-quorum.md)
can still give no trusted label.

**Test:** The two tests with `abstentions` in their names in `tests/admin/test_round_quorum.py`.

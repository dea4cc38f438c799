# One omitted finding kept a round open although the wait protected nothing

**Found by:** a model that tested [the wait for omitted findings](one-plausible-finding.md), which
introduced this bug.

**How it showed:** Of nine sites, four uploaded with `round.min_uploads=4`, and one omitted a finding.
The round stayed open past its deadline, whereas four full uploads closed it without a trusted label.
With the default minimum, the same happened to a finding with three of its six approved sites offline.

**Cause:** The wait ignored that a minimum below the default accepts provisional versions. It also did
not check that the omitted votes would complete the finding's quorum.

**Fix:** The round waits for no finding if the minimum is below its default, nor for a finding that
would lack a quorum even with the omitted votes.

**Cost:** With a lowered minimum, a faulty site can cost a finding its trusted labels.

**Test:** The two tests with `does_not_delay` in their names in `tests/admin/test_round_quorum.py`.

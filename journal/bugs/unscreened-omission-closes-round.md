# Without screening, one upload that omitted a finding removed its trusted labels

**Found by:** a model that tested [the wait for omitted findings](one-plausible-finding.md).

**How it showed:** With `aggregation.enable_screening=false`, six of nine sites uploaded, and one omitted
a finding. The round closed, and that finding lost its trusted labels. With screening, it stayed open.

**Cause:** Without screening, the combining rule counts a site that has no vote on a finding, so the
close saw no omission.

**Fix:** For the close, an upload omits a finding if it has so few votes that screening would call it
abstaining, whether screening is on or off. The combining rule is unchanged.

**Cost:** Such a round waits for another upload or for `petrel round close`, as it does with screening.

**Test:** `test_omitted_finding_closes_no_round_without_screening` in `tests/admin/test_round_quorum.py`.

# After a retraction, the status omitted a withheld finding

**Found by** a model that reviewed the status.

**How it showed.** A retraction followed a proxy-set update that added a finding. The replacement
withheld that finding, but the status listed neither it nor its gap.

**Cause.** The status listed the findings of the version's round, and a replacement has the proxy set
of the next round.

**Fix.** The status appends the added findings, with the gap reason `retraction`.

**Cost.** None.

**Test.** The second test of `tests/history/test_retraction_reports.py`.

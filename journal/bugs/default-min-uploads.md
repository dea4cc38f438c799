# The default minimum of uploads was below the quorum

**Found by:** a model that tested the teacher.

**How it showed:** With 600 sites and 200 honest uploads, the round closed at its deadline and
published no trusted label.

**Cause:** The default of `round.min_uploads` was 2b + 2, which is 182, while the rule also asks for
8/3 of the likely faulty sites. Uploads also counted in total, although a quorum is needed per
finding.

**Fix:** The default is the smallest count that satisfies the rule's own `get_trusted_vote_count`:
206 of 600. With the default, the deadline also needs one finding on which a quorum passes. The
quorum of a full round, 240, was rejected: it would hold rounds open that can give trusted labels. A
quorum on every finding was rejected, because one rare finding would stop all rounds.

**Cost:** Large networks wait for more uploads. If every finding of a network is provisional through
abstentions, its first round needs all sites, `petrel round close` or an explicit
`round.min_uploads`.

**Test:** `tests/admin/test_round_quorum.py`.

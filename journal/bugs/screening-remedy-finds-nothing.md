# The `screening` remedy sent sites to a report that could not show their problem

**Found by** a model that tested the teacher's reports, as a lead. On a real node, constant scores withheld a
finding for three rounds. The remedy's `petrel report` then said "No lasting problem is known".

**Cause.** The report compares uploads with trusted labels, and a withheld finding has none. It must not use
the screening's results, which would reveal the secret pool.

**Fix.** The remedy asks the sites to check their model and column, and offers `petrel validate`, which
finds constant scores without a teacher. A report without problems says what it did not check.

**Cost.** While a finding is withheld, no command of a site can detect uncorrelated scores on it.

**Test.** The second test of `tests/admin/test_gap_remedies.py`.

# The requests of a stolen token made `operator recover` time out

**Found by** a model that tested the access control.

**How it showed.** 99 tokens repeated a request that changes nothing, on 198 connections. Four
recoveries in a row failed after 16 s each.

**Cause.** All operator actions conflict on one record, and the recovery was one of 199 equal
competitors.

**Fix.** Each node runs the actions without a proof of the cluster key one at a time, and pauses after
each for four times its duration, up to 0.5 s.

**Cost.** Consecutive actions of tokens are slower. A thief who has also recorded a signed request can
repeat that one without a pause.

**Test.** `test_action_with_the_cluster_key_competes_with_one_action_of_tokens` in
`tests/metadata/test_request_transactions.py`.

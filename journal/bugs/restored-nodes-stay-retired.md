# After a restore from before a node move, no client tried the restored nodes

**Found by.** A model that tested the operator's tools.

**How it showed.** The only node was moved, and the cluster was later restored with an older cluster
directory. The node was ready at the endpoint in the credentials, but every client failed with `no
endpoint answered`.

**Cause.** A client dropped the retired endpoints of its stored list for good.

**Fix.** When no current endpoint answers, the client asks the retired ones for a newer signed list.
The report proposed to keep them as a last choice for all requests, which would send tokens and
uploads to a removed machine.

**Cost.** During a total outage, one request a minute to each retired endpoint. A silent one delays
the next retry by a few seconds. Earlier SDKs need their stored list deleted.

**Test.** `test_retired_endpoint_is_asked_for_a_newer_list_once_no_other_answers` in
`tests/client/test_endpoint_list.py`.

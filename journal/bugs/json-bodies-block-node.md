# Large bodies on the seen routes slowed every upload

**Found by** a model that tested access control.

**Symptom.** Six sites sent 1 MiB lists to `/v1/endpoints/seen`, and a small honest upload took 16
to 25 s.

**Cause.** The finder measured 87 ms on the main event loop for one body, which was charged as 0.4
ms. A presented manifest was also encoded again for each key generation.

**Fix.** A JSON body is charged to its token at 0.2 microseconds per byte, and is parsed only once
that is paid. A site's body has at most 256 KiB. A manifest's signed message is built once for all
keys.

**Rejected.** A thread would not help, because the JSON libraries hold the interpreter lock.

**Cost.** Large bodies wait: by calculation, 2 s for an operator's 1 MiB.

**Tests.** `test_sender_of_large_json_bodies_waits_for_their_cost` in
`tests/server/test_request_limits.py`.

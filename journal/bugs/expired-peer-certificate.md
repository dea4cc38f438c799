# Expired peer certificates were reported as lost nodes

**Found by** a model that tested access control.

**Symptom.** After a restart with expired peer certificates, each node said that the others did not
answer, and advised declaring their disks lost. Before the restart, the status said that a certificate
"expires in 0 seconds", and advised restarting one node at a time, which stops the cluster.

**Cause.** A node did not compare its own `peer.crt` with the clock.

**Fix.** An unready node with an expired `peer.crt` gives that as its reason, and logs it at its start.
The status calls an expired certificate critical, and says to restart those nodes together. A renewed
node still reports its expired peers as silent; their own reasons name the cause.

**Cost.** `petrel status` exits with 1 from the expiry on.

**Test.** `admin/test_expired_certificates.py`.

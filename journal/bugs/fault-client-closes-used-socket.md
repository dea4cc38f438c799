# The fault suite's client closed a socket that a transport still used

**Found by** a run of `.ci/run` on a heavily loaded machine. The final reads of
`test_promises_hold_under_faults[9-coded-0]` raised "File descriptor 24 is used by transport" in the
test's own process, so its history was never checked.

**Cause.** `_hold_unread_connection` lent its socket to a TLS transport. If the task is cancelled just as
the handshake ends, asyncio starts a graceful shutdown, and the transport stays registered. The function
closed the socket meanwhile, and the next connection got the same descriptor.

**Fix.** The transport gets a duplicate of the socket. The workload, limits and seeds are unchanged.

**Test.** A script cancelled the function after 0 to 24 iterations of the event loop. The sixth gave that
error before the fix, and none did afterwards. Cancellations before the handshake's end, the first guess,
never gave it. `tests/faults/test_hostile_traffic.py` forces that cancellation. A model that did not
write the change measured the same held time and queued bytes on a real node before and after it.

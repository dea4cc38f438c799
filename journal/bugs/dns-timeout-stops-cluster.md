# The name lookups of one dead node stopped all others

A model that tested recoveries found it on 9c76ab69.

## How it showed

A node died together with its name server. About 90 s later its exclusion restarted etcd on the others, and none served again while those lookups timed out.

## Cause

A connection attempt abandoned its lookup after 3 s, and the next began 0.25 s later. libuv runs two lookups at a time and cannot cancel one, so lookups of 10 s filled its queue. uvloop sends every connection through that queue, even one to the node's own etcd on loopback.

## Fix

`rpc/resolver.py` keeps at most one pending lookup for each peer, in a daemon thread of its own. An attempt uses the last known addresses at once, and its lookup serves the next attempt. The address to which etcd binds is resolved once per process, like those of the node's other ports.

| Option | Outcome |
|---|---|
| A larger libuv pool | The finder's script passed with 64 threads, but that only moves the limit: the queue grows with the number of lost names |
| One shared lookup per host, without known addresses | Rejected by reading. If the first name server is lost, every lookup of a healthy peer takes 5 s. A peer needs two connections in a row, each within 3 s, so it would never become reachable |
| A thread pool | Rejected: a region has nine names, and Python waits for a pool's threads at exit |

etcd resolves its peers' names itself, so its members still need DNS for the healthy nodes.

## Cost

After a peer's address changes, one attempt goes to the old one, for at most 3 s.

## Test

`tests/faults/test_dns_outage.py`, with glibc's resolver and a DNS server of its own. Both tests fail on 9c76ab69. The finder's script, on three real nodes, passes.

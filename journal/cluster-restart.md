# Restarting all nodes together, and reloading certificates

## The restart

Every upgrade so far has changed the peer protocol. One node by node gave no receipt from the third node's stop until the fifth served: 123 s at an operator's pace.

| Option | Why not |
|---|---|
| Speak two protocol versions | It keeps code for old nodes in every method |
| Exit, and let the service manager start the node | It adds `RestartSec`, and `cluster up` and `node run` have no manager |
| **Each node executes the installed release in its own process** | Chosen. The restart after a branch already worked in that way |

- **The check imports the server in a child process.** Reading the package's version alone would accept a half-installed release, and stop the whole cluster. The import also warms the page cache.
- **A quiet moment** has no round that awaits publication, and no live upload attempt. Sites that upload without a pause would postpone that for ever, and so would a backlog that never empties, so both stop counting after the first publication since the command began.
- **The request names the nodes' start times,** so a repeated or delayed copy restarts nothing.
- **It refuses while a node that is not absent is unready,** because the recovery after the restart would wait for that node.

`python benchmarks/restart.py 3 5 9` reads the open round from every node during three restarts. All nodes shared three cores of a busy machine, with a nearly empty database.

| Nodes | Until the first node answers again, s | Longest gap of one node, s |
|---|---|---|
| 3 | 5.3 to 6.0 | 5.6 to 6.5 |
| 5 | 4.9 to 6.4 | 6.2 to 7.0 |
| 9 | 9.0 to 9.3 | 10.3 to 11.4 |

Under the fault suite's load, three nodes gave no answer for 5.6 and 7.8 s. The restart of 27 nodes across regions, a database of 6,000 sites and a migration are not measured. The tests restart into the same release; no earlier one has the command.

## Certificates

etcd already reads its certificate and key at each handshake. The node's own contexts are created in several places, some inside aiohttp and the workers. `rpc/reloading_context.py` is an `SSLContext` that hands each new connection to the newest real context, and compares the files at most once a second, when a connection arrives. So there is no loop, and no caller changed.

Calling `load_cert_chain` on the live context is shorter, but OpenSSL keeps one certificate per key type, so an RSA certificate would not replace an ECDSA one. A failed load also leaves that context without a usable key, and the files never match between the copy of a certificate and that of its key.

A new peer authority still needs a restart, because etcd reads that file only at its start.

# The metadata store

## Problem

Three promises need one order of events that survives any minority of 3 to 27 nodes: an upload counts in exactly one round, a closed round's receipts never change, and no reader sees an older teacher version than it saw before. The volume is small, two writes per upload, but the reads are on the critical path: at publication, every site asks for the latest version and then for a file.

Figures marked *prototype* come from experiments that preceded the product: etcd 3.4.16 on loopback, 1 KB values, all members and the client on two cores of a busy host, so throughputs are lower bounds. The product's choices below were reasoned, not compared by measurement.

## The store

| Option | Assessment |
|---|---|
| Consensus written in Python | Not built. It would share an interpreter with the data path, where a burst delays heartbeats, and its correctness would be ours to establish. |
| An external database | Not built. The operator would have a second system to make as fault-tolerant as the first. |
| **One etcd member per node, all voters** | Chosen. A metadata quorum then exists exactly when enough nodes are left to hold the data. |

| Members (*prototype*) | Transaction p50 / p99 | Transactions per second, 64 clients | Memory per member | Leader failover |
|---|---|---|---|---|
| 3 | 3.2 / 6.2 ms | 1,056 | 30 MiB | 1.0 to 1.8 s |
| 9 | 8.1 / 18.5 ms | 582 | 40 MiB | 1.1 to 1.3 s |
| 27 | 23 / 147 ms | 171 | 71 MiB | 1.1 to 1.2 s |

Five voters would be faster on 27 nodes, but three lost nodes could then stop a cluster that promises to survive 13. The price is calculated from the table: the 2,000 transactions of 1,000 uploads take about 12 s at the 27-member rate, spread over the burst. Idle members also cost CPU, 1.6% to 3.3% of a core each (*prototype*).

The wrong guess was that etcd is safe by itself. In the *prototype*, one member restarted from an empty or old directory, with the leader down and the third member lagging, erased all 20 committed receipts. [The restart rules](restart-rules.md) answer that.

## The client

| Option (*prototype* survey) | Result |
|---|---|
| aetcd 1.0.0 | No mutual TLS; cannot add or promote a learner |
| etcd-client-py 0.5.1 | No mutual TLS and no membership calls |
| etcd3gw 2.8.0 | Blocking; membership only through raw requests |
| **etcd's JSON gateway over aiohttp** | Chosen: it covers everything, in one short module |

The *prototype* found four pitfalls of the gateway, which shaped `metadata/etcd_client.py`:

| Pitfall | Response |
|---|---|
| A request sent during a failover blocks for 7 s | A 2 s timeout, and transactions that can be repeated |
| Without a quorum, a watch is silent | The `hasleader` header, which makes it fail |
| A response is limited to 4 MiB, and a transaction to 128 operations | Ranges are paged at one revision; an operator's request names at most 50 sites |
| Default values are omitted, so a failed comparison has no `succeeded` | An absent member is read as its default |

## Reads and transactions

| Option | Cost |
|---|---|
| Read keys from etcd in each request, and write each transaction's comparisons by hand | A JSON range request per site request, and the whole round's receipts per scheduling step. A forgotten comparison is a silent safety bug. |
| Cache with an expiry time | A stale node could report an older version, and safety would depend on a clock. |
| **A watch-fed mirror with optimistic transactions** | Every node holds every key in memory. |

With the mirror, a linearizable read is one request for the current revision, shared by all readers who arrived before it began. Long polls wait on the mirror and send etcd nothing meanwhile. A decision is a pure function whose reads become the comparisons, so `tests/metadata/test_protocol_model.py` can run the real decisions against a simulated etcd.

Two details took care. The mirror covers all keys, not only Petrel's tables; otherwise a write elsewhere would raise etcd's revision to one that the mirror never reaches. And etcd cannot compare "no key of this range was deleted", so a table read conflicts with creations and updates only. A decision that depends on a record's presence reads that key.

## etcd's CPU and memory

Idle members used 7% of a core each, twice the prototype's figure. Four loops per node made a linearizable read every second and the quorum check two, and each read makes the leader contact every member. Measured alone on 9 members, a read cost about 4 ms of CPU over all members and a write about 12 ms. At the start of a burst, each concurrent transaction also opened its own TLS connection.

- The loops now consult the mirror, and read linearizably only before a deletion or after a change. The repair scan relies on one read after each increment of the storage epoch.
- The quorum check reads only if no read has succeeded for 5 s, a read or the watch has failed, or the member has no leader.
- A node has two transaction requests in flight. Those that wait are nested in one request, unless one reads or writes a key that an earlier one writes: etcd evaluates all nested conditions before any write.

Nine nodes on 8 cores of a loaded machine, three alternating runs; the round has 600 uploads of 20,000 images, and the figure is that of the second round. The idle row is the gain of the first two changes. The other rows are the gain of all three, and the memory row also that of `GODEBUG=madvdontneed=1`.

| | Before | After |
|---|---|---|
| Idle, percent of a core per member | 8.2, 5.8, 9.2 | 4.0, 4.1, 4.6 |
| etcd's CPU per round, core-seconds | 21.6, 21.8, 21.6 | 14.1, 14.6, 14.2 |
| Burst, s | 10.5, 10.6, 10.1 | 8.8, 8.6, 8.3 |
| Peak resident memory of a member, MiB | 163, 174, 161 | 117, 125, 116 |

Supervised members without a node idle at 3.3%, so little is left to gain.

| Tried | Result |
|---|---|
| Heartbeats every 250 ms instead of 100 ms, with a 1.5 s election timeout | Idle 3.1% instead of 3.3%. Rejected: failover takes half a second longer |
| That, a backend commit each second and half as many leader probes | 2.6% to 2.9%. Rejected likewise |
| `GOMAXPROCS=1` | 2.6% in one run. Rejected: Go 1.13 cannot preempt a loop, so a key hash could delay heartbeats |
| A first attempt of each transaction without a linearizable read | Built later, with [a guard](control-plane.md). It saves at most 5 core-seconds per round (calculated), and a node without a quorum would answer "unknown" instead of "not saved" |
| `GOGC` of 450 / N, between 20 and 100 | Kept. Of 27 members, the largest held 183 MiB after 600 concurrent writes, and 108 MiB with `GOGC=20`, at the same CPU per write. With the default, a leader had reached 416 MiB in an overloaded cluster |

## The size of the exclusions

Exclusions were a list of (site, finding, last round) in one value, copied into each closure. Up to 2.56 million entries were possible, and above etcd's request limit no round could close. A blob would remove the limit, but would add a replicated file to every close. One audit's result is now a bit mask of at most 1,250 bytes, and the value keeps the newest 384 KiB: 300 audits of 10,000 sites, where the default lifetime is 168.

## Departures from the first design

**No election.** The design elected a coordinator through etcd. Since safety may not depend on there being only one, an election would add just a lease, which must expire before anyone takes over. The coordinator is instead the lowest healthy index in each node's view of its peers. Differing views cost duplicate work. The first version ignored readiness, so a node that reached etcd but too few peers could hold the role while the others deferred to it; ready nodes now rank first.

**Receipts are archived later.** The design synced the receipt archive before each publication. Receipts are already on a majority in etcd, so that would lengthen teacher wait and protect nothing. They move to a blob in a separate transaction, once the round is audited and a later round is published. etcd holds the receipts of about two rounds instead of one.

## Checksums in the records

etcd's database file has no checksums, and the members compare their keys only every 10 s. A mirror
that reloaded in between could load a flipped value and serve it. Each record now ends with a CRC-32
of its key and value, written as whitespace so that every reader of the JSON works unchanged. It
costs 32 bytes a record; its time was not measured.

## A flipped revision

A record's checksum cannot cover etcd's revision of it, which the writer does not know. After a flip
there, one member evaluates conditions differently from the others. We first took that for a stale
read of at most 10 s. It is worse: a mirror that loads the flipped revision builds conditions that
hold on its own member alone, so its node confirms a write that no other member has.

| Option | Assessment |
|---|---|
| Read the revision from a second member too | A peer call in every read, and not enough: a member that skipped one transaction reaches the same revision with the next |
| Compare a digest of the mirror with a peer's in every read and write | Correct, at a second linearizable read and a peer call each |
| Conditions on values | A value flips as easily |
| **Store each request's conditions, and evaluate them again in every mirror** | Chosen. One small put per request, no peer call |

The mirror has each revision from the watch, so from memory. A writer waits until its mirror has
checked its request. A load takes the revisions from the disk, so the members' hashes are compared
after each one. We had rejected that for lengthening a failover, but an election alone ends no watch.
Without the two checks, `tests/faults/test_damaged_revisions.py` reads the overwritten value.

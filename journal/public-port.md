# Bounding what a client of the public port can cost

## The problem

On 039d992, one-byte chunks without a token stopped all receipts, idle connections ended a node and
were logged as lost data, unfinished headers and unread downloads took 1.3 and 1.8 GiB, and
one-finding bodies with a wrong digest caused 46 times their size in writes.
`tests/server/test_public_port.py` and `tests/storage/test_resource_exhaustion.py` fail there.

## Decision

All sites may share one address, so the unit is the token. Each token has a small reservation, and
all excess shares a fixed amount; `docs/operations.md` has the table. A limit per token alone cannot
work: 90 sites at the permitted 100 requests per second exceed a node, and a 429 costs as much as an
answer. So excess is delayed before it is refused.

| Option | Outcome |
|---|---|
| Limits per source address | Not built: it fails behind a NAT. The address only orders waiting handshakes |
| aiohttp's own limits | Not enough: it parses a body before any handler runs, and has no total for headers |
| Refusing small chunks | Not built: it would break a client that streams one row per chunk. They are timed and paced |
| An attempt count in etcd | Not built: each node can count the attempts in its mirror, with no new stored format |
| Buffering a `PATCH` until its digest is checked | Not built: memory per request. Unverified bytes end the attempt instead |

## What failed

`benchmarks/overload.py`, 600 sites, 3 nodes. The 32-core machine had a load of 25 to 100 from other
work, so the times are rough, and the changes' own gains could not be separated further.

| State | Images | Quiet burst, s | With misbehaviour, s | Peak MiB |
|---|---|---|---|---|
| First version | 250,000 | 29 | no receipt in 90 | 1,507 |
| TLS buffers freed at the close, not by the collector; 32 free handshakes per token | 50,000 | 9 | 38 | 769 |
| Handshakes timed; refused sockets parked | 250,000 | 29 | no receipt in 90 | 1,237 |
| Abandoned sockets skipped; newest first; smaller pools | 100,000 | 14 | 345 of 510 in 60 | 719 |
| Chunks charged fourfold | 500,000 | 57 | 10 of 510 in 200 | 732 |
| The pause enforced in `get_buffer` | 100,000 | 16 | 505 of 510 in 55 | 681 |
| Handshakes may use an idle loop; fewer free ones | 250,000 | 78 | 149, every receipt | 916 |

- A handshake was assumed to cost 1 ms. It costs 3.4 ms with OpenSSL 3.0 here, and took 56% of the
  event loop. It is now timed, which also covers a client that picks an expensive group.
- A FIFO queue of handshakes collapsed: sites' liveness probes timed out in it, the sites gave up
  working uploads, and their abandoned sockets took further handshakes and their free attempts.
- Closing a refused connection brought its client back at once, for another handshake. Its socket
  now stays open and unread for 30 s. That does not slow a client that closes by itself.
- Reading one-byte chunks from aiohttp's buffer costs three times their parsing. aiohttp also
  resumes a paused transport after each, so the first pacing had no effect: 42% of the loop.

## A second pass

That state still failed: the ratio was 1.8 with 805 MiB on a quiet machine, some honest sites got no
answer for minutes, and with no honest traffic left the misbehaviour took 40% to 50% of the event
loop. A dump of every connection's state each 2 s and a sampling profiler found these causes.

| Cause | Change | Its own effect |
|---|---|---|
| This OpenSSL configuration prefers P-384, and any client could choose P-521 | `tls_group` fixes P-256. A client that guessed another group needs one more round trip | 3.4 to 0.6 ms per handshake |
| Session tickets, which the SDK never uses | None are issued | 0.89 to 0.74 ms, on a loaded machine |
| A read was charged to the anonymous account before the request's token was known, and then waited behind all anonymous debt. This fits the sites that starved | Held input is charged when it is released, and no anonymous request waits | Starvation did not recur once the first such case was fixed; the others were found by reading |
| Debtors took turns in a FIFO, so a debt of 10 µs waited 0.9 s for 90 other debtors | Each sleeps for its own debt at an equal share. The queue and its token bucket are gone | 9 ms, by calculation |
| The estimates per request and per read are about half the true cost, and 90 refills add 3.6% | Many debtors on a busy loop share 1% instead of 10% | Not separated |
| Each unread download filled its socket with free 16 KiB writes | Small writes are charged | Not separated |
| At the descriptor limit, 2,048 sockets per second are accepted and closed | Bare descriptors in a private `epoll` | It was 10% of the loop's samples |
| uvloop allocates 256 KiB per TLS connection. Untouched, it still displaces resident heap | 512 anonymous connections instead of 1,024, and smaller shared pools | 805 to 752 MiB from the first alone |
| 5,000 sites in one slow client process: each new connection evicted an honest one that had been in its handshake for 3 s, on an idle node | The anonymous limit is at least twice the sites per node | See below |

Considered and not built:

- `TCP_DEFER_ACCEPT` would hide only the first 4,096 silent sockets, and without SYN cookies a full
  queue drops honest connections.
- A transport on `ssl.SSLSocket` would need no buffers, but makes a system call for each 16 KiB of a
  download.
- A longer grace for handshakes would let 512 stalled ones block a shared address for that long.

## What remains

`benchmarks/overload.py --pairs 1 --node-cores 0-5` on an otherwise idle 32-core machine, 600 sites,
500,000 images. Every honest site got its receipt, and no node exited. Each row is one pair of runs:
three further pairs of the first and last rows, run side by side, were cut off by a 100 s limit on
the whole command before either reported its second burst.

| State | Quiet burst, s | With misbehaviour, s | Ratio | Peak MiB |
|---|---|---|---|---|
| P-256 only | 21.8 | 39.1 | 1.80 | 805 |
| No FIFO, charged small writes, 512 anonymous connections | 20.7 | 41.7 | 2.01 | 752 |
| Also 1% of a busy loop, bare descriptors, no tickets, smaller pools | 21.4 | 32.2 | 1.50 | 740 |

The second row was a wrong guess about time: fairer sharing did not reduce the total, and 92 honest
attempts timed out. The last row meets both goals without margin.

The ratio is worse for a shorter burst: 2.2 at 100,000 images, where the overloaded one took 15.7 s.
The misbehaving clients open 2,300 TLS connections per node, which takes 6 to 8 s whatever the
burst's size, and their first attempts are as costly as honest ones.

5,001 honest sites at once from one address, with 4,000 images, on 3 nodes that share 4 cores. One
run each; every site got its receipt.

| Nodes | Client processes | Burst, s | Timeouts | Peak MiB |
|---|---|---|---|---|
| 039d992 | 8 | 39 | 3,018 | 461 |
| Now | 8 | 35 | 62 | 935 |
| Now | 1 | 52 | 2,924 | 1,008 |

So receipts did not regress, but memory did. The cause was not measured; the buffers of 1,667 uploads
and their probes on each node are the suspect.

Three further pairs on a quiet machine, at commit c72b7b6, gave ratios of 1.58, 1.42 and 1.77, and 791,
750 and 775 MiB. So the single pair at 1.50 was a good one, and both goals are still missed.

## A third pass: memory

The event loop's TLS transport allocates 256 KiB per connection and reads that much ahead of a paused
protocol. `listener/tls.py` now drives two `MemoryBIO`s itself, with shared read buffers. It also
replaced the timed `SSLObject` and its context variable.

The benchmark gained all-abstaining and random bodies, stalled uploads, silent TLS connections, invalid
`.npy` headers, `Expect` with an unknown token, `HEAD` with a range and `bytes=-0`. Outages, clocks
and etcd's quota are not a client's to cause. Pairs on a quiet 32-core machine, two benchmarks at a
time; the output of one run in three was lost in the last state, except with the lead.

| State | Images | Lead, s | Ratio | Peak MiB |
|---|---|---|---|---|
| Own TLS, one misbehaving process per node | 100,000 | 0 | 0.99, 1.10, 1.08 | 209 |
| | 100,000 | 5 | 2.19, 1.71, 2.35 | 268 |
| 2,048 anonymous connections, excess handshakes charged, two processes | 100,000 | 0 | 1.91, 1.86 | 331 |
| | 100,000 | 5 | 2.32, 2.72, 2.72 | 395 |
| | 500,000 | 0 | 1.88, 2.66 | 475 |

- **The first row is false.** Reopening idle sockets filled the misbehaving process, and it got about
  30 responses in the whole burst. The earlier passes had the same single process, so their ratios
  are not comparable with the last three rows. The idle sockets now have a process of their own.
- 512 stalled handshakes limit a node to 170 new ones per second, and up to 38 honest attempts timed
  out. With 2,048 none did. The gain of charging excess handshakes was not separated.
- **Memory meets its goal; time does not.** At 500,000 images the median receipt takes 1.45 and 1.49
  times as long, and a tail of uploads sets the ratio. At the descriptor limit, a new connection
  waited 2 s in the kernel's accept queue, which the idle sockets nearly fill.

5,001 sites from one address with 4,000 images peaked at 424 MiB during the burst, against 935 to
1,008. That was one client process on a machine with a load of 70: 165 s, and 9,833 timeouts. Eight
processes took 72 s at a load of 40, and the whole round, with its publication and the default cache,
peaked at 1,081 MiB. Neither time was repeated on a quiet machine.

## A burst beyond the buffers

5,000 sites did not finish on the reference cluster (`reference-cluster.md`). **Wrong guess: 555
uploads per node suffice to show it.** With three equal nodes on loopback, the median receipt came at
0.55 of the burst. The holders must be slower than the gateway. Input was then never the limit, so
every upload read a batch, spilled it and waited for a transfer; all became overdue, and each got one
batch in turn.

Now an upload keeps its input slots while it waits for a transfer, overdue requests get an eighth of
the grants, and bodies past 96 wait unread. After 60 s, a gateway with a surplus also refuses a `PUT`.
The SDK waits up to 10 minutes for a queued chunk, and probes it less often as it ages.

555 `PUT`s of 8 MB at one two-core gateway, whose two peers share one core with three busy loops. One
run each, and the changes together. The machine's load was about 30 and then 70, and the peers'
core was not reserved, so the bursts' lengths are not comparable.

| | Before | After |
|---|---|---|
| The gateway's receipts per 10 s | 38, 81, 25, 44, 32, 250, 85 | 58, 71, 80, 62, 52, 84, 13, and 135 moved |
| Median receipt / burst, s | 55 / 62 | 47 / 113 |
| Node CPU, core-s | 90 | 87 |
| Peak MiB | 1,000 | 384 |

The moved uploads went to the two starved peers, whose queues were empty, and took the last 50 s. So a
short queue does not prove that a node is faster, and the refusal of a `PUT` was removed (`burst.md`).

## Ablating the heuristics

The listener had five heuristics whose gains had never been separated. Each was switched off on ebf0a37
with `benchmarks/overload.py --images 100000 --lead-seconds 5 --pairs 2`, on a machine with a load of 5
to 75, so single ratios vary by about 0.5.

| Switched off | Ratio | Overloaded bursts, s |
|---|---|---|
| Nothing | 2.1 | 22.8, 15.2 |
| Suspect addresses | 2.4 | 21.6, 21.5 |
| Parked sockets | 1.5 | 15.9, 13.7 |
| Newest-first handshakes | 1.9 | 13.2, 16.6 |
| Releasing a valid token's handshake charge | 2.2 | 15.5, 22.3 |
| The contended mode | 2.4 | 24.8, 22.6 |
| All five | 3.2 | 28.5, 27.4 |

The contended mode stayed, and the other four were removed. With [byte workers](byte-workers.md), three
processes share a two-core node, and none reaches the CPU fraction that marks a loop as busy. So a loop
now also counts as busy while uploads wait. That alone gave 2.2 against 2.7, in one noisy pair each. On a
quiet machine, alternately:

| Commit | Ratio | Peak MiB of the node and its workers |
|---|---|---|
| 873b83f, with workers and all five | 2.03, 2.26, 1.75 | 561 |
| d9341bc, with the contended mode only | 2.13, 1.86, 1.90 | 553 |

**Wrong guess: that benchmark shows what the release of handshake charges is for.** It has 170 honest
sites per node. With 1,333, their own handshakes exhausted the budget: a handshake took up to 4.3 s, and
the sites logged 950 warnings about retries. With the release restored these were 0.8 s and 44, in one run
each and on a quieter machine. Suspect addresses cannot show a gain in the benchmark either, because all
of its clients have one address; they were removed without a measurement from several.

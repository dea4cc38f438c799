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

## What remains

The last row is one pair of runs. Its ratio of 1.9 misses the goal of 1.5, and its memory misses
768 MiB; the quiet burst took 562 MiB.

The misbehaving clients open about 2,300 TLS connections per node at the start, which is 9 s of the
event loop whatever the size of the burst. Handshakes on another thread or process would remove it.
5,000 sites at once from one address could not be measured: with 0.3 cores per node, most uploads
timed out both with and without admission.

# Transport

## Problem

A round of 600 sites brings 24 GB over TLS, sends most of it on to peers as 8-bit codes with redundancy, and ends with 600 downloads. The goals allow about 240 core-seconds for all of it and 768 MiB per node. Some sites send at 4 Mbit/s, so an upload may last 80 s, and a thousand may be open at once.

Figures marked *prototype* come from experiments that preceded the product: one core of a busy AMD EPYC virtual machine, loopback, mutual TLS 1.3. They are CPU-seconds per GB. Identical runs varied up to twofold, so differences under 25% are noise. The product's own figures are in [performance](performance.md).

## Between sites and nodes

Hospital proxies allow one HTTPS port, so only the libraries were open.

| Server, 100 bodies of 40 MB (*prototype*) | Ingest | Download from memory |
|---|---|---|
| aiohttp on asyncio | 1.44 | 0.94 |
| **aiohttp on uvloop** | 1.38 | 0.84 |
| aiohttp with aiofastnet | 1.15 | 0.82 |
| uvicorn on uvloop | 1.55 | 0.82 |
| granian, ASGI | 1.01 | 0.75 |
| Blocking threads, as a limit | 1.03 | 0.92 |

No server is far from the limit. aiohttp runs inside the node's own event loop, and its client also serves for etcd and the load generator.

Two obvious ways to serve a teacher failed in the *prototype*. One response body of 40 MB cost 6.7 and 7.3 GiB of memory, and aiohttp's `FileResponse` cost 5.76 on asyncio. So files are streamed in blocks, and Range is handled in `server/api/files.py`. A larger read buffer was no free gain either: 1 MiB instead of 64 KiB lowered ingest from 1.74 to 1.19, and raised the memory under a slow handler from 180 to 353 MiB.

The SDK uses urllib3, which blocks, as a training script expects, and supports proxies. It uploaded at 1.07, against 0.99 for httpx and 4.52 for aiohttp with a body in one piece (*prototype*).

## Between nodes

| Option, 300 KB fragments, both ends (*prototype*) | TLS | TLS, tuned malloc | Connections per peer |
|---|---|---|---|
| One HTTP PUT per fragment | 2.52 | 2.37 | One per concurrent request |
| One streamed HTTP PUT per upload and peer (14 fragments) | 2.27 | 1.68 | One per open upload |
| **Length-prefixed frames on `BufferedProtocol`** | 1.40 | 1.50 | Two |

The prototype's conclusion was the streamed PUT, because frames saved only about 20 core-seconds a round. That counted CPU and left out slow senders. A streamed PUT lasts as long as its upload, so 1,000 slow uploads on 27 nodes would hold up to 26,000 peer connections (calculated), each with a handshake and with buffers outside any byte budget. A PUT per fragment avoids that, but is the most expensive option, and the product's fragments of 128 KiB are under half the size that was measured.

Frames were chosen for three properties:

1. The connection count does not depend on the uploads. Bulk data and control calls have one connection each, so a status request never waits behind fragments.
2. A payload is received into its final buffer, and the fragment store writes slices of that buffer.
3. The writes of all uploads to one peer are batched, so that they share a frame, a reply and a hand-over to a disk thread.

The HTTP options were not built in the product, and the three properties were not measured one by one.

## What it costs

- `server/peer/connection.py` is protocol code of our own, which no HTTP tool can inspect.
- A connection has no flow control per request. Each caller bounds its bytes in flight, and a large frame delays the bulk frames behind it.
- A timeout does not cancel the request at the peer. Every handler must tolerate running after its caller has given up.
- There is no version negotiation. A release that changes a message must give it a new method ID.

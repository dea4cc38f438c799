# A load generator for 6,000 sites

It replaces both kinds of site of the [first generator](load-generator.md), and keeps its pools and its check.

## Problem

The national workload has 6,000 sites with rosters, four link speeds and 88.5 GB of votes. Neither earlier kind of site could send it.

- **Whole SDK clients on threads** held each site's float16 predictions and cached each teacher. At 1,000,000 x 45 that is 540 GB of memory and 270 GB of disk.
- **asyncio sites** were cheap, but sent one `PUT` and copied the SDK's polling by hand, so a change of the protocol had to be written twice.
- The pools had 1,024 windows, so sites 1,024 apart had the same noise and would have looked like colluders.

## Options

| Site | Outcome |
|---|---|
| The whole SDK, one thread each | Measured below. It was the limit of the burst |
| The resumable upload and the polls, written again on asyncio | Not built. It would be a second client to keep equal to the first, while admission and regions change both |
| The SDK's transport, uploader, poller and download on threads | Not built. A waiting site has three threads, so 20,000 sites need 60,000 |
| **The same classes on greenlets** | Chosen. The SDK needed two changes: a transfer reads ranges of an `UploadBody`, and `stream_file` passes chunks on instead of keeping them |

Both generators loaded the **same nodes, of commit 5471d7c**, three times in alternation on an idle 32-core AMD EPYC:
`benchmarks/round.py local --nodes 9 --sites 600 --sdk --distilling --rounds 2 --processes 14 --node-cores 0-17 --load-cores 18-31`, the new one with `--pause-seconds 20`. Every teacher was checked. No figure here is a gain of the server.

| Three runs each | Whole SDK | Greenlets |
|---|---|---|
| Burst of round 1, s | 50.6, 58.8, 56.2 | 21.9, 23.2, 19.4 |
| Burst of round 2, s | 40.1, 46.6, 49.5 | 24.0, 10.6, 22.4 |
| Teacher wait p99 of version 1, s | 19.1, 19.2, 20.0 | 14.5, 13.8, 14.4 |
| Of which close to publication, s | 12.5, 12.4, 13.0 | 12.7, 12.1, 12.6 |
| Teacher wait p99 of version 2, s | 2.9, 3.1, 2.8 | 1.9, 2.2, 2.1 |
| CPU of the whole run with nodes and check, core-s | 2,496, 2,325, 2,373 | 1,071, 949, 1,031 |
| Load CPU of a burst of 6 GB, core-s | Not reported | 29 to 38 |
| Load CPU of version 1's downloads, 12 GB, core-s | Not reported | 18 to 19 |
| Longest saturation of a load process: burst; version 1; version 2, s | Not reported | 0.6; 1.3; 0.1 |

**More than half of the 600-site burst had been the generator's own time.** Its sites encoded their votes inside the timed burst. Its warning figure, the busiest process's CPU share, read only 0.39 to 0.68. Later comparisons with 5471d7c must therefore run this generator against both commits, through `--node-checkout`, or they would claim its gain for the server.

The faster sites also show something that the slower ones hid. In five of the six bursts, 34 to 231 requests timed out and 40 to 76 got `unavailable`. The one burst without a retry took 10.6 s and 226 ms of server CPU per upload, and the others 19 to 24 s and 304 to 352 ms. The cause was not investigated; all nine nodes shared one disk.

Without `--site-links`, the downloads of version 1 still saturate the load processes for about 1.2 of their 1.8 s.

## Bodies with rosters

A body has only the columns of its site's roster, so it is no longer a view of a pool.

| Option | Cost | Outcome |
|---|---|---|
| Nested rosters, with one pool for each | 640 pools | Not built: real rosters are not nested |
| Short pools for each site | Little | Not built: a site's noise would repeat on over 100 images |
| Select the columns of each block while sending, with `take` | 1.2 ns per byte | Chosen |
| The same with a flat index array | 1.0 ns | Needs 0.5 MB per site |
| The same from a transposed pool; with a mask | 1.8; 4.8 ns | Slower |

These are single runs on a loaded machine. The profile and the rounding phase both repeat every 20 sites, so each of those 20 cohorts has its own pool and permutes its windows among its own sites. That gives 20,000 sites distinct noise with 1,024 windows. A process gets the sites of few cohorts, and builds only their pools.

## Wrong guesses

- **The requests before an upload.** I wrote `/v1/proxy-set` and `/v1/teachers/latest` from memory of the SDK. It sends neither, and does send `/v1/site/report`. A test now compares the kinds of request with those of a real `Client`, and failed on its first run.
- **Timer lag as the sign of saturation.** A process that used 14.1 core-s in a 12.9 s burst reported 0.6 s of saturation, because gevent runs due timers between greenlets. The figure now counts the intervals in which either the CPU time or the lag exceeds 85%.

## Limits

- A site with a small body costs about 20 ms on a loaded machine, a third of it in its TLS handshakes. That is less than half of what it costs the nodes of 5471d7c, but a server that needs a quarter of that will need as many cores for the sites as for itself.
- Links are paced in the sites' sockets, with a clamped receive window. No packet is lost, and nothing delays the traffic between nodes.
- The true logits repeat every 256 images, and a site's noise comes from a pool of 65,000 images or more. This measures speed, not accuracy.

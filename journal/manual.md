# The manual

## The problem

At commit 2249c7a the manual had 27 pages and 36,000 words. A design review found that its measurement
pages mixed commits, that many sentences had lost their subject, and that a reader could not find where
a teacher is assembled. An earlier attempt had shortened it by removing nouns, which made it harder to
read and hardly shorter.

## The choice

Pages are now grouped by their reader's task, 15 in all. We removed facts that a reader does not need,
such as tuning constants and lists of checker names, and kept every reason and limit. The sections
below hold what moved out of the manual; they describe commit 2249c7a. `tests/test_links.py` checks
the links, because merging pages had broken several.

The table of disk sizes still assumed one byte per vote, although votes have had 4 bits since 0.2.0,
so it was twice too high.

## Shortening it again

With the features of 0.5.0, `docs/` had 37,700 words and the changelog 7,000. Many sentences described a rare case that an error message already explains, or a tuning constant, and pages began with mechanisms instead of steps. Each page now starts with what its reader must do, and defines its terms. The constants and rare cases that still hold are in [details-of-0.5.md](details-of-0.5.md). The changelog lost its lists of fixes, which the commits and [bugs/](bugs) have, and the upgrade steps that later releases made obsolete.

To audit the changelog, we listed the commands, options, settings, SDK signatures, message fields, routes, error codes, log events, metrics and deployment files of 0.4.0 and 0.5.0, and compared the lists. Six breaks had no entry: the route `/v1/site/array-order` with three fields of `/v1/site`, two attributes of `Aggregator`, the scan outcome `skipped`, renamed log events, the command in the agent's unit, and `benchmarks/agent_gain.py`. Such a comparison cannot find a change of behaviour behind an unchanged name.

Two measurements in `privacy.md` predated version 6 of the rule. `benchmarks/collusion_scan.py sensitivity` had given 29 changed decisions in 100 trials. With its defaults, it now limits no site for shifts of 0, 0.15, 0.3 and 0.5 logits, and no trial changes that. At 1 logit it limits 76 sites, and 51 of 100 trials change up to 6 of them. At 4 logits it limits 78, and 3 trials change one.

`benchmarks/departure_leak.py`, with the manual's command, gave these figures for the best reader and window. Their standard errors are 0.01 to 0.05, so no change is established. The median's column does not depend on the rule, and was not measured again. Neither were the long windows, so the manual now states them without figures.

| Sites | Missed upload, before / now | Departure | New model |
|---|---|---|---|
| 40 | 0.05 / 0.05 | 0.12 / 0.11 | 0.05 / 0.11 |
| 200 | 0.03 / 0.03 | 0.06 / 0.05 | 0.04 / 0.04 |
| 600 | 0.08 / 0.06 | 0.03 / 0.02 | 0.03 / 0.06 |

## Which deployment steps were run

| Part | Run | Not run |
|---|---|---|
| Single-machine commands | By a test, on five nodes | |
| Steps 1, 2 and 4, a supplied certificate, node replacement | On three network namespaces of one machine | |
| Step 5, read-only node directories, equal ports, IPv6 | By a test, on three nodes with loopback addresses | IPv6 between machines |
| Step 3 and the systemd unit | One node on port 443, in a Debian 12 virtual machine with systemd 252: the download of etcd, a restart after SIGKILL, a stop, a reboot, and a round that was published after these | Several nodes under systemd; a separate data volume |
| The container file | Its `RUN` lines, in Debian 12 `chroot` trees. Its command, as user 10001 and process 1, as one of three nodes: a round, SIGTERM and a restart. The same on all three, from read-only bind mounts and on equal ports: the [first start](../docs/operations.md#the-first-start), SIGTERM and a restart. Its syntax, with Docker's parser | The `podman` commands and the `python:3.11` base images: Podman 4.3 and Buildah 1.28 could not start a container on the test machine |

## The cost of a proxy-set update

`petrel proxy-set update` with shuffled rows, 1% of the images replaced and a finding added to 20. These
are single runs with three nodes on 18 busy, shared cores.

| Images | Duration | Peak memory of the node that compares the sets | Server CPU for an upload that it converts, against one that it does not |
|---|---|---|---|
| 1,000,000 | 10 s | 350 MiB | 1.3 s against 0.4 s |
| 6,000,000 | 52 s | 1.2 GiB | 7.7 s against 2.3 s |

The SDK converts its own uploads. Every node keeps each set's image IDs and 4 bytes per image.

## The public port's constants

| Resource | Reserved for each token | Shared beyond that |
|---|---|---|
| Connections | 2, one of them for bulk data | 128, and 32 for bulk data. Further handshakes count as CPU time, as do further downloads, which are written in small pieces |
| CPU time | 50 requests per round and 1 per second; downloads of 4 bytes per cell per round | A tenth of a core, in equal shares; a hundredth while the node is busy and 16 or more clients are in excess |
| TLS handshakes | 32 per round and 1 every 20 s | 15% of a core, or more on an idle node, and 2,048 connections without a token, or twice the sites per node if that is more |
| Upload attempts, on all nodes together | [1 or 3 per round](../docs/http-api.md#limits) | 2 million cells per second and node |

A client in excess waits only for its own excess, about 1 s per request at most, whatever others do. A
request without a token never waits; past the allowance, its connection is closed after the response.

A body is parsed only after its token is checked. A socket that sends nothing is closed after 20 s,
or sooner when descriptors run short. The node keeps 1,024 descriptors, and one per upload, for
peers, etcd and files; it logs `public connections limited` when the rest are in use. Keep the hard
`RLIMIT_NOFILE` at the unit's 65,536.

Handshakes come before any token. When they have to wait, addresses whose last handshake led to no
token go last, and a long queue alternates between its oldest and newest entries. A flood of handshakes takes only
its share from open connections, but it delays the new ones of sites that share its address. A
reverse proxy should therefore keep its connections to the nodes open, and limit handshakes itself.
A flood that fills the link or the kernel's accept queue needs a filter upstream.

The peer port allows 128 handshakes at once, for 10 s each; past that, the address with the most loses
its oldest. After 32 failed handshakes in a second, an address is refused for the rest of that second.

## The limits of the teacher's alerts

| Kind | Raised when, for one finding | Most that healthy sites reached |
|---|---|---|
| `sudden_change` | `change` exceeds 0.04 and 3s, or the odds of the mean label change over 3-fold | 0.03; 1.5-fold |
| `drift` | `drift` exceeds 3s + min(0.06 + 0.025 √(versions since the baseline), 0.35); or those odds differ over 10-fold from the baseline's | 0.11 after 24 versions, 0.28 after 300; 4.4-fold |
| `falling_score` | The AUROC is 0.05 below its best since the baseline, and 0.4 / √n with n labels of the rarer class | Raised in 2 of 15 runs: by a real fall, and by a finding with 12 positives |

Here s is the finding's noise level: its `change` at the baseline, and at most 0.035.
The last column is from simulated sites that distill from every version
([journal](history.md)); real models can move more.

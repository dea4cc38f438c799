# Areas that nobody had tried

A model ran these on unchanged processes of 473d798, on three cores of a machine with a load of about 100.
It found no bug. Each result is one run unless stated, and the verdicts are model-labelled.

## A search for the sites' scores

Twelve sites uploaded 3,000 images and 2 findings to three nodes for three rounds, as float16, float32, codes
and votes, and through the SDK. The search covered an open round with invalid and partial uploads, a
published round, and a retraction.

| Searched, in each of two runs | Count | With scores |
|---|---|---|
| Responses with their headers, including all 47 GET routes without a token and with four tokens. Each route gave 200 at least once | 862 | 0 |
| Files of a backup, summed over the three stages | 72 | 0 |
| Outputs of commands | 10 | 0 |
| Fragments, etcd's files, logs, the SDK's state and other files, summed likewise | About 500 | 0 |

It looked for any 16 consecutive bytes of any site's scores as floats of three widths, logits or codes in both
layouts, or as votes at each rounding phase. It also decoded decimal, hexadecimal, base64, gzip and Zstandard
content, and found all seven planted samples. The first run flagged some data files; in the second, a
comparison of the bytes showed that all such matches were collisions of the search's own hash. It would miss
single scores and other encodings, and read few responses to operators' writes.

## Memory after repeated node losses

`benchmarks/round.py local --nodes 5 --images 400000 --rounds 8 --processes 1 --download patch` ran with and
without `--kill-at burst`. These are the MiB of the largest node in each round, with its workers, its etcd
**and its vote cache**, which the goal of 768 MiB excludes.

| Sites | Node 0 | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
|---|---|---|---|---|---|---|---|---|---|
| 60 | Killed in each burst, at 1f0ad86 | 574 | 585 | 551 | 586 | 574 | 583 | 617 | 624 |
| 60 | Healthy | 588 | 588 | 583 | 562 | 599 | 579 | 591 | 617 |
| 200 | Killed in each burst | 651 | 659 | 679 | 703 | 695 | 732 | 741 | 720 |
| 200 | Healthy | 643 | 634 | 722 | 683 | 699 | 658 | 680 | 693 |

Every upload got its receipt. Eight losses raised the peak by 7 and 19 MiB, although at 200 sites the last
three rounds were 27 to 74 MiB above the healthy ones. The checkout moved from 1f0ad86 to 473d798 as the
healthy run of 60 sites began.

This does not clear [the earlier 1,104 MiB](figures-of-039d992.md),
which had bursts of full size and a node that was stopped instead of killed. That size, 5,000 sites and an update
of 6,000,000 images were not tried.

## Platforms

| Platform | Outcome |
|---|---|
| IPv6 between machines | Held. Three nodes on port 443 had their own network namespaces, whose links had no IPv4. Eight SDK sites ran five rounds: healthy, with one node killed, with all killed, with a partition, and after a node's move. Every node then had all 40 receipts and the five teachers |
| etcd 3.5.31 to 3.5.37 | Not run: `micromamba search 'etcd>=3.5'` finds nothing on conda-forge, which ends at 3.4.16. [The runs on Debian's 3.5.16 and 3.5.30](etcd-versions.md) were not repeated |
| The container image | Not run: the machine has Docker's client, but no engine |
| Several nodes under systemd | Not run: the machine's process 1 is not systemd |
| The client on Windows or macOS | Not run: only Linux was available |

A first IPv6 run failed with `Address family for hostname not supported`, because the script imported the SDK
while its loopback interface was down. urllib3 uses IPv6 only if it can bind `::1` at its import.

## Other areas

| Area | Outcome |
|---|---|
| A damaged state directory | After a reordering that the site had not accepted, each of its 15 files was emptied, halved, zeroed, or had one bit flipped. A download and a repeated upload gave the original labels and receipt in 41 cases, and an error that names the file in 19 |
| Partitions during operator commands | One or two of three nodes were cut off for 5 s, within 0.5 s of the start of `operator add`, `operator revoke`, `site suspend`, `site resume`, `config set` and `teacher retract`. Each succeeded, with exactly one audit record. No cut was aimed at a commit |
| 600 sites at once | Three bursts of 10,000 images and 4 findings on three nodes gave all 1,800 receipts, after 630 to 1,061 timeouts a round on the shared cores |
| 27 nodes | Not repeated since [the figures of 0.3.0](figures-of-0.3.md#27-nodes) |

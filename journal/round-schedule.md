# When a round closes

## The problem

Release 0.1.0 closed a round as soon as the coordinator's clock passed the deadline and the count of
receipts reached `round.min_uploads`. Targeted faults showed four ways in which honest sites then
lost their round:

| Fault | Result |
|---|---|
| 200 sites; 50 honest and 30 all-abstaining uploads | Closed, refused 120 sites, published 0% coverage |
| An outage across the deadline | Closed on recovery, and refused 136 sites |
| The coordinator's clock jumps ahead | Closed, and refused 129 sites |
| A rush before the deadline | 18 of 540 uploads in progress were refused |

Each window also began one period after the previous opening, so every outage moved the schedule
for good, away from the sites' cron jobs. Between windows, uploads were refused.

`tests/faults/test_round_deadlines.py` has 15 cases. 13 fail on 0.1.0; the other two check that the
fixes give bad sites no way to hold a round open. [Rounds](../docs/settings.md#how-a-round-opens-and-closes) has the rules.

## Screening before the close

| Option | Outcome |
|---|---|
| Require `min_uploads` + the fault budget | Rejected: bad sites then hold the round open by staying away |
| Check each body alone at its gateway | Rejected: random values look like a model's |
| The combining rule's test, correlation with the median | Measured on 50 weak honest uploads and 30 identical random ones: the random ones correlate 0.73 with the median, the honest ones 0.35. Both pass. A result can also change with every new upload |
| **Correlation with a fault budget of other uploads** | All 30 fail and all 50 pass |

The pairwise test is monotone, so the coordinator stops at the first success and records one number.
It runs beside the uploads, not after the close. CPU time for 20 findings and 2,000 sampled images,
on one thread of a busy machine:

| Uploads | Seconds |
|---|---|
| 184 honest, the default minimum of 600 sites | 0.011 |
| 184 honest and 90 failing | 0.11 |
| 1,504 honest and 750 failing, for 5,000 sites | 2.8 |

A failing upload is tried on every finding, which is most of the cost. Requiring more than one
finding was rejected, because an honest clinic may know few. The price is that a bad site can count
by sending one plausible finding.

Read literally, "failed uploads do not count" lets them hold a round open for ever: uploads cannot
be replaced, so once every site has one, nothing can change. Such a round closes. So does one that an
operator closes.

## Outages, clocks and overload

- **Who notices an outage.** A new coordinator has no history, and a heartbeat in etcd would write
  all the time. Each node instead remembers since when it has served. The longest such time counts,
  so the restart of a minority extends nothing.
- **How much to give back.** Only the lost part of the window would leave one second after an outage
  that began one second before the deadline. A whole window after every blip would break the teacher
  timeout of 900 s. The rule gives the lost time, and at least 60 s.
- **Clocks.** The plain median fails with one of three nodes down: either middle value may be the
  wrong clock. The estimate now stays where it was if it lies between the two. A single node has no
  second clock, so a jump against its monotonic clock counts as an outage.
- **Overload.** Waiting for every upload in progress would let one trickling site delay each round
  by a window. An upload instead earns the time for which the cluster made it wait. That misses the
  time in a saturated event loop, so a node with loop lag holds the close too.

## Silent connections

After a NAT flush, the SDK's liveness probe succeeded on a new connection, so it waited 120 s on the
dead one. By then the node had dropped the upload and the retry period was over.

A shorter read timeout would abort slow links and busy nodes. The probe of a PATCH now asks for the
upload's offset and whether the node is busy with it. The SDK gives up a connection after two probes
in which neither those nor the bytes accepted by the socket have moved. It also quarters the chunk,
because a buffering proxy shows no progress until it has a whole one. Reads and the creation of an
upload are sent a second time instead, without giving up the first.

| One node, loopback relay | 0.1.0 | Now |
|---|---|---|
| 2 MB; open connections go silent after 1.3 MB | 120.5 s in one run, from byte 0 | 6.4 s in 3 of 3 runs, from its offset |
| 20 MB at 4 Mbit/s | 40.8 to 40.9 s | 40.7 to 40.9 s, with the same 21 requests |

# etcd's election timeout across regions

## The problem

Every member ran with etcd's defaults: a heartbeat of 100 ms and an election timeout of 1 s. The national cluster has 27 members in three regions 70 ms apart, on saturated machines. It must keep its leader under load, and elect another quickly when the leader's region is lost.

## Method

`benchmarks/elections.py` runs 27 bare etcd 3.4.16 members without TLS on three cores, behind a delaying router, with their data in memory. It writes for 15 s and counts new terms. It then repeatedly suspends the leader's region, and times the next commit. "Busy" adds 24 spinning processes to those cores. Eight configurations ran side by side on one 32-core machine, six times. Of the 48 runs, 32 did not finish within their 95 s limit, for a cause that I did not establish; building eight networks at once is slow. The table has all that finished.

| Round trip | Heartbeat / timeout, ms | Load | Losses | Median, s | Mean | Maximum | Needed a second election |
|---|---|---|---|---|---|---|---|
| 70 ms | 100 / 1,000 | idle | 34 | 1.4 | 1.7 | 3.5 | 10 |
| | | busy | 30 | 1.4 | 1.9 | 5.9 | 10 |
| | 100 / 1,300 | idle | 30 | 1.7 | 2.1 | 4.4 | 8 |
| | 140 / 1,400 | idle | 27 | 1.8 | 2.3 | 4.7 | 9 |
| | | busy | 15 | 1.7 | 1.9 | 3.3 | 2 |
| | **100 / 1,700** | idle | 29 | 2.0 | 2.2 | 4.0 | 2 |
| | 100 / 2,500 | idle | 9 | 3.3 | 4.2 | 5.9 | 4 |
| | | busy | 11 | 2.9 | 2.9 | 3.0 | 0 |
| 250 ms | 100 / 1,000 | idle | 9 | 3.8 | 4.1 | 6.3 | 5 |
| | 100 / 2,000 | idle | 8 | 4.6 | 4.7 | 6.4 | 1 |
| | 250 / 2,500 | idle | 8 | 4.7 | 4.7 | 5.3 | 0 |

A second election is inferred from a time above 1.5 times the row's minimum.

Because the unfinished runs could hide slow elections, I repeated two configurations to their end, with 30 s of writes, on two cores of a shared machine with eight spinning processes:

| Timeout, ms | Losses | Median, s | Mean | Maximum | Needed a second election |
|---|---|---|---|---|---|
| 1,000 | 19 | 1.4 | 1.8 | 4.6 | 5 |
| 1,700 | 14 | 2.2 | 2.8 | 7.6 | 2 |

## Findings

- **No finished run had a needless election,** not even the defaults beside eight busy processes per core. I had expected some. The scheduler favours a thread that wakes. What deposes a leader is a stall of the whole process, as from a sync or CPU steal, and this benchmark has neither. A leader survives a stall of about its election timeout.
- **With the defaults, a third of the elections needed a second attempt.** Members draw their timeouts in whole heartbeats, so 18 survivors share ten values, and a vote takes two round trips.
- A longer timeout can therefore cost less than its length: 700 ms more added 0.4 s to the mean on the quiet machine. On the shared one it added 1.0 s. The samples are small, and the 2,500 ms rows disagree on split votes.

## Decision

The timeout is 1 s plus ten times the median round trip to the peers, and at most 2.5 s (`etcd/supervisor/election_timeout.py`). That is 1.7 s at 70 ms: 70% more tolerance for stalls, for 0.4 to 1.0 s on average when the leader's region is lost. That benefit is an argument, not a measurement. A cluster in one data centre keeps etcd's defaults. The heartbeat stays, since a shorter one costs idle CPU and a longer one showed no gain.

etcd reads both options only at its start, so a changed distance applies from a member's next start.

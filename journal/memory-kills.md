# A node that keeps losing processes for lack of memory

## The question

Earlier tests only measured a node's peak. What happens to receipts and teachers if one node's processes are killed for memory again and again?

## Method

`experiments/memory_kills.py MODE local --nodes 3 --sites 48 --images 200000 --findings 10 --sdk --rounds 2 --pause-seconds 0 --processes 1 --node-cores ...` runs the round benchmark, which verifies each receipt and compares each teacher with the reference. Node 0, the coordinator, has the fault, and is restarted 1 s after it ends. A process may grow by 8 MiB over the first size that the script saw for its kind.

- `kill:NAME` sends SIGKILL once its resident size is larger, as the kernel's out-of-memory killer would.
- `rlimit:NAME` sets `RLIMIT_DATA` there, so that allocations and new threads fail.

No memory cgroup was used, because the machine's own manages these processes. The runs therefore lack the reclaim of page cache that slows a node before a real kill. etcd was not limited.

## Results

Each mode ran once, beside other load, so the times show only that no round waited for a long timeout.

| Mode | Faults on node 0 | Bursts, s | Longest teacher waits, s |
|---|---|---|---|
| `kill:compute` | 36 kills | 1.6, 1.6 | 4.7, 1.3 |
| `kill:bytes` | 13 kills | 2.8, 2.9 | 4.9, 1.4 |
| `kill:main` | 5 kills | 2.0, 2.1 | 5.4, 1.4 |
| `rlimit:compute` | 6 workers ended | 6.6, 7.3 | 14.5, 4.5 |
| `rlimit:bytes` | 9 workers ended, and at least 26 tasks failed | 8.8, 7.6 | 12.8, 3.7 |
| `rlimit:main` | The node ended 7 times, and at least 43 tasks failed | 6.1, 7.2 | 15.3, 4.1 |

The last three ran at the same time on the same cores. All 576 uploads got a receipt, and all 12 teachers equal the reference in about 25,000 checked cells each. Nothing needed a fix.

## Not tried

All nodes short of memory at once, which is the likely case with equal machines and too large a round, and a fault that lasts for hours.

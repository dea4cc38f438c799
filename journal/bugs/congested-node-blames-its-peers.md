# A congested node declared healthy peers unreachable

A model found it in a national run.

## How it showed

Four rounds of 0.5.0 without a fault logged 313 times `peer unreachable`. A gateway that loses two holders restarts its uploads.

## Cause

I guessed that late event loops were to blame, so that all 26 peers gave up one node at once. A local experiment showed that case, and the first fix below removed it. The next national run, with that fix, still had 107 verdicts in three rounds, and showed the opposite pattern. Four observers gave 55 of them, and no peer was blamed more than six times.

- In bursts, the observers were mostly nodes that lost CPU time. Their network is a tunnel that runs on their own cores, so single connections probably lost packets; that was not measured. Nearly all of these verdicts were status timeouts.
- In downloads, a node's full uplink caused retransmission timeouts. No fragments flow then, so [the existing evidence](../simultaneous-burst.md) was absent.

## Fix

1. A status timeout does not count for up to 6 s while the peer's byte workers reply.
2. While a node's own link carries over 5 MB/s, retransmission timeouts do not count.
3. In that state, a status timeout does not count for up to 10 s while third nodes still hear the peer. Each status names the last status that its sender has of every peer. Nobody hears a dead node, so its timeout stays at 2 s.

The first version of 3 relayed the age of each contact. A congested witness, or a repeated request, would then have reported a dead node as just heard. Statuses now carry their sender's clock, and the receiver converts it by the least delayed recent one.

A timeout that adapts to the node's recent exchanges was not built: a flapping link would raise its own timeout, and never be found.

`experiments/simultaneous_burst.py`, with nine nodes on four cores of a shared machine:

| Verdicts per run | Before | Fix 1 | Fixes 1 to 3 |
|---|---|---|---|
| Two main processes stop for 4 s | 15, 14, 14 | 0, 0, 0 | |
| Two gateways have congested links | 3, 6, 5 | 4, 11, 10 | 1, 1, 0 |

The first two columns alternated, and differ in other changes too. The last one ran later, with the first version of 3. One of its runs also found a congested link slow, and reset its connections.

## Cost

| Seconds until the median gateway drops a node during a burst, two runs | Before | After |
|---|---|---|
| Partitioned | 0.9, 1.2 | 2.3, 2.5 |
| Paused | 0.6, 0.9 | 2.5, 1.7 |

These count from the end of the injection, which stops a node's main process seconds before its workers on a machine this busy. A killed process is found at once, as before. Under load, a partition between only some nodes takes up to 10 s to find, and a hung main process beside running workers 6 s.

## Test

`tests/server/test_congested_peers.py`.

## At full size

In [the second national run](../time-of-a-national-round.md), four rounds logged 47 such verdicts, against 508 for 9c76ab69 on the same machines. So the bug is smaller, but not gone.

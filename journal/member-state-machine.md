# One state machine for a running etcd member

## Problem

Eight concurrent loops watched each run of etcd. They shared mutable fields, five could kill the process, and two wrote the status in turn. Their rules, such as "never stop a silent member while its node is isolated", could be tested only with real processes and real waits. [The log copy](log-copy.md) needed two more loops and a second list of them.

## Decision

`advance_member(state, event)` in `etcd/supervisor/member_rules.py` is pure. It applies a probe's result, looks for a reason to stop, and returns each probe that the new state needs and that is not pending. The status is a function of the state. `member_probes.py` has the requests, and `monitor.py` connects the two with one queue.

| Option, judged by reasoning | Assessment |
|---|---|
| One loop that runs the probes in turn | A hash comparison or a silent peer would delay the leader probe beyond the 5 s after which a member stops serving |
| Timers as events, as in a Raft library | Twice the events. A delay on the probe itself suffices |
| **Concurrent probes, and sequential decisions** | Chosen |

The timeouts and counts are unchanged. Three behaviours differ: a member stops serving at the decision to kill it instead of at its exit, any usable moment resets the count of a stall, and every stop is logged as `stopping etcd` with its reason.

## Cost and limits

The source is about 200 lines longer, mostly for the types of events and actions. Starting a stopped member, a recovery and a replacement are still sequences of requests around their own pure rules.

`tests/metadata/test_member_rules.py` drives the machine with scripted and random events.

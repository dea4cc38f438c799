# A founder with an empty disk elected itself

**Found by** reasoning in [branches](../branches.md), and reproduced by a model that tested the core.

**Symptom.** One node grew to two, lost its disk and was declared lost. Over a slow link, recoveries
then repeated without end.

**Cause.** A voter that starts without a log replays the earlier configurations, and in the first the
founder is the only voter. One second without a message made it the leader. Its short log had the
highest term, so it outranked the intact log in every later recovery.

**Fix.**

1. The member copies the log with etcd's longest election timeout, 50 s, and serves nothing.
2. Its log counts only once it has applied a new commit of another leader. Until then it has no
   `voter.json`, so a recovery takes it for blank. If it does elect itself, its node stops it.
3. Its node then stops it, and a second recovery starts it with the normal timeout.
4. A recovery of two voters also takes a log that ends before their last change for blank. An old disk
   of the founder has the same single-voter configuration. We first did that for any number of voters,
   and the model check refused it: it turned the logs of healthy, lagging nodes into blank ones.

| Option that we rejected by reasoning | Why |
|---|---|
| Only rank the short log as blank | The member elects itself again in each attempt, and can serve its short log |
| Seed the member with a snapshot of the current voters | The replayed additions of learners would demote those voters |
| Keep the long timeout | The member would refuse its vote for 50 s after each loss of the leader |

**Cost.** Each recovery that needs a vote without a log is followed by a second one.

**Left open then.** The copy's duration varied widely. The case without a leader fault took 73 to 151 s in eight runs at 54fc486, and
77 to 188 s in eight at 28123f5, of which one exceeded the test's timeout. [The log copy](../log-copy.md) has the cause and the fix.

**Test.** `faults/test_blank_founder.py`, with a slow link, a killed leader and a paused one. All three
fail on 900b096.
The finder's script passes.

The script now exits with 2, because the descriptions with which it fills the log need the cluster key.
With that key, it passes.

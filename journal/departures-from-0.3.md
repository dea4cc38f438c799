# Where 0.4.0 departs from the promises of 0.3.0

We compared the two manuals on rounds, supervision and forks, and asked of each departure whether the earlier
promise could return. In each case that would bring a worse bug back.

| Promise of 0.3.0 | Departure | The bug that would return |
|---|---|---|
| A round closes once every active site has a receipt | It waits if suspensions leave no quorum | [An empty version replaces every trusted label](bugs/resume-remedy-loses-labels.md), although saved uploads could keep them |
| A round closes at its deadline if `round.min_uploads` pass screening | It also needs a quorum on one cell, and a few uploads that omit a finding do not count | [Abstentions](bugs/close-ignores-abstentions.md) or [faulty sites](bugs/one-plausible-finding.md) remove trusted labels |
| Every outage leaves 60 s | After ten in one window, an outage gives back only its duration | [No version is ever published](bugs/repeated-outages-hold-deadline.md). A late upload only moves to the next round |
| A silent worker is replaced after 5 s | During a task's retry, one that uses the CPU gets the task's timeout | [A long native call never finishes](bugs/busy-worker-killed.md), and so neither does its round |
| An etcd that hangs for 30 s is restarted | Not while its node is isolated, or its disk stalls without a quorum of the others | [A pause becomes a recovery](bugs/hung-etcd.md), which needs every node. The member could not start meanwhile anyway |
| A retired key's manifest raises only version numbers | It also raises round numbers | [Receipts reuse round numbers](bugs/unconfirmed-fork-reuses-rounds.md) |
| An acknowledged fork resumes publication | It pauses on evidence of a lost change | [Withdrawn images, retracted labels](bugs/recovery-revives-lost-changes.md) or [suspended sites' votes](bugs/fork-publishes-suspended-votes.md) are published |

The status names each wait of a round, and one command ends it. A publication cannot be taken back.

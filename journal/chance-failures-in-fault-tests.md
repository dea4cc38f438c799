# Chance failures in the fault tests

**Problem.** Whole CI runs failed on one fault test each, and a different one each time. The fault suite draws a new
cluster secret in every run, and timing decides which bodies a round has. So a predicate on labels can fail by chance,
and a race in the product shows only in some runs.

## The checker's predicates

The rule and the checker ran offline on generated rounds of 4 to 10 uploads, with a new secret for each history.

| Predicate | Measurement | Result |
|---|---|---|
| `withheld_at_quorum`, current rule | 0 in 3,851 rounds, at both noise levels of the suite | It depends on no noise. A cell with a quorum is published whatever its support test gives |
| The same, after an upgrade from 0.2.0 | **10 in 800** upgrades | The checker was wrong; see below. Now 0 in 388, of which 9 had such a cell |
| The same, through a disputed finding | A dispute needs a gap of 2 logits between the sites' biases. The largest of 15,404 was 0.32 | No risk |
| `missing_noise`: 40 cells with equal votes have one label | Up to 30 of 40 agreed at a noise of 2 logits, and **up to 37 at 1.25** | About 1 in 10,000 runs, by a rough binomial estimate. Now all 25 groups of equal votes must agree. At least 24 cells differed in each of 150 teachers, and none with zero noise |
| Each upload has a cell at the quorum, and one with a vote less | It never failed. Over 100 such cells are expected | No risk |
| The scan limits the attackers of `test_distilling_sites.py`, and no label is withheld | With 8 secrets, always from round 21 of 200, and no label was ever withheld | Unchanged |

**The failure of the upgrade test.** A round that release 0.2.0 opened has [capped votes](vote-version-1.md), and the
rule withholds a first label that lies at the caps. The oracle had that step, but the count of votes did not. It takes
a cell that is first trusted in that round, with a high score, in a sparse block whose ranges are narrow.

The first guess was the support test. It was wrong: a cell that fails is still published as provisional.

| Option | Result |
|---|---|
| Publish the cell | Its label can be wrong, which is why the step exists |
| Allow a few missing cells | A rate, not zero. The count once rejected a design that withheld 3 |
| Decide from the votes alone which cells may be capped | The step reads the noisy label, so no condition on the votes is exact |
| **The oracle names the capped cells** | Chosen. It shares the step with the product, so `test_release_oracle.py` pins on seeded data that exactly the outliers are withheld |

## Failures on real processes

The load average was 60 to 290 on 32 cores, which makes races far more likely than in CI.

| Failure | Cause | Change |
|---|---|---|
| `test_several_tasks.py`: a node change did not complete in 120 s | **A defect of the product.** A node verified the blobs of all tasks against one snapshot. Once the first task took longer than a round, the next one's archive page had been replaced and deleted. The pass began again, 18 times on three nodes | Each task is verified against a current snapshot |
| The same run reported two losses of stored data | **A defect of the product.** A read raced the deletion of a superseded blob. A report invalidates the node's confirmation, and two tests assert that there is none | A deleted blob is no loss |
| `test_failed_disks.py`: `declare-lost` timed out once | Not reproduced. No sync runs on the event loop after the start. But the command had 3 s to connect, and the slowest of 1,342 calls in that scenario took 2.1 s | The connection may take the whole 10 s of the call. That guess was wrong: [the timeout recurred](intermittent-tests.md) |
| `test_overload.py`: `NoSuchProcess` | The benchmark kept its first list of workers. A node replaces a worker that is silent for 5 s, which is the likely cause | It lists them again |
| `test_node_changes.py`: a node that died while it joined could not be removed | The test ended its hold on etcd's requests only after the kill. A peer asked to remove the dead learner 130 ms after the kill, and was held for ever | The hold ends before the kill. The joining node stays held |
| The 500 rounds exceeded 1,800 s | They take 579 s in CI. Every kind of request was slow, and the run ended in its final reads | None |
| Stopped workers ran again, and so were never replaced | Not the suite. The shell that had started the tests exited in those seconds, and the kernel sends SIGCONT to a process group that becomes orphaned | None. Start background runs with `setsid` |

Two suspicions were not confirmed. Six processes made 3,263 concurrent power cuts and erasures of loop devices with
one image name, and none failed or mounted another's disk. In 57 copies of a paused member's directory, no write of its
supervisor was in progress.

## What remains

There were 553 further runs of single tests or files. Six failed: the joining node and the stopped workers above, three
without `promtool`, and one whose checkout was updated under it. A whole CI run then passed. Most tests ran only a few
times, so a race that hits one test in 1% of its runs may well remain.

The smallest margins were whole-test timeouts. On the loaded machine, the distilling sites took 1,060 s of their
1,200 s. Each round now overlaps the previous one's deletion, and one run then took 254 s.

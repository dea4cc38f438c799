# Partial rounds

## The problem

A site that fine-tunes a whole network on a CPU can score only a few percent of a large proxy set in an hour. Abstention cannot express that, because the fault budget is that of all sites. In a prototype with 600 honest sites that each sent another quarter, no label was trusted.

## Options

| Option | Assessment |
|---|---|
| Cohorts of sites, each with its own shards | Each cohort needs its own budget, sample and calibration, and the rotation creates regular absences. Not built |
| All sites score one range of shards | A sorted set gives rounds without positives. Not built |
| All sites score every n-th row | It aliases with a periodic set, such as alternating frontal and lateral views. Not built |
| All sites score one row of each n consecutive rows, at a pseudorandom rotation (chosen) | Budgets and quorums are those of a whole round. A shard of the part spans a contiguous range of the teacher, so the assembly and the file formats are unchanged |

## The design

- **A part is a small proxy set.** The geometry, the fragments, screening, the rule and the scan count only its rows. A shard's owner merges the result into the parent's state, and encodes all n times as many rows. Shards are smaller above 4 parts, which bounds that job.
- **Its ID is the set's digest plus `-part-I-of-N`.** A separate header was the first plan. With a self-describing ID, the SDK's records of unresolved uploads, the naming of arrays and the receipts needed no new field. The node compares the ID after the search for a receipt, so a retry gets its receipt instead of 409.
- **All parts have one shape, within one row,** so an array of the previous round would be accepted with every score on another image. The SDK therefore needs its part's ID, unless the same client has listed only the open round's part since its last upload.
- **A whole body** takes the conversion path of another proxy set. The SDK selects the rows itself, and encodes again if the round changes first.
- **The sample's size must follow from the round's record,** but the pool's count in a part varies: 500 ± 22 at 1/20 of 1,000,000 images. The sample has the mean size, and a part with fewer repeats some. Filling it with other images would have enlarged the pool.
- **The ledger charges one update at a cycle's first version.** A repeated part, another set or fraction, or less noise starts a new cycle. The prepaid update counts as reserved rho, because both sides of a fork can spend it. The bound on a lost history still charges every version.
- **The lower noise of versions 1 to 3 does not extend to cycles 1 to 3.** A later change of the fraction would bring it back, and the bound on a lost history would then be too low.
- **Two periods of the rule counted rounds.** With an even n, a part would have been retested in every turn or in none. Above 24 parts, a group limit would have expired before the part's next turn. Both now count cycles.
- **An emptied roster withholds its finding in all parts.** A raised `min_contributors`, a suspension or a lost quorum reaches a part at its turn: the state records no vote counts, and withholding every other part would hide nothing that was not published.
- **Each part has its own range images:** with 20 findings, 26% of 20,000 images at 1/4 instead of 6%, and 3.3% of 1,000,000 at 1/20 instead of 1.6%. The preview of an update at first omitted them. It now counts those of the current and the next fraction, but not of earlier ones.

## Accuracy

`benchmarks/partial_rounds.py accuracy` runs 100 sites on 20,000 images and 6 findings, with a pool of 10,000. The 15 bad sites push every score by 1.5 logits against the truth. The table has the honest students' mean AUROC after ten cycles, for one seed.

| Population | Attack | Whole rounds | 1/20 | 1/20, with 5 distillations per cycle instead of 1 |
|---|---|---|---|---|
| `tabular` | No | 0.8313 | 0.8322 | 0.8302 |
| `tabular` | Yes | 0.8318 | 0.8325 | 0.8307 |
| `cohorts` | No | 0.8010 | 0.8017 | Not run |
| `cohorts` | Yes | 0.7996 | 0.8013 | Not run |

Every finding's coverage was 1.000 after the first cycle. The students of these populations decline with repeated distillation, in whole rounds too, so the small gains of 1/20 are no merit.

## Cost

`benchmarks/partial_rounds.py cost --sites 60 --rounds 3` runs three nodes with 1,000,000 images and 20 findings. The first two rows are two alternating runs each, on 12 cores of a heavily loaded machine.

| Round | Uploaded MB | Server CPU of round 1, in s | Of rounds 2 and 3 |
|---|---|---|---|
| Whole | 600.6 | 53.9 to 57.7 | 36.9 to 38.2 |
| 1/20 | 30.1 | 16.2 to 16.4 | 13.3 to 14.8 |
| A whole set of 50,000 images, one run | 30.1 | 13.6 | 10.0 to 10.1 |

The bytes fall 20-fold, but the CPU only 2.5 to 3.6 times, so **the goal of tenfold is missed.** By the third row, an ordinary round of the part's size costs about 70% as much. With 300 sites, a round at 1/20 took 42 to 45 s, or 0.12 s for each further site; that cost was not profiled. Each version also remains whole, so every node hashes, writes and reloads all of it. These partial rounds were all first releases, which cost more than updates.

## Not measured

- A round's cost after the first cycle, at 600 sites, or on separate machines.
- Other attacks and seeds, and findings below a prevalence of 0.2%.
- The leak of an absence. An image sees the secret weights only in every n-th round.
- The sensitivity of the alert `sudden_change`, when a version changes 1/n of its sample.
- The history checker of the fault suite, which does not know parts.

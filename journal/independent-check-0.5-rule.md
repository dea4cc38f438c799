# An independent check of version 6 of the rule

A model that wrote none of [version 6](combining-version-6.md) read the privacy derivation against the code, and ran `Aggregator` on new synthetic inputs. Each figure is from one seed.

## The derivation

By reading, every pass is charged and has its own noise. With a first release's pass costing f and an update u, a cell that starts with a quorum spends 13f in place of one update. The ledger reserves 20f - 2u, which covers that if u is at most 7f, and u is at most about 4f. The worst case is still two first releases, so the bound for lost histories needs no change. Run lengths and evidence follow from released integers, and a widened window scales a sum and its sensitivity alike. The dispute and the choice of the whole pool read only the pool, which the bounds exclude.

## What broke

- **The ledger understated the loss after a restore that lost the latest state.** The next round starts from an estimated, earlier or empty state, so cells repeat first releases, but it was charged one update. A retraction in that situation was charged nothing. Both now reserve the first releases again, even if no cell repeats one. The estimate for a lost history does not include this charge if that history itself began with a lost state.
- **A saturated cell of version 5 that never had a quorum was frozen.** It loaded as unverified, and such a cell moves only with a quorum. Its provisional label stayed at 0.047 while its votes were at 0.88. It now loads as an ordinary cell with its restart left. We expected it back within 18 rounds, but the slowest was then at 0.39, because a window widens only with a quorum.

## Other inputs

| Input | Result |
|---|---|
| Attacks in both directions on 3,000 cells at their quorum, in seven networks of 7 to 600 sites, for 10 rounds | No trusted label over 3 logits from the honest votes |
| Moves of 7 logits on 30 images, in five networks | Within 1.5 logits after 7 to 12 rounds |
| Equal groups 3 to 6 logits apart, among 12 to 200 sites, with 15% absent | Disputed in 69 of 70 rounds |
| Groups of 6 and 7, or of 45 and 55 | Disputed in 8 of 10 rounds, and otherwise at the larger group's level |
| Equal groups on a finding whose mean is -8 logits | Not disputed, as designed. The level varies by 3 logits between rounds |
| Offsets of 2 to 5 logits, or of -3, on 50 to 4,000 added images with 35 to 60 voters | 0.13 to 0.37 of a median's shift |
| Offsets of -4, +4 and +6 with 33 to 35 voters | At most 19% are trusted, but those move 0.3 to 1.2 times as far as a median |
| One positive in a pool of 10,000, with independent noise of 0, 0.2 and 0.5 logits on the negatives | Published in 5, 2 and 0 of 5 rounds; with three positives, in all |
| Constant uploads for 48 rounds, from 12, 40 and 100 sites that scatter by 0.3 to 1.5 logits | Sensitivity moves by at most 0.016 |
| A state that version 5 stored after six rounds under attack | The same labels. No trusted one was 2 logits from the honest median in eight more rounds |

## Changed tests

The property test of the guarantee had allowed 34 codes for every cell. It now does so only after a cell's run is long enough to widen its window, and passes.

The lower coverage limit in `test_more_noise_does_not_make_attacked_cells_trusted` reflects a real cost. With `clip_radius_logits = 0.5` and 12 colluders on 3% of the images, 42% of the *other* labels are trusted after eight rounds, where version 5 had 67%. Without the attack, it is 95% against 67%. We did not isolate the cause.

## Not tried

Real features, closed loops, and a coupling audit of a history with widened windows.

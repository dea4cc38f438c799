# The tests that had been loosened

[Earlier reviews](fault-testing.md#review-of-the-changed-tests) listed tests that checked less than they once had. A model that had loosened none of them went through that list.

## Fault tests

| Test | What was lost | Outcome |
|---|---|---|
| `faults/test_rollback.py` | Exact numbers; an upper bound on the default privacy charge | **Replaced.** Numbers now continue from the clock, so the old constants were wrong. The first version must follow the clock's number during the acknowledgement, and rounds are bounded on both sides. The first such bound was wrong, and failed once: an acknowledgement within about 2 s of the detection can skip 1,000 further rounds. The test now computes the exact number. The default charge must equal one version for each 0.1 s between two recorded times |
| `admin/test_lost_privacy.py` | An upper bound | **Added:** twice the real loss. The five cases charge 1.04 to 1.26 times that loss |
| `faults/test_round_limits.py` | The rule in its docstring | **Replaced.** Counting the window from the readiness of all nodes demanded more than the manual promises. The test now names the restart's rule. A new one lets the deadline pass without an outage, and requires a whole window from the start of the deciding upload |
| `faults/test_bounded_resources.py` | Growth of 5 to 20 kB a round inside one etcd value | **Replaced.** The file's size follows the round rate, so it keeps the limit of 4 MiB. All values of the idle cluster must now fit in 256 KiB after 500 rounds, which catches 0.5 kB a round. They had 86 kB |
| `faults/test_round_deadlines.py` | A window of 8 s; a wait of 60 s | **The wait is restored,** and the close after the late uploads, which had no other limit, must come within 8 s. **The window stays 40 s:** 8 s was a demand on the speed of the test's own clients, and every assertion is relative to the deadline |
| `client/test_silent_connections.py` | One POST; recovery in 25 s | **Both restored.** Only the transport's duplicate of a POST that has stalled is exempt, because that is intended |
| The checker's `check_vote_counts` | That a cell at the quorum is trusted | **Replaced.** That is false where the support test applies. `faults/test_exact_quorum.py` crashes nodes at a noise that needs no such test, where the checker has its earlier form. The fault matrix still relies on the bit-for-bit comparison for those cells |
| The checker's `stale_node` | Any request could get it | **Restored** for every request that presents no endpoints version, with a seeded defect in `test_checker.py` |
| `server/test_byte_workers.py` | The scrubber and `petrel node run` | **Restored** for all but the count of a node's transferred bytes, which cannot tell the scrubber's reads from an upload's, and has its own cluster |

## The recovery harness repeats lost retractions

A model that had not written the change compared `faults/lifetime/operations.py` with its states at 57ced43 and 900b096. The seeds, the steps, the timeouts and the checker's rules for retractions are not part of the change.

| Change | Is it as strict? |
|---|---|
| After a recovery, the test's operator repeats a retraction that the cluster names as lost | **It is now.** After 90c4dc7 it still obeyed for any version that the test had ever retracted, so a false pause for a kept retraction would have passed. A recovery must now be able to have lost that retraction. Any other pause or refusal fails the test, as before |
| The repetition could hide a retraction that a recovery wrongly lost | **Yes.** The checker reports the missing replacement as `lost_version`, whatever follows it |
| `round resume --confirm-repeated` replaces `round resume` | **Yes.** It is the documented step, and refuses in more cases |
| A rollback deletes the stamps | **Yes.** The nodes then cannot recognize the copies, as at 900b096, so sites must still reveal the fork |

## Tests of the rule

Figures are of version 5 of the rule. [The open limits](limits-of-the-rule.md) describe the expected failures.

| Loosened test | Does it hide a broken promise? |
|---|---|
| Three widths instead of two on a roster of 60, in `test_aggregator.py` | **Yes.** None of its 200 attacked labels now exceeds two widths, but 28 of 10,000 are far off in a larger attack. Expected failure: `test_no_trusted_label_at_its_quorum_...` |
| A level error of 0.2 in `test_closed_loop.py` | **Yes.** The level is 0.74 there, and a median's 0.88. Expected failure: `test_distilling_sites_with_different_features_...`, at 0.69 |
| 16% of resting labels change, and a move grows by 70%, in `test_tracking.py` | No promise names either figure. 12% of the labels change in round 5, one of them by 0.64 logits, whose cause was not examined. The longer move belongs to the open limit on scattered votes |
| Slower poisoning in `test_pilot.py` | No, by reading. The faster one raised `sudden_change` first, which is also a correct alert, and the manual gives `drift` no deadline |
| A gain above 0.01 in `test_tutorial.py` | No, by reading. The tutorial states no size of the gain |
| 40% of the prevalence, and two tests without rounding, in `test_analysis.py` | No. The old comparison has no value now, because the finding is withheld without reference labels. With them, the level is 1.10 to 1.12. The two other tests assert an invariance to the images' order and a doubling of the window, which users are not promised |
| Colluders with shared sizes, in `test_collusion_scan.py` | No, by reading. The promise is about labels, and the test limits their shift to 0.15 of a median's |
| The privacy audits exempt range images | **Yes.** Expected failure: `test_one_score_on_a_range_image_...` |
| The deleted test of a provisional level above one half | No. Honest prevalences of 0.50, 0.67 and 0.81 get mean labels of 0.49, 0.67 and 0.79, which `test_provisional_labels_of_honest_sites_...` now checks |
| The fixed secret of `test_families.py` | Not reproduced. With 12 other secrets, 60 sites were in families each time, as many as collude, and the shift was at most 0.11 of a median's |

## Other entries of the list

| Entry | Outcome |
|---|---|
| Two progress timeouts of the fault matrix on early code | Not investigated further; see [the suspected defects](suspected-defects.md) |
| `test_recovery_sequences.py` depends on its seeds | This review ran no new seed |
| A skip fails in CI | Expected failures are now exempt from that rule |

## Tests of the cluster key

c122b6c changed `admin/test_authorization.py`, `admin/test_cluster_key.py` and
`admin/test_request_authorization.py`, because raising `min_contributors` now needs the key and a refused
proof is used up. A model that did not write the change read them, and found them as strict: they use
another setting that a token may change, and a fresh proof for each request.

## Tests that changed after release 0.5.0

A model that wrote none of these changes read each fault test that lost lines.

| Test | Verdict |
|---|---|
| `faults/test_failed_disks.py` | Stricter. It has a fifth case, and the first four are unchanged |
| `faults/test_two_nodes.py` | As strict. A shared function injects the same fault |
| `faults/test_membership_replacement_model.py`, `test_voter_request_model.py` | Stricter where it matters. They require an unchanged quorum size, which the old range of voters did not ensure on an even number of nodes. On five nodes both invariants permit four or five voters |
| `faults/test_voter_change_model.py` | It assumed that a member which elects itself with a partial log stops. A new seeded defect removes that check, and the search then loses a commit. `test_blank_founder.py` tests the check on real members |
| `faults/checker/counting.py` | A label that returns after two rounds without a quorum may now be provisional, because the rule tests it again. It must still be published, so a skipped or doubled upload shows as before. The recomputed teacher checks its tier bit for bit |
| `agent/test_modes.py` | It no longer compares the deadline, which enrolments do not affect, and which the cluster's start moves at any moment |
| `upgrade/test_fork_upgrade.py` | It follows a deliberate change: after a fork, the released SDK's unnamed array is refused with the upgrade step. The test asserts that refusal |

# Later first releases were published without a scan

## How it showed

The models that built the collusion scan listed it as a limit. When 30 of 200 sites added 3 logits to 100 added images, their first labels moved 1.66 times as far as a median. The same held for added findings, and for cells that first became provisional or trusted after version 1.

## Cause

A first release has no step that limits an attack, and only version 1 waited for the scan.

## Fix

After the analysis, the coordinator asks which findings have a first release in any shard. That follows from the vote counts and the parent's state, and a node reads a shard's votes only if the state allows one. Those findings are scanned before the publication. A finding with a new group is then analysed again with its limit, so the statistics are the same as if the closure had held the limit. That deleted the special case of version 1 from `Aggregator`, the round report and the load check: `exclusions=` replays any round.

The privacy derivation is unchanged. Neighbours have equal vote counts and parent states, so they scan the same findings, and the scan's result is the derivation's stated condition.

Two designs were rejected by reasoning. Deciding from the parent's state alone would delay every version of a finding that has one cell without a quorum. Building the teacher first, and again after the scan, would put two first releases with independent noise on the disks.

## Test

`test_attack_on_added_images_has_at_most_half_of_its_effect_on_a_median` was an expected failure. `test_scan_precedes_a_later_first_release_and_a_replay_repeats_it` covers withheld and provisional cells, and `test_only_a_finding_with_a_first_release_is_scanned_before_a_later_version` a cluster.

## Cost

- A version with a first release waits for the scan of that finding. Colluders who withhold their votes from a cell near its quorum can cause that in any round, at most twice for each cell.
- Every round sends one more request for each shard, unless no finding has enough sites for a scan. A shard whose cells could have a first release is read twice.
- A version 1 with a limited group has other bytes, because its alignment now sees the limit.

If the scan fails three times, the version is still published without it.

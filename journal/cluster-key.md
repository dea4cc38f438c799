# The cluster key

## Problem

An operator token could read a site. After the target had uploaded, the token enrolled one site,
lowered the minimum and the noise, and cut a roster to those two: the teacher gave 5,000 of the
target's 5,000 values. With default settings and 29 new sites it gave the target's deviation from the
consensus at R² 0.97. Sites saw no setting before they uploaded. All six commands of
`test_token_alone_cannot_isolate_a_site` were accepted by the previous release.

## Which key

| Option | Result |
|---|---|
| A new key from `cluster init` | Existing clusters would need an enrolment step, which a stolen token could take first |
| An HMAC under the cluster secret | The secret is to rotate, and is only in node directories, which move to their machines |
| The peer authority's key | Chosen. Only the cluster directory has it, every node has its certificate, and its holder can already join as a node |

## Where to check

A check in each command misses the next command. The guard instead runs after every operator
transaction and compares its writes with the snapshot, so a new site field, such as a suspension, is
counted without new code. Settings fail safe in the same way: one that is not listed needs the key for
any change. `max_faulty_fraction` has no safe direction. Lowering it lowers the quorum, and raising it
keeps fewer votes, which lowers the noise tier.

## Replay

A timestamp would make safety depend on a clock. A counter of the key's uses, the first design, has a
hole: a signed request that changes nothing leaves the counter alone, and can be replayed after a token
has strengthened the setting. So every change of a site or setting, by anyone, replaces the challenge. A
retry after a lost reply writes nothing, and so passes. The refusal carries the challenge, so requests
that need none cost no extra round trip.

## Other routes from a token to a site

| Route | Answer |
|---|---|
| Many small requests, or new operator tokens | One count for the cluster |
| Add sites to raise the 15% | Changed sites count as they were before; scheduled and departed ones not at all |
| Wait for the real operator's next command to restart the count | Only a change that needed the key restarts it, and its audit record lists the sites |
| Sites without findings, or different ones per finding, which raise every fault budget | The whole network is counted too |
| With `max_faulty_fraction` 0 and a minimum of 10 among 100 sites, add 9 and close early | The limit is the smaller of 15% and that fraction |
| Abandon rounds until no upload is left | Archived uploads count as saved |
| Enrol while the first upload commits | The two transactions conflict |
| Shorten the period or window, or lower `min_uploads` | Needs the key |
| Close early, or abandon | Left to tokens. The quorum still exceeds twice the sites that a token controls, and an upload enters one version at most |

That left a token everything about sites before the first upload, and making one site leave. So the
allowance of 15% was [removed](bugs/token-can-remove-one-site.md), and every close needs the key.

## Cost

Medians of 15 calls on one node with 20 findings, on a busy machine; the range of three alternating
runs. The comparison is with the previous release, so it includes other changes.

| Sites | Rotate a token, before | Token alone | With the key | Enrol all, before | With the key |
|---|---|---|---|---|---|
| 40 | 12 to 15 ms | 24 to 29 ms | 39 to 43 ms | 0.02 s | 0.05 to 0.06 s |
| 600 | 11 to 18 ms | 27 to 31 ms | 42 to 50 ms | 0.26 to 0.34 s | 0.66 to 0.71 s |
| 5,000 | 24 to 34 ms | 63 to 76 ms | 62 to 86 ms | 3.3 to 3.9 s | 7.8 to 8.9 s |

## Two related faults

- Sites that failed screening were readmitted on a short roster and counted toward the minimum: 17
  informative and 13 constant sites published every label. Checking the count per finding is not enough,
  because informative sites abstain per cell. Weak votes are now subtracted in each cell. They still
  count toward the fault quorum, so short rosters keep their labels.
- The privacy table said "340 or more counted sites", which keeps 160 votes only with 600 enrolled. With
  900 it keeps 70. Computing the table also showed five "at most" figures that were rounded down.

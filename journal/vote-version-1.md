# Refusing vote version 1, and counting the uploads that already have a receipt

**Problem.** The SDKs of 0.2.0 and 0.3.0 give every score far outside a block's range the same *capped* vote.
Release 0.4.0 added vote version 2, but kept accepting version 1. That needed a withholding step in the rule, rows
with two ranges for conversions between proxy sets, and parameters in every encoder. It still withheld labels, and
the collusion scan limited honest sites whose votes were capped alike.

**Decision.** A node refuses such a body with the upgrade step, and the encoder is deleted. The refusal comes from the
parser, so a retry of a saved upload still gets its receipt. It uses an error code that the old SDKs know.

An upgrade can find version 1 uploads in open and closed rounds, and each must count once. The test has 40 sites on
the real 0.3.0 SDK, which all score 7 of 2,100 images at 0.996 on a rare finding, in the cluster's first round.

| Option | Result |
|---|---|
| Require finished rounds before an upgrade | A round is always open, so this loses receipts |
| Rewrite the fragments in the migration | Not built. Only a row's range shows its version, so one node would read every upload while nothing serves. A full disk or an unreadable upload would block the upgrade, and the lost scores would not return |
| Decode on read, and take a capped vote at its level | The 7 positives get trusted labels of 0.32 to 0.36 |
| Decode a capped vote as an abstention | Not built. Vote counts have no noise, so withholding would reveal a score |
| Defer all first releases of a finding that has more capped rows than its fault budget | No wrong label, and the positives are trusted in round 2. **But the history checker failed it** in an upgrade under load: 3 cells with a quorum were withheld |
| **Withhold only the new labels that lie at the caps** | Chosen. No wrong label, over 99% of the finding's labels are in version 1, and the checker passes. The positives are trusted only in round 12, because a second first release would cost privacy |

The decoder (`protocol/vote_version_1.py`) and the withholding (`server/publishing/capped_votes.py`) run only for
rounds with `code_table_version` 2, which no current node opens.

**The 8-bit format stays** for the rounds of 0.1.0. It is about 30 lines, and a migration would need its geometry
too. That SDK sends 8-bit codes, which are a documented body type and are not capped. But it names the newest proxy
set for an array in any order, so nodes refuse it once there is a second set.

**Two mistakes on the way.**

- One line of the level table looked like part of version 1, but both versions share it. The body's pinned digest
  and all other unit tests passed without it. The decoder is now compared with release 0.4.0's on 9,000 headers.
- The body reader compared a round's format with the current one by equality. In a migrated round it stored the
  current SDK's votes as 8-bit codes: the upload got a receipt, and did not count. The suite noticed because 40
  images have exactly a quorum of votes, so each missing upload withholds labels.

# Forks that only sites can see

## Problem

All data directories were copied at version 23 and restored at version 27. The cluster signed a second version 27, revoked tokens worked again, and `download --wait-for-round 25` wrote the lost version from its cache and exited 0. No rule among nodes can see this, because they all agree. The SDK's "never older than one seen" hid the evidence: it took any older answer for a stale one.

The choices below were reasoned and tested, not timed.

## How a site presents its version

| Option | Assessment |
|---|---|
| A version number in a header of each request | Unsigned, so any site could stop the cluster |
| The manifest with every request for the latest version | Kilobytes in each long poll, and an archive look-up on the path of teacher wait |
| Present only if the answer is older | Misses a second history that has caught up, or that has another manifest under the same number |
| **Present unless the answer is the same manifest or names it as its parent** | Chosen. `parent_signature` makes the normal case free: a site that follows every version sends no extra request while it waits |

A site that uploads and downloads in separate jobs would present its version only after the next publication, so an upload presents it too. That costs one small request per upload.

## What counts as evidence

Three ways to stop a healthy cluster were found while writing the route:

- Comparing the documents, or the signatures as text, takes an upper-case signature for another validly signed manifest. Signatures are compared as bytes.
- The linearizable read of the token check precedes the body. A site could send the headers, wait for the next publication, and send that manifest to a node whose mirror lags. The route reads again after the body.
- After an acknowledgement, a site could present the lost versions one by one. The record covers a range, which by default reaches to the time of detection.

The signature is compared before it is verified, because the previous SDK stored only the members that it knew, and such a copy no longer verifies.

## After the acknowledgement

| Question | Decision |
|---|---|
| Refuse uploads during the fork? | No. Honest sites would lose rounds, and the operator can abandon a round that a revoked token entered |
| Abandon the rounds whose numbers the lost history used? | Only an open one without receipts. A saved upload must count, so the others keep their numbers and get new version numbers. Noise is keyed by the inputs, so a repeated round number repeats no noise on different sums |
| Publish the current labels under a new number at once? | Not built: it needs a version without a round. A site whose version is lost waits for the next one instead |
| Privacy loss | The presented manifest's cumulative loss less the common ancestor's, plus its own `rho` for each assumed later version. Adding both cumulative losses needs no ancestor, but would double a year's loss for an hour's rollback |
| Revoked tokens | The cluster has no record of them. The command names the time after which to repeat revocations, and needs the cluster key |

## Overlapping downloads

A paused `petrel download` renamed version 3 over version 4. A lock for the whole command would let the paused job block all others. A version record in the state directory misses jobs with different state directories, and one beside the output leaves a file for each output name. The command instead notes the output's inode before it asks for the latest version, and renames under a short lock only if the inode is unchanged; otherwise it asks again. It holds the file open meanwhile, because a file system may reuse an inode number within one tick of the change time.

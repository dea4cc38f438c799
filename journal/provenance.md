# The provenance of `best/`

## Problem

`best/` held only weights. The report listed version numbers, but a number can belong to two histories, and the cluster prunes old manifests. A hospital could not show what a deployed model was trained on.

## Decisions

These were decided by reading the code, without measurements.

**The agent keeps each manifest as it was served.** Encoding the decoded record again is not enough: a field that this release does not know would be dropped, and the signature with it. Keeping only the last manifest is not enough either, because `parent_signature` describes the cluster's chain, and a site skips rounds. Each manifest is one file, written before its checkpoint is committed, so that `state.json` does not grow by a manifest an hour. For a directory of an earlier release, the agent fetches the manifests at its first start. A pruned one stays listed as unverified.

**The file is only in `best/`, and not in the checkpoints.** Writing it at `save` would have left `best/` a plain copy. But `load` was promised the directory that `save` wrote, and a learner that loads every file in it would have broken. A learner may also save its own `provenance.json`, so the agent recognizes its file by the first key, and otherwise uses `petrel-provenance.json`.

**The site does not sign it.** A site has a token and no key, and nothing derived from private data may leave it, so the cluster cannot countersign a model's digest. The record proves that the teachers and the image index are the cluster's. That the model was trained on them is the site's own statement.

**It has the public keys, but they prove nothing alone.** A forger could replace them too. The command prints their fingerprint, and `--credentials` replaces them with trusted ones.

**It names no contributors.** Sites are not told who voted. Offline verification also cannot know of a later retraction.

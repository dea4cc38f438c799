# Rotating the upload salt, and retries whose body has changed

[A later fix](bugs/new-scores-got-an-old-receipt.md) compares with the earliest encodings again.

[An independent check](independent-check-0.5-sdk.md) moved the rotating salt to its own field, and removed the exception for tokens from before format 5.

## Problem

The salt keeps a receipt's SHA-256 from confirming a guessed score. It came from the first cluster secret and the site's name, so whoever had once held either the token or that secret kept it for ever. It was constant on purpose: the SDK recognizes a retry by encoding the predictions again, and another body would count a second time.

## Options

| Option | Result |
|---|---|
| A random salt per upload | A retry from another machine, or without its state directory, would be told "not saved" of a saved upload |
| A salt that the SDK derives from the token | The published salt would have to stay for the 0.4.0 SDK, with the leak |
| **Derive it from the newest secret and the token, and store it in the upload's record** | Chosen |

A token from before format 5 is left out of the derivation until its next rotation. Nodes stop for an upgrade, so unknown outcomes are likeliest then, and the 0.4.0 SDK must rebuild the same body.

## Retries

One path now serves a changed salt, proxy set or encoding. The SDK asks for the receipt of the earlier body, and never sends that body again. While its round is open, the new body goes only to that round, in which the cluster saves at most one of them.

The encoders of releases before 0.4.0 are deleted, so nothing can tell whether a call repeats such an upload. An error would stop unattended jobs, and a new upload could count twice. The site's next call therefore returns the saved upload's receipt, and warns that nothing was sent. If its predictions were new, the site must repeat it. Such a record is ignored once the site has uploaded in a later round, or each stale one would consume a call.

## Other derived secrets

Slice keys, sealed records, noise, the pool and sample, the history's sample and the digests of new idempotency keys all use the round's or the newest secret. `petrel simulate` derives its sites' tokens from the operator's, and they outlive it, as do all tokens that an operator has issued.

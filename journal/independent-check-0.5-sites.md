# An independent check of the site features of 0.5.0

A model that wrote none of the code tried a few new inputs on each fix, once each. Clusters had one node. Images, label tables and alerts went directly through their functions, without a cluster.

## What held

| Area | Inputs |
|---|---|
| Respelled IDs, after a key rotation and a restore | The SDK's preview refused `0` for `000`, a trailing no-break space, a DICOM UID with `.dcm`, and a Windows path with another case and extension. |
| Overrides | After a fork, a round had suspended votes and a withdrawn image, in a set of unchanged size. The refusal named both, and neither override sufficed alone. |
| Sparse uploads, after an update, a rotation and a restore | An upload on the earlier set that scored every tenth image was named in its receipt. An update to 11 times as many images was refused with the remedy. |
| The learner's inputs | A 10-bit PNG and a signed DICOM file had the right pixels. A truncated JPEG and a TIFF file got errors. `-1,0` under `EDEMA `, with semicolons and a byte order mark, was uncertain. A label of 2, and `Edema` beside `edema`, were refused. |
| A learner's exits | `sys.exit()` at import and `CancelledError` in `predict` gave exit status 1 and the learner's name. `sys.exit(0)` in `describe_model` gave a warning. |
| The flattening alert | A linear decay over 300 versions raised it at version 124. An exponential one raised it at version 15 with every second version withheld, and at 22 with a change of the rule at 8. |
| `petrel agent --model` | One process voted and trained through a key rotation and a restore. It dropped the lost version, voted again, and its `best/` passed `provenance verify`. The other sites' votes were unrelated to the images, so this says nothing about accuracy. |

## What broke

- If `predict` returned a lazy array that called `sys.exit(0)` when it was evaluated, the agent exited with 0 and reported no failure. The conversion ran outside the translation of the learner's errors. That is fixed.
- The preview accepted `7` for `007.png`, and `1.2e+06` or `1.20E+06` for `1200000`. By its code, the table reader matches none of them either. This is a known issue.
- A 16-bit PNG whose maximum is 4,096 decodes to at most 128 of 255, because each image's own maximum selects its bit count. This is a known issue.

## Not tried

Node changes, upgrades from 0.4.0, retractions, real scans, and the alert across a restore.

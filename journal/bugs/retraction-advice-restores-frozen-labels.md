# The changelog's remedy brought wrong labels back

A model that followed a draft of the changelog of 0.6.0 on a real cluster found it.

## How it showed

On 0.5.0, a finding lacked its quorum in versions 2 to 4, while the votes on 100 images changed. After the upgrade, the draft said to retract from the version in which that began.

| Step after the upgrade | Wrong trusted labels, from 69 |
|---|---|
| Retract from version 2 | 100, and then 99, 71, 16 and 1 |
| No retraction | 17, 1 and 0 |
| Retract from version 1 | 0 at once; rho rose from 0.72 to 1.34 |

## Cause

The frozen labels were those of version 1. Restoring that version returns them as trusted cells, which get neither a first release nor a support test. The advice had been written from reading the code.

## Fix

The changelog advises the retraction from version 1.

## Test

None, since only the text changed.

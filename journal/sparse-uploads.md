# Telling a site that it scored too few images

## The problem

Screening ignores a site's votes on a finding unless they cover 1/8 of the secret sample. A site that scored 5% of the images got a receipt and a clean report in every round. A finding that applied to 1/11 of the images was never published, and the status said that no site had scored it.

## Options

| Option | Assessment |
|---|---|
| Report the screening's verdict | It comes after the close, and each verdict is one bit about the secret sample |
| Warn in the SDK | It misses `curl` |
| Estimate the share on the report's 1,024 public images | Those lie in few shards, so a sorted set gives 0% or 100% |
| Refuse the upload | It would discard the upload's other findings |
| A response header | `curl` does not show it, and a retry would need it stored |
| Count on the gateway, and sign the result into the receipt (chosen) | Retries, the report and the operator's categories all read that one record |

Only the last was built. The limit is 15%, not 1/8: a share of exactly 1/8 fails on about half of the samples, and 15% on under 0.1% of samples of 2,000 images. Between the two, the warning appears although the votes often count.

## Cost

A finding's count stops at 15%. For 1,000,000 images and 20 findings, five runs on a loaded machine took this CPU time for one upload:

| Upload | Milliseconds |
|---|---|
| Complete | 4.4 to 4.8 |
| Abstains on half of the findings | 3.6 to 3.9 |
| Scores a random 5% | 24 to 27 |

By reading its code, the 0.4.0 SDK verifies such a receipt, but drops the unknown fields when it prints one. That copy then fails `receipt verify`. An unsigned field would have failed that SDK's verification altogether.

# Rounding that averages out

## Problem

A site's 15 levels follow from its own scores, so sites that have distilled from one teacher get nearly the same levels. Their rounding errors then coincide, and no average removes them. With 600 sites that differ by 0.03 logits, the teacher of 2249c7a was 0.24 logits from their mean. The collusion scan also took the shared errors for collusion, and limited 330 of the 600.

Three constraints ruled out ordinary dithering:

- The SDK recognizes a retry by its bytes, so one site's equal predictions must give equal bytes.
- A gateway must round a `.npy` body as the SDK would, and `Aggregator` must round like both.
- The privacy bound needs a range that depends on no score but the range images' order statistics.

## Options

| Source of the dither | Result |
|---|---|
| A random draw, or the round number | A retry gets other bytes, and could count twice. Not built |
| A hash of the range's own scores | It needs no new field. But converged sites have only two or three distinct 8-bit codes at each end, and identical sites have one. Not built |
| A key from the cluster's secret | A key rotation changes the bytes of an unresolved upload. Not built |
| **The site's index** | Chosen. A prototype of it measured 0.08 logits instead of 0.22 |

The next table has the error of the mean of 200 sites' votes in logits, before any rule. The sites differ by 0.03 logits. *Top* is the highest 2% of the images.

| Dither | Normal scores: all, top | Skewed: all, top | 0.6% positives: all, top | One site, normal scores |
|---|---|---|---|---|
| None | 0.208, 0.24 | 0.189, 0.36 | 0.151, 0.69 | 0.252 |
| Shift over one step | 0.034, 0.08 | 0.044, 0.28 | 0.097, 0.67 | 0.252 |
| **Shift over two steps** | 0.031, 0.04 | 0.036, 0.22 | 0.090, 0.62 | 0.254 |
| Shift over three steps | 0.031, 0.04 | 0.038, 0.21 | 0.088, 0.61 | 0.256 |
| One step, and a width of 0.9 to 1.25 | 0.029, 0.03 | 0.029, 0.17 | 0.085, 0.59 | 0.271 |
| One step, and a width of 1 to 1.4 | 0.030, 0.02 | 0.022, 0.09 | 0.071, 0.49 | 0.301 |

Varying the width looked best in the tails. It lost under the whole rule (version 3, 600 sites, 8,192 images, five rounds, one seed):

| Dither | Error in logits | Sites that the scan limited |
|---|---|---|
| **Shift, 20 phases** | 0.078 | 0 |
| Shift, 1,000 phases | 0.050 | 0 |
| Shift and width, 20 combinations | 0.068 | 0, and 30 of 200 sites |
| Shift and width, 40 to 1,000 combinations | 0.052 to 0.091 | 330 |
| Shift, with another phase in each block | 0.051 | 330 |

**A wrong guess:** sites of one phase look like a family, so we expected more distinct grids to remove the false groups. They made more. Over 200 and 600 sites and deviations of 0.003 and 0.03, 20 phases gave errors of 0.071 to 0.116, and 1,000 gave 0.050 to 0.085. In both, the rule took a quarter or more of the sites for families in most runs. The load generator shares encoded blocks between sites of one phase, which 1,000 phases would prevent. Wide ranges are rounded to 8-bit codes, which leaves about 23 distinct shifts anyway.

## Decision

Each site has one of 20 *phases*, `(7 * index + 5) % 20 - 5`, and shifts its ranges by that many tenths of a step. The range stays in the body, so nothing that reads votes changed.

- `GET /v1/site` tells the SDK its phase. Twenty phases reveal less than the index would.
- Phase 0 gives the bytes of release 0.2.0. That SDK keeps working, with errors that coincide as before, and the new SDK resends an upload that it left unresolved in the same bytes.
- The shift is a function of the range and of a constant. The scores that can move a range are the same as before, so the privacy bound is too.

## What it does not fix

A positive far above a narrow range still falls between the sparse tail levels, or beyond the last. Converged sites' rare positives keep an error of 0.6 logits, and a bias of -0.17. More tail levels need another stored format.

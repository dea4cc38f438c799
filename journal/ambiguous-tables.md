# Refusing ambiguous tables

## Problem

The [table reader](table-reader.md) refused doubtful files with a remedy, and nobody had tried the remedies. Following them gave silent misreads:

| File | Printed remedy | Result |
|---|---|---|
| `id,filename,Edema`, where `id` counts the rows and the images are `0001`, `0002`, ... | `--ignore-column filename` | Scores under the wrong images |
| A list of images without a header | `--id-column scan_001.png` | The first image is lost |
| Two concatenated files with their columns in another order | Delete the second header | Swapped findings |
| `Edema,prob_Edema` | Ignore the second | Labels uploaded as scores |
| One value of 7 among probabilities | `--input-scale logits` | Every value changed |
| `name,Oedema` with `no` | `--ignore-column Oedema` | The site is approved for everything |

Without any remedy, a `Prevalence` row became an image, rows that `sort` had moved above the header were skipped as a title, and a column `findings` with `*` overrode a `no` beside it.

## Decision

A remedy is printed only when it is right for every file that gets it. Otherwise the message states the ambiguity, and asks for a corrected file. Checks that a remedy could bypass also look at ignored columns.

A footer cannot be recognized by a list of words, since it may be in any language. In a proxy set, a first or last row is refused if its ID has a form (digits, spaces, signs, an extension) that no other ID has, or a number where all others have 0 and 1.

## What failed

- **Refusing an irregular ID anywhere in the table** was dropped before it was built. One in 2,500 random 8-digit hexadecimal IDs has no digit, and the operator cannot rename images. At the two ends, the chance is about one in the number of rows, and moving the row is a way out.
- **Testing the values whatever the ID** refused a correct table whose first row said `1.0` where another said `yes`. An ID that is an image's file name is now exempt.
- **Treating every yes-or-no column of a site list as an approval** refused `City` with the values `X` and `Y`. Contact details are exempt by name.

## What remains

Site names have no common form, so the proxy set's rule would refuse many real lists. Only a last row that adds something to every name above it is refused: a space, a sign such as a colon, or a date. A footer such as `Confidential`, directly below a list of names alone, is a valid name in a valid file, and no reader can decide it. `site add` therefore prints the names from a table, and asks at a terminal.

Generated variants of seven samples (290 files) showed no silent misread after these changes. They did show that a title above a table of one column is now refused, because it cannot be told from a row.

## Guesses from agreement

`petrel validate` called 3 of 24 correct files invalid, with "the columns are probably swapped" (a prototype measurement). A weak head correlates with another finding more than with its own, and two such heads were enough. A swap now needs a cycle of mutual best matches, which any permutation of columns has and a chain of weak heads lacks. A verdict on one column is only a warning.

On 120 correct files of linear heads on the images of `benchmarks/agent_gain.py` (40 sites, trained on all their images, on 100 and on 30), against the mean of the fully trained heads:

| | `swapped` | `resembles_other` | `inverted` | Real swaps flagged, of 99 |
|---|---|---|---|---|
| 2249c7a | 10 | 61 | 0 | 99 |
| Now | 0 | 6 | 1 | 95 |

The four missed swaps are all in heads that were trained on 30 images.

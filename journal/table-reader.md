# One table reader

## Problem

Predictions had a tolerant reader, and proxy sets and site lists a stricter one of their own. Of 15 public chest X-ray and Kaggle tables, 11 were refused as proxy sets, and `Sex`, `Age` and `PatientID` silently became permanent findings.

## Decision

`petrel.tables` turns a file into Arrow columns, applies the three column options, finds the ID column and drops filler rows. Each kind of table adds only its meaning. One parametrized test feeds the same forms to all four.

Arrow parses the body. The `csv` module finds the header, evens out irregular rows, and computes a line number only when an error needs one, because a quoted cell can span lines.

Two differences remain on purpose. A short row is damage in a table of numbers, but normal in a typed list. A repeated image is harmless in predictions, but in a proxy set it would shift the rows of every site's array.

## Options tried

- **Guessing a proxy set's ID column from unique text** was dropped before it was built: in a file without a header it takes the first image for the header, and silently loses it. Only a name can select the column.
- **Matching IDs by file name alone** would match `private/1.png` to `public/1.png`. Only the deeper side is shortened, and only if no row matched as written.
- **Ignoring every unknown column of a site list** would approve all findings for the header `name,Oedema`. A column that could hold approvals is refused.
- **`hospital` as a name of the ID column** made a header of the row `North Clinic,hospital`, and was removed.

Generated variants of one sample per kind (173 files) found one silent misread: a closing Markdown fence became an image of the proxy set. They also showed that a total row was blamed on its column, and that a no-break space made a site's name invalid. All three are fixed. An extra text column is still refused for predictions, labels and proxy sets, since it could be a misspelt finding.

## Speed

A 250 MB CSV file of 1,000,000 x 20, on four cores of a machine at a load of 65 to 85:

| Arrow's parse alone, two runs | User CPU, s |
|---|---|
| As text, with multi-line cells allowed; the conversion to numbers follows | 1.6, 1.9 |
| As float32, with multi-line cells allowed | 2.5, 2.7 |
| As float32, without | 2.0, 2.1 |

Float32 alone gained little. So the first attempt also assumes single-line cells, and is discarded if any cell has a line break. Reading, checking and encoding then took 3.3, 3.1 and 2.2 CPU seconds, against 6.1, 3.6 and 3.8 in alternating runs without that attempt.

Blocks of 256 KiB gained nothing. pyarrow imports pandas if it is installed, for 0.7 s; hiding it with `sys.modules["pandas"] = None` crashes pyarrow, so that cost stays.

In the command benchmark, the CPU seconds of `petrel upload` went from 6.3 to 5.2 for the CSV file, 7.0 to 5.8 with shuffled rows, and 8.1 to 5.8 with gzip. The earlier figures are of one run, and unchanged commands varied by up to 25% between the two.

# Reading prediction files

## Problem

A misread file is worse than a refused one: the upload is valid, cannot be replaced, and feeds wrong votes into the teacher. Real files have other ID column names, prefixes, saved indices, decimal commas and repeated rows. A full-size CSV has 1,000,000 rows and 244 MB.

## Decision

Every table becomes Arrow columns, and one function matches them to the proxy set. CSV cells are read as text and converted per column, because type inference drops the leading zeros of IDs and cannot name the line of a bad cell. All floats pass through float32, so a CSV and the array it came from give identical codes.

The readers accept another spelling only when one reading is possible, and otherwise ask for an option. They never infer logits, and never match a table by position.

## What went wrong

- **Lenient IDs match by position.** Ignoring leading zeros lets pandas' row counter 0, 1, 2 match IDs 0000, 0001, 0002. A row counter now has to match exactly.
- **A column of 0 and 1 was taken for the IDs** in an ECG annotation file with a renamed finding, whose IDs are row numbers. The file was still refused, but for the wrong reason. An ID column now needs mostly distinct values.
- **A file cut inside its last number parses cleanly.** Missing rows reveal it, unless `--allow-partial` is set, so a partial file must end with a line ending. A cut inside the last number of a complete table remains undetectable.
- **Two more inputs matched by position**, found by a later review. A pandas Series has no `columns`, so on a proxy set with one finding it was read as an array and its index of IDs was ignored. R's `write.csv` counts rows from 1, which the check for a row counter missed.
- Random edits of valid files found two crashes, inside `zipfile` and the Parquet reader. Both are refusals now, and the property test stays.

Eleven public prediction files (chest X-ray, melanoma, ECG) load to the same codes as pandas gives. On 14 files of ECG models, `validate` against their median raised no false alarm and found a swap of two columns in each. A melanoma model that uses only patient metadata showed a gap: `validate` said `agrees` at a correlation of 0.13, while screening dropped its votes. That is now a warning.

## Speed

Medians on a shared, loaded 32-core machine, old and new alternating unless noted.

| Change | Figure | Before | After |
|---|---|---|---|
| Convert columns in four threads | Full-size CSV | 2.17 s (slowest 2.87) | 1.66 s (2.04) |
| | The same with decimal commas | 3.20 s (4.49) | 1.94 s (2.53) |
| | Full-size Parquet | 0.87 s (0.97) | 0.48 s (0.67) |
| Import msgspec only when a command runs (one series each) | `petrel --help` | 0.265 s (0.286) | 0.188 s (0.220) |
| Compile bytecode in `make install` | `petrel --help` | 0.181 s (0.230) | 0.096 s (0.117) |
| | Start Python and read a 30-row CSV | 3.17 s (3.48) | 1.16 s (1.43) |
| Sync credentials files in 16 threads | `petrel site add` of 600 sites | 4.12 s (4.53) | 2.89 s (3.03) |

Bytecode was the largest gap between what a command did and what it cost. The guess was pyarrow's import; the cause was that pyarrow imports pandas whenever it is installed, that uv does not compile bytecode, and that the environment forbade writing it, so every run recompiled pandas. Compiling adds about 30 core-seconds to a first `make install`.

Three later changes were measured on four cores of an idle machine, in five alternating runs at full size, without imports. Each row isolates one change, except the last.

| Change | Figure | Before | After |
|---|---|---|---|
| Parse in parallel, and again on one thread only if a row is malformed, because only that parser reports the line | Shuffled CSV | 1.77 s (slowest 1.79) | 1.27 s (1.33) |
| Compare the IDs with the template's order before hashing them | Arrow table in order | 0.43 s (0.46) | 0.16 s (0.23) |
| Build the template with one `bytes.replace` if no ID needs quotes | Template | 1.03 s (1.05) | 0.06 s (0.07) |
| The first two together | CSV in order | 1.50 s (1.68) | 0.79 s (1.03) |

pyarrow's import of pandas still costs a command about 0.5 s where pandas is installed. Setting `sys.modules["pandas"] = None` made pyarrow 27 raise `AttributeError`, so the import stays.

# A label table without leading zeros trained on 50 of 1,050 images

**Found by** a model that tested the clients.

**Symptom.** A spreadsheet saved the ID `0007` as `7`. The agent trained on 40 images, validated on
10 and voted, with only a warning. The 50 IDs from 1000 on kept the table from being refused.

**Cause.** Paths were matched exactly, and extensions were added only if no row had its file.

**Fix.** Each row without a file is matched against its directory's entries, component by component,
without letter case, Unicode composition, leading zeros and the extension. Two matches, and a number
such as `1.23457E+11`, are refused. A file that another row names exactly is no match. The same
table now trains on 828 images and validates on 222.

Two more faults came from adding extensions only to existing files. In a table without extensions,
the loss of most images went unnoticed, and a late image was never read. Both checks now start from
the paths as the table spells them.

**Rejected, not measured.** Refusing a table of which over half is absent would refuse a public data
set's table beside a subset of its images. Another extension in one row may be a mask, so it is no
match.

**A second model's finds.** With `7.png` and `0007.png`, the cell `7` silently took the first (AUROC 0.49 against 0.82); that is now refused.
`7.png` now finds `0007.png`. An absent `100/view.png` took `0100/view.png`, a regression; no number now gains zeros beside a shorter exact one.
A file that is really named `1e+05.png` [was still skipped](exponent-named-image-skipped.md).
[One rule](numeric-path-selects-other-image.md) has since replaced these patches.

**Cost.** While an image is unreadable, each round looks up every path again.

**Tests.** `test_respelled_path_is_found_beside_an_exact_one`, `test_ambiguous_path_is_refused`, and
the two tests `..._in_a_table_without_extensions`.

# A numeric path selected another image, or none

**Found by** a model that tested the clients, after three patches of [the same code](respelled-label-paths-drop-images.md).

**Symptoms.** With the DICOM files `7` and `0007`, a table whose `0007` was saved as `7` trained on the
wrong images, without a warning: AUROC 0.455 against 0.926. With `3.1.png` and `3.10.png`, two rows read
the first: 0.758 against 0.950. And beside 40 numbers of six digits, 360 padded files were skipped.

**Cause.** A file without an extension bypassed the check for a second one. A fraction's trailing
zeros were not folded. A guess from the directory's shortest number decided which zeros were lost.

**Fix.** That guess is deleted. A cell's candidates are the files that no other cell names exactly,
and that differ from it only in letter case, Unicode composition, the extension or a number's format.
It needs exactly one, unless it names a file exactly and is not a number as a spreadsheet saves it.

A candidate in a directory with other digits is refused, because no spreadsheet reformats that number.
Before, `12/7` took `0012/007.png`, while `100/view.png` beside `0100/view.png` was skipped if another
row had `7/view.png`. Nothing in one row tells those cases apart.

**Limit.** If the image `100` is absent, an unlisted `0100.png` is its only candidate and is taken. The
table and the files are the same as if a spreadsheet had removed the zero, and the guess that told them
apart dropped the 360 rows.

**Rejected, not measured.** Refusing two rows of one file with opposite labels would miss the first
case, and refuse a table with one row per reader.

**Cost.** A table of bare numbers lists its directory once, even if every file exists.

**Tests.** `tests/learner/test_labels.py`, from `test_respelled_path_is_found_beside_an_exact_one` on.

# A numeric path selected another image, or none

**Found by** a model that tested the clients, after three patches of [the same code](respelled-label-paths-drop-images.md).

**Symptoms.** With the DICOM files `7` and `0007`, a table whose `0007` was saved as `7` trained on the
wrong images, without a warning: AUROC 0.455 against 0.926. With `3.1.png` and `3.10.png`, two rows read
the first: 0.758 against 0.950. And beside 40 numbers of six digits, 360 padded files were skipped.

**Cause.** A file without an extension bypassed the check for a second one. A fraction's trailing
zeros were not folded. A guess from the directory's shortest number decided which zeros were lost.

**Fix.** That guess is deleted. Only a cell that is a number as a spreadsheet saves it may differ from its file
in zeros, and none if another cell has kept its zeros. Its candidates are the files with that number that no
other cell names. It needs exactly one. It gains no zeros if another number of its length has a file without
them. If files change so that a running agent's table becomes ambiguous, it warns and keeps its loaded images.

**What failed.** The first fix compared the numbers of all cells and directories. Another model showed three
regressions in exact tables. A deleted `3.1.png` took an unlisted `3.10.png` without a warning (AUROC 0.789
against 0.930). One preview `7.jpg` beside the DICOM file `7` refused the table. And a deleted directory `100`
beside `0100` stopped a running agent's votes. No spreadsheet alters such cells, so their digits are now exact, as
in 0.5.0. `7.png` therefore no longer finds `0007.png`; it is skipped with the warning.

**Limit.** If the image `100` is absent, an unlisted `0100.png` is taken unless another row shows either
evidence above. Beside `7` alone, the table and the files are the same as if a spreadsheet had removed the zero,
and the guess that told them apart dropped the 360 rows. `test_absent_number_takes_no_padded_file` has the
expected failure. Where padded and unpadded files have numbers of one length, the padded ones are skipped with
the warning.

**Rejected, not measured.** Refusing two rows of one file with opposite labels would miss the first
case, and refuse a table with one row per reader.

**Cost.** A table of bare numbers lists its directory once, even if every file exists.

**Tests.** `tests/learner/test_labels.py`, from `test_respelled_path_is_found_beside_an_exact_one` on.

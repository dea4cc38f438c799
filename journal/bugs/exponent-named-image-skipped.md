# An image named `1e+05.png` was skipped

**Found by** a model that tested the [matching of respelled paths](respelled-label-paths-drop-images.md).

**Symptom.** If the label table omitted the extension, the row counted as unreadable. Beside a
`100000.png`, that other image silently got the row's labels.

**Cause.** The table's reader expanded R's exponents before any file was looked up.

**Fix.** The reader keeps the cell, and the expanded number is one more respelling in
`resolve_paths`. So the rules for leading zeros apply: a cell that fits both files is refused, unless
another row names one of them exactly. An absent image is still skipped, not refused as rounded.

**Rejected, not measured.** Preferring the exact name would take the wrong file if R wrote `100000`
as `1e+05`. Expanding the directory's entries too would give an absent `100000` the file `1e+05.png`.

**Cost.** A table with such a cell lists that directory once.

**Tests.** The cases with `1e+05` in `tests/learner/test_labels.py`.

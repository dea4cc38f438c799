# `petrel predict` omitted files, and label tables needed extensions

**Found by** models that tested the built-in learner with archives' exports and public tables.

**Symptom.** A file with neither a suffix nor DICOM's preamble got no row and no warning, and one
that could not be opened ended the command. A label table whose IDs lack the extension was refused,
with advice about its directory.

**Fix.** `predict` lists the files that it skips, and gives one that cannot be opened a row of empty
cells. If no path of a label table exists, each gets the one image suffix with which it does; two
such files are refused.

**Cost.** Such a table takes ten more `stat` calls per row.

**Tests.** `tests/learner/test_commands.py` and `test_paths_may_lack_their_extension_if_one_file_fits`.

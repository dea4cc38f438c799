# `proxy-set create` published deleted images, and moved every row

**Found by** models that tested the site's path and public bug reports.

| Symptom | Cause | Fix |
|---|---|---|
| Images in `#recycle/` and `$RECYCLE.BIN/`, and thumbnails in `@eaDir/`, went into public shards | Only names with a leading dot were skipped | The known directories for deleted files, snapshots and thumbnails are skipped in any letter case, and listed |
| One added file made 1,977 of 8,000 images range images instead of 61 | The table was sorted anew | Each image keeps its row in the existing table. Added and last images fill withdrawn rows |
| An update withdrew `007.png` for ever, and added `7`; also `1200000` for `1.2e+06` | Only the table reader's spellings were compared | An added ID is also compared with withdrawn ones by its numeric stem, and by the interval that its exponent form rounds |

A new output directory still gets sorted rows; `update` then says how to expose fewer images. The
backup has its own list of such directories, because it only ignores entries and publishes nothing.

**Cost.** A directory of real images that is named `Recycled` must be renamed. A different image
cannot take the ID `7` in the update that withdraws `007.png`.

**Tests.** `test_repetition_keeps_each_image_in_its_row`,
`test_recycle_bins_and_thumbnails_are_named_and_not_packed` and
`test_spelling_that_the_reader_does_not_match_withdraws_no_image`. The test of a repetition now
compares the table with a new run's as a set of rows. The test of the reader's spellings had passed
for `./flat.png` only because the row -1, for no match, indexed that last ID.

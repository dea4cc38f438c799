"""Notes that have no empty row or cell to set them apart."""

import pytest

from petrel.tables.options import ColumnOptions, TableError
from petrel.tables.proxy_sets import read_proxy_table
from petrel.tables.site_lists import read_site_list


@pytest.mark.parametrize(
    ("pattern", "note"), [("{}.png", "Nachtrag"), ("{}", "second batch"), ("a-{}", "added 2027")]
)
def test_note_between_images_is_refused_whichever_column_is_selected(tmp_path, pattern, note):
    image_ids = [pattern.format(index) for index in range(100, 140)]
    image_ids[20:20] = note, f"{note}b"
    (path := tmp_path / "set.csv").write_text(
        ",\n".join(["image_id,Edema\n" + image_ids[0], *image_ids[1:], ""])
    )
    for options in (ColumnOptions(), ColumnOptions(id_column="image_id")):
        with pytest.raises(TableError, match=f"line 22: '{note}' and line 23: '{note}b'"):
            read_proxy_table(path, options)
    assert read_proxy_table(path, options, allow_irregular_ids=True)[0] == image_ids


@pytest.mark.parametrize(
    "footer",
    [
        "Confidential",
        "For internal use only",
        pytest.param(
            "Vertraulich",
            marks=pytest.mark.xfail(strict=True, reason="an unknown word is also a valid name"),
        ),
    ],
)
def test_footer_of_a_list_of_names_is_refused(tmp_path, footer):
    (path := tmp_path / "sites.csv").write_text(f"name\nSt Marys\nMercy\nNorth Clinic\n{footer}\n")
    with pytest.raises(TableError, match="line 5"):
        read_site_list(path, ["Edema"], ColumnOptions())

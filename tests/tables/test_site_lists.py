import pytest

from petrel.tables.options import ColumnOptions, TableError
from petrel.tables.site_lists import read_site_list

FINDINGS = ["Edema", "Lung Opacity", "Mass"]
EXPECTED = {"St. Mary's, East": ["Edema", "Lung Opacity"], "007": ["Mass"]}


def read_table(tmp_path, text, **options):
    (tmp_path / "sites.csv").write_text(text, encoding="utf-8", newline="")
    return read_site_list(tmp_path / "sites.csv", FINDINGS, ColumnOptions(**options))


@pytest.mark.parametrize(
    "text",
    [
        'name,findings\n"St. Mary\'s, East",Edema;Lung Opacity\n007,Mass\n',
        '\ufeffSites\r\nSite;City;Findings\r\nSt. Mary\'s, East;X;"lung opacity; EDEMA"\r\n;;\r\n'
        "007;Y;Mass|\r\n",
        'name,Mass,edema,Lung Opacity,\n"St. Mary\'s, East",no,Yes,x,\n007,1\n',
        ',findings,name\n0,lung_opacity|Edema,"St. Mary\'s, East"\n,findings,name\n0,Mass,007\n',
        'Mass,name,Lung-Opacity,Edema\n0.0,"St. Mary\'s, East",1.0,1.0\n1.0,007,,\n',
    ],
)
def test_saved_variants_give_the_same_rosters(tmp_path, text):
    assert read_table(tmp_path, text) == EXPECTED


@pytest.mark.parametrize("text", ["name\na\n", "name,findings\na,*\n"])
def test_site_without_a_list_is_approved_for_all_findings(tmp_path, text):
    assert read_table(tmp_path, text) == {"a": None}


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("name,city\nSouth Clinic,Springfield\n", {"South Clinic": None}),
        ("name,city,Mass\nSouth Clinic,Springfield,yes\n", {"South Clinic": ["Mass"]}),
        ("name\nSouth\xa0Clinic\n", {"South Clinic": None}),
        ("name\nLake Health D/B/A Lake Hospital\n", {"Lake Health D/B/A Lake Hospital": None}),
        ('name,findings\na,"Mass, Edema"\n', {"a": ["Edema", "Mass"]}),
    ],
)
def test_other_columns_slashes_and_commas_are_read(tmp_path, text, expected):
    assert read_table(tmp_path, text) == expected


def test_column_options_map_ignore_and_select(tmp_path):
    options = {
        "columns": {"approved": "findings"},
        "ignored_columns": ["id"],
        "id_column": "clinic",
    }
    assert read_table(tmp_path, "id,clinic,approved\n1,a,Mass\n", **options) == {"a": ["Mass"]}


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("clinic\na\n", "no column is named 'name'.*give that name to the column"),
        ("name,findings\n", "empty below its header"),
        ("name,findings\na,\n", "line 2: findings is empty"),
        ("name,findings\na,Edema,Mass\n", "line 2 has 3 columns.*quote each cell"),
        ("name,findings\na,Oedema\n", "line 2: unknown finding 'Oedema'"),
        ("name,Edema,Fibrosis\na,1,X\n", "unmapped columns 'Fibrosis'"),
        ("name,Oedema\na,\n", "unmapped columns 'Oedema'"),
        ("name,approved\na,Mass;Edema\n", "'approved'.*--column SOURCE=findings"),
        ("name,findings,Findings\na,Mass,Edema\n", "both hold"),
        ("name,Edema,edema\na,1,0\n", "both hold the finding"),
        ("name,Lung Opacity,lung_opacity\na,1,0\n", "both hold the finding"),
        ("findings,name\nMass\n", "line 2, column 'name': the row has values but no ID"),
        ("name,Edema\na,maybe\n", "line 2, column 'Edema': the cell is 'maybe'"),
        ("name\na\n\nA\n", "line 4: the name 'A' repeats line 2"),
        ("name\na\nTotal\n", "line 3.*not a site"),
        ("name\n../a\n", "line 2: the name '../a' is invalid"),
    ],
)
def test_ambiguous_table_is_refused(tmp_path, text, message):
    with pytest.raises(TableError, match=message):
        read_table(tmp_path, text)

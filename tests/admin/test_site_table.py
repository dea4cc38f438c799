import pytest

from petrel.cli.site_table import read_site_table
from petrel.protocol.csv_rows import TableError

FINDINGS = ["Edema", "Lung Opacity", "Mass"]
EXPECTED = {"St. Mary's, East": ["Edema", "Lung Opacity"], "007": ["Mass"]}


def read_table(tmp_path, text):
    (tmp_path / "sites.csv").write_text(text, encoding="utf-8", newline="")
    return read_site_table(tmp_path / "sites.csv", FINDINGS)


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
    ("text", "message"),
    [
        ("hospital\na\n", "no header line with the column name"),
        ("name,findings\n", "no rows"),
        ("name,findings\na,\n", "line 2: findings is empty"),
        ("name,findings\na,Edema,Mass\n", "line 2: the row has more cells"),
        ("name,findings\na,Oedema\n", "line 2: unknown finding 'Oedema'"),
        ("name,Edema,City\na,1,X\n", "unknown finding 'City'"),
        ("name,Edema,edema\na,1,0\n", "repeats a column"),
        ("name,Lung Opacity,lung_opacity\na,1,0\n", "repeats a finding"),
        ("findings,name\nMass\n", "line 2: the name '' is invalid"),
        ("name,Edema\na,maybe\n", "line 2: the column Edema has 'maybe'"),
        ("name\na\n\nA\n", "line 4: the name 'A' repeats line 2"),
        ("name\n../a\n", "line 2: the name '../a' is invalid"),
    ],
)
def test_ambiguous_table_is_refused(tmp_path, text, message):
    with pytest.raises(TableError, match=message):
        read_table(tmp_path, text)

"""No remedy leads to a misread, no footer becomes data, and no unread column widens an approval."""

import re
import shlex

import numpy as np
import pytest

from petrel import PetrelError
from petrel.client.predictions import ReadOptions, load_predictions
from petrel.client.predictions.labels import read_reference_labels
from petrel.client.proxy_set import ProxySet
from petrel.protocol.proxy_set import join_image_ids
from petrel.tables.proxy_sets import read_proxy_table
from petrel.tables.site_lists import read_site_list

FINDINGS = ["Edema", "Mass"]
PADDED_IDS = ["001", "002", "003"]
COUNTED = "id,filename,Edema\n1,003.png,1\n2,001.png,0\n3,002.png,0\n"
IMAGE_ROWS = "a1.png,0,1\na2.png,1,0\na3.png,0,0\n"
SITE_ROWS = "North,yes,no\nSouth,no,yes\nEast,yes,yes\n"


@pytest.fixture
def read(tmp_path):
    def read_table(kind, text, image_ids=PADDED_IDS, findings=FINDINGS, listed=(), **options):
        (path := tmp_path / "table.csv").write_text(text)
        proxy_set = ProxySet("id", len(image_ids), findings, join_image_ids(image_ids))
        options = ReadOptions(**options)
        if kind == "predictions":
            return load_predictions(path, proxy_set, options).probabilities[0].tolist()
        if kind == "labels":
            return read_reference_labels(path, proxy_set, options)[:, 0].tolist()
        if kind == "proxy set":
            return read_proxy_table(path, options, listed)
        return read_site_list(path, findings, options)

    return read_table


def get_refusal(read, *arguments, **options):
    with pytest.raises(PetrelError) as refusal:
        read(*arguments, **options)
    return str(refusal.value).split("table.csv: ")[1]


@pytest.mark.parametrize("ignored_columns", [[], ["filename"]])
@pytest.mark.parametrize(
    ("kind", "expected"),
    [
        ("predictions", [0, 0, 1]),
        ("labels", [0, 0, 1]),
        ("proxy set", (["003.png", "001.png", "002.png"], ["Edema"])),
    ],
)
def test_remedy_for_a_row_counter_selects_the_file_names(read, kind, expected, ignored_columns):
    message = get_refusal(read, kind, COUNTED, ignored_columns=ignored_columns)
    assert "'id' and 'filename' could both identify" in message
    _, id_column, _, ignored = shlex.split(message[message.index("--id-column") :])
    assert read(kind, COUNTED, id_column=id_column, ignored_columns=[ignored]) == expected


@pytest.mark.parametrize(
    ("text", "ignored_columns", "message"),
    [
        ("id,scan,Edema\n2,003.png,1\n3,001.png,0\n1,002.png,0\n", ["scan"], "could both"),
        ("image_id,scan,Edema\n1,003.png,1\n2,001.png,0\n3,002.png,0\n", ["scan"], "could both"),
        ("id,file,Edema\n1,private-c,1\n2,private-a,0\n3,private-b,0\n", ["file"], "could both"),
        ("id,Edema\n1,1\n2,0\n3,0\n", [], "counts the rows"),
        ("No.,Edema\n1,1\n2,0\n3,0\n", [], "counts the rows"),
    ],
)
def test_number_that_matches_ids_by_chance_is_refused(read, text, ignored_columns, message):
    assert message in get_refusal(read, "predictions", text, ignored_columns=ignored_columns)


def test_site_list_with_two_name_columns_is_refused(read):
    assert "could both" in get_refusal(read, "sites", "name,hospital_name,findings\nAnn,North,*\n")


@pytest.mark.parametrize("id_column", [None, "column-1", "first"])
@pytest.mark.parametrize(
    "ids", [["a1.png", "a2.png"], ["left.png", "right.png"], ["1.2.8", "1.2.9"], ["3fa9", "c07e"]]
)
def test_no_option_takes_the_first_image_for_a_header(read, ids, id_column):
    options = {"id_column": ids[0] if id_column == "first" else id_column, "listed": FINDINGS}
    assert "no header" in get_refusal(read, "proxy set", "\n".join(ids), **options)


@pytest.mark.parametrize("kind", ["proxy set", "sites"])
def test_remedy_for_a_missing_header_offers_no_value_as_a_column(read, kind):
    message = get_refusal(read, kind, "Hill Clinic\nLake Clinic\n")
    assert "add a header line" in message and "--id-column" not in message


@pytest.mark.parametrize(
    ("kind", "text"),
    [
        ("proxy set", "a1.png,,\nimage_id,Edema,Mass\nz1.png,,\n"),
        ("labels", "001,1\nimage_id,Edema\n002,0\n"),
        ("sites", "East,*\nname,findings\nwest,*\n"),
        ("sites", "East\nname\nwest\n"),
    ],
)
def test_rows_that_were_sorted_above_the_header_are_no_title(read, kind, text):
    assert "line 1 looks like a row" in get_refusal(read, kind, text)


@pytest.mark.parametrize("listed", [(), FINDINGS])
@pytest.mark.parametrize(
    "footer",
    [
        "Prevalence,0.33,0.33",
        "Anteil,0,1",
        "Positive cases,1,1",
        "N=3",
        "3",
        "2027-01-08",
        "v2,5,7",
    ],
)
def test_footer_is_no_image(read, footer, listed):
    text = f"image_id,Edema,Mass\n{IMAGE_ROWS}{footer}\n"
    assert re.match("line 5.*not an image", get_refusal(read, "proxy set", text, listed=listed))


@pytest.mark.parametrize(
    ("rows", "line_number"),
    [("Anteil,0.3,0.3\n" + IMAGE_ROWS, 2), ("left,0\nright,1\nupper,0\nshare,0.33\n", 5)],
)
def test_summary_is_found_at_the_top_and_among_words(read, rows, line_number):
    message = get_refusal(read, "proxy set", "image_id,Edema,Mass\n" + rows)
    assert re.match(f"line {line_number}.*not an image", message)


def test_random_ids_are_images(read):
    generator = np.random.default_rng(0)
    for _ in range(20):
        ids = [generator.bytes(8).hex() for _ in range(200)]
        assert read("proxy set", "image_id,Edema\n" + "\n".join(ids)) == (ids, ["Edema"])


@pytest.mark.parametrize(
    "text",
    [
        f"name,Edema,Mass\n{SITE_ROWS}Approved,1,1\n",
        f"name,Edema,Mass\n{SITE_ROWS}Confidential\n",
        "name\nNorth\nSouth\n\nConfidential\n",
        "name\nNorth\nSouth\n2 sites\n",
        "name\nst-marys\nriverside\nlakeside\nNur für den internen Gebrauch\n",
        "name\nSt Mary\nMercy General\nCharité\nStand: März\n",
        "name\nSt Mary\nMercy General\nCharité\nListe vom 3.3.\nGeprüft 2026\n",
        "name,city\nSt Mary,Leeds\nMercy General,\nCharité,Berlin\nContracts: pending,\n",
        "name\nNorth\nSouth\nExported on 3 March\n",
    ],
)
def test_footer_is_no_site(read, text):
    assert "not a site" in get_refusal(read, "sites", text)


@pytest.mark.parametrize(
    "text",
    [
        "name\nNorth\nSouth\nSt Mary\nEast\n",
        "name\nSt Mary\nMercy General\nRoyal Free\nHospital 12 de Octubre\n",
        "name,findings\nNorth,*\nSouth,*\nEast,*\nSt Mary,*\n",
    ],
)
def test_unusual_site_name_is_no_footer(read, text):
    assert len(read("sites", text)) == 4


def test_site_names_may_start_like_a_footer(read):
    names = ["Total Health Clinic", "Max Planck Hospital", "Source Medical"]
    assert list(read("sites", "name\n" + "\n".join(names))) == names


@pytest.mark.parametrize(
    ("text", "column"),
    [
        ("name,findings,Edema\nNorth,*,no\n", "Edema"),
        ("name,findings,Oedema\nNorth,Edema,no\n", "Oedema"),
        ("name,Edema,edema\nNorth,yes,no\n", "column-3"),
        ("name,Oedema\nNorth,no\n", "Oedema"),
        ("name,approved_for\nNorth,Mas\n", "approved_for"),
        ("name,remark\nNorth,all but edema\n", "remark"),
    ],
)
def test_column_that_restricts_a_site_is_refused_even_if_ignored(read, text, column):
    get_refusal(read, "sites", text)
    get_refusal(read, "sites", text, ignored_columns=[column])


@pytest.mark.parametrize(
    "text", ["name,findings,excluded\nNorth,*,Edema\n", "name,scope\nNorth,lungs only\n"]
)
def test_unknown_column_never_leaves_a_site_approved_for_everything(read, text):
    assert "unmapped" in get_refusal(read, "sites", text)


def test_list_and_columns_that_agree_are_read(read):
    text = "name,findings,Edema\nNorth,*,yes\nSouth,Mass,no\n"
    assert read("sites", text) == {"North": None, "South": ["Mass"]}


def test_probability_prefix_is_no_part_of_a_finding(read):
    text = "image_id,prob_Edema,Prob_Mass\na1.png,0.1,0.7\n"
    assert read("proxy set", text) == (["a1.png"], FINDINGS)


@pytest.mark.parametrize("kind", ["predictions", "labels", "proxy set", "sites"])
@pytest.mark.parametrize("second_header", ["{},Mass,Edema", "Mass,{},Edema", "{},Mass"])
def test_header_that_repeats_with_other_columns_is_named(read, kind, second_header):
    text = f"{{}},Edema,Mass\n001,1,0\n{second_header}\n002,1,0\n"
    message = get_refusal(read, kind, text.replace("{}", "name" if kind == "sites" else "image_id"))
    assert message.startswith("line 3 is a header with other columns") and "delete" not in message


@pytest.mark.parametrize(
    ("text", "findings", "cause"),
    [
        ('"Edema"\n"001",0.2\n"002",0.8\n', FINDINGS, "row names"),
        ('"image_id","Edema"\n"1","002",0.2\n', FINDINGS, "row names"),
        ("image_id Edema\n001 0.2\n", FINDINGS, "separated by spaces"),
        ('"Edema" "Mass"\n"001" 0.2 0.3\n', FINDINGS, "separated by spaces"),
        ("0,0.11,0.62\n1,0.47,0.08\n", ["0", "1"], "no header"),
    ],
)
def test_refusal_names_the_true_cause(read, text, findings, cause):
    assert cause in get_refusal(read, "predictions", text, findings=findings)


@pytest.mark.parametrize("values", [[0.1, 0.2, 7], [0.1, -999, -999], [12, 55, 80]])
def test_logit_scale_is_not_suggested_for_other_invalid_values(read, values):
    rows = "".join(f"{name},{value}\n" for name, value in zip(PADDED_IDS, values, strict=True))
    assert "logits" not in get_refusal(read, "predictions", "image_id,Edema\n" + rows)


def test_remedy_does_not_choose_between_labels_and_scores(read):
    message = get_refusal(read, "predictions", "image_id,Edema,prob_Edema\n001,1,0.7\n")
    assert "column-2 and column-3" in message and "--ignore-column column" not in message

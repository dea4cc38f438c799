"""Predictions, reference labels and private labels of tasks with classes."""

import pickle

import numpy as np
import pytest

from petrel.client.errors import PredictionError
from petrel.client.predictions import ReadOptions, load_predictions
from petrel.client.predictions.labels import read_reference_labels
from petrel.client.predictions.validation import build_report
from petrel.client.proxy_set import ProxySet
from petrel.learner.labels import read_label_table
from petrel.protocol.proxy_set import join_image_ids
from petrel.tables.columns import find_value_name
from petrel.tables.options import ColumnOptions, TableError

CLASSES = ["none", "Mild", "very severe"]
IMAGE_IDS = [f"{letter}.png" for letter in "abcdef"]
UNKNOWN = [np.nan] * 3
IDENTITY = np.eye(3).tolist()


def create_proxy_set(classes=CLASSES):
    return ProxySet("id", len(IMAGE_IDS), classes, join_image_ids(IMAGE_IDS), label_type="ordinal")


@pytest.fixture(params=["reference", "private"])
def read_labels(request, tmp_path):
    def read_rows(header, rows, classes=CLASSES, **options):
        path, options = tmp_path / "labels.csv", ColumnOptions(**options)
        lines = [f"image_id,{header}", *map(",".join, zip(IMAGE_IDS, rows, strict=True))]
        path.write_text("\n".join(lines) + "\n")
        (tmp_path / IMAGE_IDS[0]).touch()
        if request.param == "reference":
            return read_reference_labels(path, create_proxy_set(classes), options)
        return read_label_table(path, classes, options, has_classes=True).labels

    return read_rows


@pytest.mark.parametrize(
    "header, rows, options",
    [
        ("label", ["none", "Mild", "very severe", "none", "", "NA"], {}),
        ("label", ["None", "Mild", "Very Severe", "None", "", "NA"], {}),
        ("label", ["0", '"0,5"', "1.0", "0E+00", "", ""], {"classes": ["0", "0.5", "1"]}),
        ("label", ["1", "1.5", "2", "1", "", ""], {"classes": ["1.0", "1.50", "02"]}),
        (
            '0,"0,5",1',
            ["1,0,0", "0,1,0", "0,0,1", "1,0,0", ",,", ",,"],
            {"classes": ["0", "0.5", "1"]},
        ),
        ("Grade", ["NONE", " mild", "very_severe", "none", "", ""], {}),
        ("x", ["none", "Mild", "very severe", "none", "", ""], {"columns": {"x": "label"}}),
        ("class", ["0", "1.0", "2", "0.0", "", "nan"], {"classes": ["0", "1", "2"]}),
        ("none,mild,very severe", ["1,0,0", ",yes,", "0,0,1", "1,,0", "0,0,", "0,,"], {}),
        ("none,mild,very severe", ["1,,", ",1,", ",,1", "1,0,0", ",,", ",,"], {}),
    ],
)
def test_each_form_of_a_table_gives_the_same_classes(read_labels, header, rows, options):
    expected = [*IDENTITY, IDENTITY[0], UNKNOWN, UNKNOWN]
    np.testing.assert_array_equal(read_labels(header, rows, **options), expected)


@pytest.mark.parametrize(
    "header, valid_row, row, message",
    [
        ("label", "Mild", "moderate", "line 7, column 'label': unknown class; expected one of"),
        ("label", "Mild", "1", "unknown class"),
        ("label", "none", "None", "line 7, column 'label': .* class 'none' or a missing value"),
        ("label", "Mild", "None", "class 'none' or a missing value"),
        ("label,mild", "Mild,1", "Mild,1", "'label', 'mild' each state a class"),
        ("label,grade", "Mild,Mild", "Mild,Mild", "each state a class"),
        ("none,mild,very severe", "1,0,0", "1,1,0", "(line 7|'f.png'): .* exactly one must"),
        ("none,mild,very severe", "1,0,0", "0,0,0", "exactly one must have the label 1"),
        ("none,mild", "1,0", "0,0", "exactly one must have the label 1"),
    ],
)
def test_ambiguous_class_is_refused(read_labels, header, valid_row, row, message):
    with pytest.raises(TableError, match=message):
        read_labels(header, [*[valid_row] * 5, row])


@pytest.mark.parametrize("classes", [["0", "1", "2"], CLASSES])
def test_row_with_many_class_names_is_not_the_header(tmp_path, classes):
    (tmp_path / "a.png").touch()
    (path := tmp_path / "labels.csv").write_text(f"path,label,x,y\na.png,{','.join(classes)}\n")
    labels = read_label_table(path, classes, ColumnOptions(), has_classes=True).labels
    np.testing.assert_array_equal(labels, IDENTITY[:1])


def test_one_column_suffices_for_two_classes(read_labels):
    labels = read_labels("er+", ["1", "0", "", "1", "0", "0"], ["ER-", "ER+"])
    np.testing.assert_array_equal(labels[:3], [[0, 1], [1, 0], [np.nan] * 2])


@pytest.mark.parametrize(
    "header, cell, suffix",
    [("ER", "1", ""), ("prob_er", "1", ""), ("label", "ER", ""), ("ER tumour", "1", " tumour")],
)
def test_name_without_its_sign_is_no_class(read_labels, header, cell, suffix):
    with pytest.raises(TableError, match=r"unmapped columns|unknown class"):
        read_labels(header, [cell] * 6, [f"ER+{suffix}", f"ER-{suffix}"])


@pytest.mark.parametrize(
    ("name", "findings", "expected_index"),
    [
        ("ER_-", ["ER"], None),
        ("prob_ER_-", ["ER"], None),
        ("ER", ["ER_-"], None),
        ("ER_-", ["ER+", "ER-"], 1),
        ("ER tumour", ["ER + tumour", "ER - tumour"], None),
        ("er_-_tumour", ["ER + tumour", "ER - tumour"], 1),
        ("ER tumour", ["ER- tumour"], None),
        ("fracture_rib", ["Fracture - rib", "ER+"], 0),
        ("grade-3", ["Grade 3", "Grade 3+"], 0),
        ("intra_and_extrahepatic", ["Intra- and extrahepatic"], 0),
        ("HPV and smoker", ["HPV+ and smoker", "HPV- and smoker"], None),
        ("ER and PR+", ["ER- and PR+"], None),
    ],
)
def test_sign_is_distinguished_from_a_separator(name, findings, expected_index):
    assert find_value_name(name, findings) == expected_index


def test_distributions_are_valid_with_rounding_and_abstentions():
    values = np.random.default_rng(0).dirichlet([1, 1, 1], len(IMAGE_IDS)).round(2)
    proxy_set = pickle.loads(pickle.dumps(create_proxy_set()))
    report = build_report(load_predictions(values, proxy_set), [], None)
    assert (report.is_valid, report.warnings) == (True, [])

    values[0], values[1:, 2] = np.nan, np.nan
    assert load_predictions(values, proxy_set).list_abstained_findings() == ["very severe"]


@pytest.mark.parametrize("row", [[1, 0.6, 0.1], [0.3, 0.3, 0.3], [0.7, 0.7, np.nan]])
def test_predictions_that_are_no_distribution_are_refused(row):
    values = np.array([*IDENTITY, row, row, IDENTITY[0]])
    for source in (values, {"image_id": IMAGE_IDS, **dict(zip(CLASSES, values.T, strict=True))}):
        with pytest.raises(PredictionError, match=r"2 of 6 images do not sum to 1, .* 'd.png'"):
            load_predictions(source, create_proxy_set())


def test_logits_are_refused_instead_of_passing_through_a_sigmoid():
    with pytest.raises(PredictionError, match="input_scale cannot be 'logits'"):
        load_predictions(np.zeros((6, 3)), create_proxy_set(), ReadOptions(input_scale="logits"))

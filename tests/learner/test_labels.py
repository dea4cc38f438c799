import numpy as np
import pytest

from petrel.learner.labels import read_label_table
from petrel.learner.validation import compute_resampled_aurocs, select_validation_rows
from petrel.protocol.ranking import compute_auroc_change_error, compute_ranking_scores
from petrel.tables.options import ColumnOptions, TableError
from tests.expected_failures import expect_failure
from tests.learner.inputs import FINDINGS

NAN = np.nan


@pytest.fixture
def read_labels(tmp_path):
    (tmp_path / "a.png").touch()

    def read_text(text, **options):
        (tmp_path / "labels.csv").write_bytes(text.encode())
        return read_label_table(tmp_path / "labels.csv", FINDINGS, ColumnOptions(**options))

    return read_text


@pytest.mark.parametrize(
    "text",
    [
        "path,patient_id,Edema,Pleural Effusion\na.png,007,1,\nb/c.dcm,7,,0\n",
        "Path,Sex,Age,Patient ID,pleural_effusion,edema\n"
        "a.png,M,6,007,-1.0,1.0\nb/c.dcm,F,3,7,0,-1",
        "\ufeffpatient;file;EDEMA;Pleural Effusion\r\n"
        "007;a.png;yes;?\r\n7;b\\c.dcm;NA;No\r\n;;;\r\n",
    ],
    ids=["clean", "CheXpert", "spreadsheet"],
)
def test_saved_forms_give_the_same_table(read_labels, tmp_path, text):
    table = read_labels(text)
    assert table.paths == [str(tmp_path / "a.png"), str(tmp_path / "b" / "c.dcm")]
    assert table.patient_ids == ["007", "7"]
    assert table.unmapped_column_problem is None
    np.testing.assert_array_equal(table.labels, [[1, NAN, NAN], [NAN, 0, NAN]])


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("path,Edema\na.png,1\nb.png,2\n", "line 3, column 'Edema': the label is not 1 or 0"),
        ("path,Edema\na.png,mild\n", "line 2, column 'Edema': the cell is not a number"),
        ("path,patient_id,Edema\na.png,,1\n", "line 2, column 'patient_id': the cell is empty"),
        ("path,patient,subject_id,Edema\na.png,1,2,1\n", "could each identify the patient"),
        ("scan,Edema\na.png,1\n", "no column is named 'path'"),
        ("path,target\na.png,1\n", "unmapped columns 'target'"),
        ("path,Edema\nmissing.png,1\n", "none of its images exists"),
    ],
)
def test_invalid_table_is_refused_with_its_location(read_labels, text, message):
    with pytest.raises(TableError, match=f"labels.csv: .*{message}"):
        read_labels(text)


@pytest.mark.parametrize("name", ["Patient.ID", "MRN", "SubjectID", "patient_ids", "Patient No."])
def test_customary_names_identify_the_patient(read_labels, name):
    assert read_labels(f"path,{name},Edema\na.png,P1,1\n").patient_ids == ["P1"]
    assert read_labels(f"path,{name},patient,Edema\na.png,P1,P2,1\n").patient_ids == ["P2"]


def test_unused_column_is_reported_if_none_identifies_the_patient(read_labels):
    text = "path,Fallnummer,Edema\na.png,17,1\n"
    assert "'Fallnummer'" in read_labels(text).patient_column_problem
    assert read_labels(text, ignored_columns=["Fallnummer"]).patient_column_problem is None
    assert read_labels(text, columns={"Fallnummer": "patient_id"}).patient_ids == ["17"]


@pytest.mark.parametrize(
    "text", ["path,MRN,Subject No,Edema\na.png,7,8,1\n", "path,MRN,Edema\na.png,M,1\nb.png,,1\n"]
)
def test_ambiguous_customary_patient_column_is_reported(read_labels, text):
    assert "'MRN'" in read_labels(text).patient_column_problem


def test_paths_may_lack_their_extension_if_one_file_fits(read_labels, tmp_path):
    assert read_labels("path,Edema\na,1\n").paths == [str(tmp_path / "a.png")]
    (tmp_path / "a.JPG").touch()
    with pytest.raises(TableError, match="add each path's extension"):
        read_labels("path,Edema\na,1\n")


def test_misspelt_finding_is_reported_until_it_is_mapped(read_labels):
    text = "path,Oedema,Mass\na.png,1,0\n"
    assert "unmapped columns 'Oedema'" in read_labels(text).unmapped_column_problem
    table = read_labels(text, columns={"Oedema": "Edema"})
    assert table.unmapped_column_problem is None
    np.testing.assert_array_equal(table.labels, [[1, NAN, 0]])


def test_validation_part_depends_only_on_the_patient():
    patient_ids = np.arange(2000).astype(str)
    is_validation = select_validation_rows(patient_ids)
    rows = np.random.default_rng(0).integers(2000, size=500)
    assert np.array_equal(select_validation_rows(patient_ids[rows]), is_validation[rows])
    assert is_validation.mean() == pytest.approx(0.2, abs=0.03)


def test_resamples_give_the_paired_error_of_delong_and_count_a_patient_once():
    generator = np.random.default_rng(0)
    labels = generator.binomial(1, 0.3, 300).astype(float)
    first = generator.normal(labels).round(1)
    second = generator.normal(first)
    rows = np.arange(300).repeat(5)
    first_aurocs, second_aurocs = (
        compute_resampled_aurocs(scores[rows, None], labels[rows, None], rows.astype(str))
        for scores in (first, second)
    )
    assert first_aurocs[0] == pytest.approx(compute_ranking_scores(first, labels)[0])
    expected_error = compute_auroc_change_error(first, second, labels == 1)
    assert np.std(first_aurocs - second_aurocs) == pytest.approx(expected_error, rel=0.2)


@pytest.mark.parametrize(
    ("cell", "file_name"),
    [
        ("7", "0007.png"),
        ("7.0", "0007.DCM"),
        ("b", "b.png"),
        ("1e+05", "100000.png"),
        ("1e+05", "0100000.png"),
        ("1e+05", "1e+05.png"),
        ("1e+05", "1e+05"),
        ("Scans\\Ward\\B.PNG", "scans/ward/b.png"),
        ("12/7", "12/7.png"),
        ("3.1", "3.10.png"),
        ('"3,1"', "03.10"),
        ("\N{LATIN SMALL LETTER E WITH ACUTE}.png", "e\N{COMBINING ACUTE ACCENT}.png"),
    ],
)
def test_respelled_path_is_found_beside_an_exact_one(read_labels, tmp_path, cell, file_name):
    (path := tmp_path / file_name).parent.mkdir(parents=True, exist_ok=True)
    path.touch()
    [first, second] = read_labels(f"path,Edema\na.png,1\n{cell},0\n").paths
    assert first == str(tmp_path / "a.png") and path.samefile(second)


@pytest.mark.parametrize(
    ("cell", "message"), [("7", "both .*007.png.* and .*07.png"), ("1.23457E+11", "lost digits")]
)
def test_ambiguous_path_is_refused(read_labels, tmp_path, cell, message):
    for name in ("07.png", "007.png", "123456789012.png"):
        (tmp_path / name).touch()
    with pytest.raises(TableError, match=message):
        read_labels(f"path,Edema\na.png,1\n{cell},0\n")


@pytest.mark.parametrize("suffix", ["", ".png"])
@pytest.mark.parametrize(("short", "long"), [("7", "0007"), ("3.1", "3.10"), ("3", "3.0")])
def test_number_that_fits_two_files_is_refused_until_a_row_tells_them_apart(
    read_labels, tmp_path, short, long, suffix
):
    paths = [str(tmp_path / f"{name}{suffix}") for name in (short, long)]
    for name in (short, long):
        (tmp_path / f"{name}{suffix}").touch()
    with pytest.raises(TableError, match=f"both .*/{short}{suffix}' and .*/{long}{suffix}'"):
        read_labels(f"path,Edema\na.png,1\n{short},0\n{short},1\n")
    assert read_labels(f"path,Edema\n{short},0\n{long},1\n").paths == paths
    assert read_labels(f"path,Edema\n./{short}{suffix},0\n").paths == paths[:1]


@pytest.mark.parametrize(("short", "long"), [("7", "0007"), ("3.1", "3.10")])
def test_number_that_has_its_zeros_is_exact(read_labels, tmp_path, short, long):
    for name in (short, long):
        (tmp_path / f"{name}.png").touch()
    assert read_labels(f"path,Edema\n{long},1\n").paths == [str(tmp_path / f"{long}.png")]


def test_absent_image_keeps_the_trailing_zero_of_its_name(read_labels, tmp_path):
    (tmp_path / "3.1.png").touch()
    assert read_labels("path,Edema\na.png,1\n3.10,0\n").paths[1] == str(tmp_path / "3.10")


@pytest.mark.parametrize("other_name", ["123456", "1.2.840.113619.2"])
def test_padded_file_is_found_beside_a_shorter_number(read_labels, tmp_path, other_name):
    paths = [tmp_path / f"{other_name}.png", tmp_path / "0000000007.png"]
    for path in paths:
        path.touch()
    assert read_labels(f"path,Edema\n{other_name},1\n7,0\n").paths == list(map(str, paths))


def test_exponent_that_fits_two_files_is_refused_unless_another_row_names_one(
    read_labels, tmp_path
):
    paths = [tmp_path / "1e+05.png", tmp_path / "100000.png"]
    for path in paths:
        path.touch()
    with pytest.raises(TableError, match=r"both .*1e\+05\.png.* and .*100000\.png"):
        read_labels("path,Edema\na.png,1\n1e+05,0\n")
    assert read_labels("path,Edema\n1e+05,1\n100000,0\n").paths == list(map(str, paths))


@pytest.mark.parametrize(("absent", "present"), [("1e+05", "100000"), ("100000", "1e+05")])
def test_absent_image_takes_no_file_of_another_row_with_its_number(
    read_labels, tmp_path, absent, present
):
    (tmp_path / f"{present}.png").touch()
    paths = read_labels(f"path,Edema\n{absent},1\n{present},0\n").paths
    assert paths == [str(tmp_path / absent), str(tmp_path / f"{present}.png")]


@pytest.mark.parametrize(
    ("cell", "file_name"),
    [
        ("100/view.png", "0100/view.png"),
        ("3.1.png", "3.10.png"),
        ("100.png", "0100.png"),
        ("12/7", "12/007.png"),
        ("0007", "7.png"),
    ],
)
def test_text_cell_takes_no_file_with_other_digits(read_labels, tmp_path, cell, file_name):
    (path := tmp_path / file_name).parent.mkdir(exist_ok=True)
    path.touch()
    assert read_labels(f"path,Edema\na.png,1\n{cell},0\n").paths[1] == str(tmp_path / cell)


def test_exact_number_is_read_beside_its_preview(read_labels, tmp_path):
    for name in ("7", "7.jpg"):
        (tmp_path / name).touch()
    assert read_labels("path,Edema\n7,1\n").paths == [str(tmp_path / "7")]


@pytest.mark.parametrize("other_name", ["0003", "3.10"])
def test_numbers_are_exact_if_another_cell_has_kept_its_zeros(read_labels, tmp_path, other_name):
    for name in (other_name, "7", "0007", "0100.png"):
        (tmp_path / name).touch()
    paths = read_labels(f"path,Edema\n{other_name},1\n7,0\n100,1\n").paths
    assert paths == [str(tmp_path / name) for name in (other_name, "7", "100")]


@pytest.mark.parametrize(
    ("other_name", "suffix"),
    [
        ("101", ""),
        ("101", ".0"),
        pytest.param("7", "", marks=expect_failure("the cell 100 may have lost a leading zero")),
    ],
)
def test_absent_number_takes_no_padded_file(read_labels, tmp_path, other_name, suffix):
    for name in (other_name, "0100"):
        (tmp_path / f"{name}.png").touch()
    paths = read_labels(f"path,Edema\n{other_name}{suffix},1\n100{suffix},0\n").paths
    assert paths == [str(tmp_path / f"{other_name}.png"), str(tmp_path / f"100{suffix}")]


def test_absent_image_does_not_take_the_file_of_another_row(read_labels, tmp_path):
    (tmp_path / "007.png").touch()
    paths = read_labels("path,Edema\n7,1\n007,0\na.jpg,1\n").paths
    assert paths == [str(tmp_path / name) for name in ("7", "007.png", "a.jpg")]

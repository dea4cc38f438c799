"""Files as people save them give the codes of the clean array; bad ones are refused by name."""

import gzip
import io
import pickle
import re
import zipfile

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from petrel import PredictionError
from petrel.client.predictions import ReadOptions, load_predictions
from petrel.client.proxy_set import ProxySet
from petrel.protocol.codes import NAN_CODE, encode_by_finding
from petrel.protocol.proxy_set import join_image_ids

FINDINGS = ["Edema", "Pleural Effusion", "Nodule"]
IMAGE_IDS = [f"{7 * index + 3:06d}" for index in range(12)]
VALUES = np.random.default_rng(0).random((12, 3), np.float32) ** 4
VALUES[2, 1] = np.nan
VALUES[3] = [0, 1, 1e-5]
EXPECTED_CODES = encode_by_finding(VALUES)
FRAME = pd.DataFrame(VALUES, pd.Index(IMAGE_IDS, name="image_id"), FINDINGS)
CSV = FRAME.to_csv()
HEADER, *ROWS = CSV.splitlines(keepends=True)


def create_proxy_set(image_ids=IMAGE_IDS, findings=FINDINGS):
    return ProxySet("id", len(image_ids), findings, join_image_ids(image_ids))


def serialize(save, *arguments, **keywords):
    buffer = io.BytesIO()
    save(buffer, *arguments, **keywords)
    return buffer.getvalue()


def build_zip(name):
    buffer = io.BytesIO()
    with zipfile.ZipFile(buffer, "w") as archive:
        archive.writestr(name, "content")
    return buffer.getvalue()


def replace_value(value):
    values = VALUES.copy()
    values[4, 2] = value
    return values


def replace_cell(text):
    return CSV.replace(ROWS[4], f"{IMAGE_IDS[4]},0.5,0.5,{text}\n")


@pytest.fixture
def load(tmp_path):
    def load_source(source, proxy_set=None, **options):
        if isinstance(source, str | bytes):
            content = source.encode() if isinstance(source, str) else source
            source = tmp_path / "predictions"
            source.write_bytes(content)
        return load_predictions(source, proxy_set or create_proxy_set(), ReadOptions(**options))

    return load_source


EQUIVALENT_SOURCES = {
    "float32 array": VALUES,
    "float16 array": VALUES.astype(np.float16),
    "float64 array": VALUES.astype(np.float64),
    "big-endian array": VALUES.astype(">f4"),
    "masked array": np.ma.masked_equal(np.nan_to_num(VALUES, nan=9), 9),
    "nested lists": VALUES.tolist(),
    "structured array": np.rec.fromarrays([IMAGE_IDS, *VALUES.T], names=["image_id", *FINDINGS]),
    "DataFrame with an index": FRAME,
    "DataFrame with an unnamed index": FRAME.rename_axis(None),
    "DataFrame with an ID column": FRAME.reset_index().sample(frac=1, random_state=0),
    "DataFrame of objects": FRAME.astype(object).fillna("NA"),
    "DataFrame of nullable floats": FRAME.astype("Float32"),
    "DataFrame with categorical IDs": FRAME.reset_index().astype({"image_id": "category"}),
    "DataFrame with integer IDs": pd.read_csv(io.StringIO(CSV)),
    "Arrow table": pa.Table.from_pandas(FRAME),
    "npy": serialize(np.save, VALUES),
    "npy in Fortran order": serialize(np.save, np.asfortranarray(VALUES)),
    "npy with gzip": gzip.compress(serialize(np.save, VALUES)),
    "npz": serialize(np.savez_compressed, VALUES),
    "npz with named axes": serialize(
        np.savez, scores=VALUES[::-1, ::-1], image_ids=IMAGE_IDS[::-1], findings=FINDINGS[::-1]
    ),
    "npz of columns": serialize(np.savez, image_id=IMAGE_IDS, **dict(FRAME.items())),
    "Parquet": FRAME.to_parquet(),
    "Parquet of float16": FRAME.astype(np.float16).to_parquet(),
    "Parquet with a range index": FRAME.set_axis(
        pd.RangeIndex(3, 87, 7, name="image_id")
    ).to_parquet(),
    "CSV": CSV,
    "shuffled rows": FRAME.sample(frac=1, random_state=1).to_csv(),
    "shuffled columns": FRAME.reset_index().iloc[:, [3, 1, 0, 2]].to_csv(index=False),
    "other letter case": CSV.upper(),
    "other word separator": CSV.replace("Pleural Effusion", "pleural_effusion"),
    "prob_ prefixes": FRAME.add_prefix("prob_").rename_axis("Image Index").to_csv(),
    "another ID column name": FRAME.rename_axis("study").to_csv(),
    "unnamed ID column": FRAME.rename_axis(None).to_csv(),
    "unnamed row counter": FRAME.reset_index().to_csv(),
    "byte-order mark": "\ufeff" + CSV,
    "CRLF": CSV.replace("\n", "\r\n"),
    "CR": CSV.replace("\n", "\r"),
    "no final newline": CSV.rstrip(),
    "semicolons and decimal commas": FRAME.to_csv(sep=";", decimal=","),
    "quoted decimal commas": FRAME.to_csv(decimal=","),
    "tabs": FRAME.to_csv(sep="\t"),
    "spaces after commas": CSV.replace(",", ", "),
    "every cell quoted": FRAME.to_csv(quoting=1),
    "trailing delimiters": CSV.replace("\n", ",\n"),
    "title rows": "Edema, scored in March,,\n\nsep=,\n" + CSV,
    "empty rows": "\n" + CSV.replace(ROWS[3], f"\n,,,\n  \n{ROWS[3]}") + "\n\n",
    "gzip": gzip.compress(CSV.encode()),
    "NA": FRAME.to_csv(na_rep="NA"),
    "#N/A": FRAME.to_csv(na_rep="#N/A"),
    "leading zeros dropped": FRAME.rename(index=int).to_csv(),
    "IDs saved as floats": FRAME.rename(index=float).to_csv(),
    "rows repeated by a sampler": CSV + "".join(ROWS[:4]),
    "concatenated files": "".join([HEADER, *ROWS[::2], HEADER, *ROWS[1::2]]),
}


@pytest.mark.parametrize("name", EQUIVALENT_SOURCES)
def test_source_gives_the_codes_of_the_clean_array(load, name):
    id_column = "image_id" if name == "Parquet with a range index" else None
    assert np.array_equal(load(EQUIVALENT_SOURCES[name], id_column=id_column).codes, EXPECTED_CODES)


REFUSED_SOURCES = {
    "logit in an array": (replace_value(-2), r"row 4, column 2 \('Nodule'\).*outside \[0, 1\]"),
    "array of logits": (VALUES - 2, "row 0, column 0.*--input-scale logits"),
    "table of logits": ((FRAME - 2).to_csv(), "line 2, column 'Edema'.*--input-scale logits"),
    "logit in a float16 array": (replace_value(1.5).astype(np.float16), r"row 4.*outside \[0, 1\]"),
    "infinity": (replace_value(np.inf), "row 4, column 2.*infinite"),
    "logit in a table": (replace_cell("-2"), r"line 6, column 'Nodule'.*outside \[0, 1\]"),
    "line after empty rows": (
        "Title\n" + replace_cell("7").replace(HEADER, HEADER + "\n \n"),
        "line 9,",
    ),
    "text cell": (replace_cell("high"), "line 6, column 'Nodule'.*not a number"),
    "percentage": (replace_cell("12%"), "line 6, column 'Nodule'.*not a number"),
    "duplicates that disagree": (
        CSV + f"{IMAGE_IDS[0]},0.9,0.9,0.9\n",
        "line 14, column 'Edema'.*duplicate of line 2",
    ),
    "unknown ID": (CSV + "MRN-5521,0.1,0.1,0.1\n", "line 14, column 'image_id': unknown image ID"),
    "values without an ID": (CSV + ",0.1,0.1,0.1\n", "line 14.*values but no ID"),
    "unmapped column": (CSV.replace("Nodule", "target"), "'target'.*--column SOURCE=FINDING"),
    "two columns for a finding": (FRAME.assign(prob_edema=0.5), "'Edema' and 'prob_edema'"),
    "no finding": (FRAME[[]].to_csv(), "no finding"),
    "no ID column": (FRAME.to_csv(index=False), "never matched by position"),
    "row counter only": (FRAME.reset_index(drop=True).to_csv(), "never matched by position"),
    "no header": ("".join(ROWS), "no header.*image_id,Edema,Pleural Effusion,Nodule"),
    "IDs of other images": (FRAME.rename(index="x{}".format).to_csv(), "every row.*'000003'"),
    "labels with -1": (FRAME.round().replace(0, -1).to_csv(), "labels, not probabilities"),
    "array of labels with -1": (-VALUES.round(), "labels, not probabilities"),
    "missing rows": (HEADER + "".join(ROWS[1:]), "1 of 12 images.*'000003'.*--allow-partial"),
    "transposed array": (VALUES.T, "transposed"),
    "transposed CSV": (FRAME.T.to_csv(), "transposed"),
    "transposed DataFrame": (FRAME.T, "transposed"),
    "wrong shape": (VALUES[1:], r"shape is \(11, 3\); expected .*\(12, 3\)"),
    "integer array": (np.ones((12, 3), int), "dtype is int64"),
    "ragged lists": ([[0.1], [0.1, 0.2]], "not a rectangular array"),
    "only NaN": (np.full((12, 3), np.nan), "every value is empty"),
    "unquoted decimal commas": (CSV.replace(".", ","), "line 2 has 7 columns.*semicolons"),
    "truncated row": (CSV[: CSV.rindex(",")], "line 13 has 3 columns.*truncated"),
    "truncated npy": (serialize(np.save, VALUES)[:-4], "truncated"),
    "truncated npy header": (serialize(np.save, VALUES)[:40], "truncated"),
    "truncated npz": (serialize(np.savez, VALUES)[:-30], "truncated"),
    "truncated gzip": (gzip.compress(CSV.encode())[:-20], "truncated"),
    "truncated Parquet": (FRAME.to_parquet()[:-20], "truncated"),
    "empty file": ("", "empty"),
    "header only": (HEADER, "empty"),
    "empty DataFrame": (FRAME[:0], "empty"),
    "pickle": (pickle.dumps(VALUES), "pickle"),
    "npy of objects": (serialize(np.save, VALUES.astype(object)), "pickled"),
    "torch.save": (build_zip("archive/data.pkl"), "pickle written by torch.save"),
    "workbook": (build_zip("xl/workbook.xml"), "workbook"),
    "npz of two matrices": (serialize(np.savez, a=VALUES, b=VALUES), "arrays a, b"),
    "UTF-16": (CSV.encode("utf-16"), "not UTF-8"),
    "gzip above the size limit": (gzip.compress(bytes(2**25), 1), "exceeds"),
}


@pytest.mark.parametrize("name", REFUSED_SOURCES)
def test_refusal_names_the_cause(load, name):
    source, pattern = REFUSED_SOURCES[name]
    with pytest.raises(PredictionError, match=pattern) as refusal:
        load(source)
    assert "MRN-5521" not in str(refusal.value)


def test_missing_finding_is_a_reported_abstention(load):
    predictions = load(FRAME.drop(columns="Nodule").to_csv())
    assert np.array_equal(predictions.codes[:2], EXPECTED_CODES[:2])
    assert (predictions.codes[2] == NAN_CODE).all()
    abstention, roster = predictions.list_warnings(approved_findings=["Edema"])
    assert "No values for Nodule" in abstention
    assert "not approved for Pleural Effusion:" in roster


def test_column_options_map_ignore_and_select(load):
    frame = FRAME.rename(columns={"Nodule": "target"}).rename_axis("key").assign(id="x", fold=1)
    predictions = load(
        frame.to_csv(),
        columns={"target": "nodule"},
        ignored_columns=["id", "fold"],
        id_column="key",
    )
    assert np.array_equal(predictions.codes, EXPECTED_CODES)
    with pytest.raises(PredictionError, match="names the finding 'Mass'"):
        load(CSV, columns={"Nodule": "Mass"})
    with pytest.raises(PredictionError, match="names the column 'target'"):
        load(CSV, columns={"target": "Nodule"})


def test_allow_partial_abstains_on_missing_rows_but_refuses_a_cut_line(load):
    predictions = load(HEADER + "".join(ROWS[2:]), allow_partial=True)
    assert predictions.missing_row_count == 2
    assert (predictions.codes[:, :2] == NAN_CODE).all()
    assert np.array_equal(predictions.codes[:, 2:], EXPECTED_CODES[:, 2:])
    with pytest.raises(PredictionError, match="line 7 has no line ending"):
        load(HEADER + "".join(ROWS[:6])[:-4], allow_partial=True)


@pytest.mark.parametrize("as_table", [False, True])
def test_logits_are_converted_on_request(load, as_table):
    logits = np.linspace(-9, 4, 36, dtype=np.float32).reshape(12, 3)
    source = pd.DataFrame(logits, FRAME.index, FINDINGS).to_csv() if as_table else logits
    expected = encode_by_finding(1 / (1 + np.exp(-logits)))
    assert np.array_equal(load(source, input_scale="logits").codes, expected)


def test_labels_with_minus_one_are_not_read_as_logits(load):
    with pytest.raises(PredictionError, match="labels, not probabilities") as refusal:
        load(FRAME.round().replace(0, -1).to_csv(), input_scale="logits")
    assert "logits" not in str(refusal.value).split(": ", 1)[1]


@pytest.mark.parametrize(
    "header", ["filename,Edema,,,Nodule", f"filename,Edema,a,{'b' * 99},Nodule"]
)
def test_printed_column_names_work_with_ignore_column(load, header):
    content = header + "\n" + FRAME.iloc[:, [0, 1, 1, 2]].to_csv(header=False)
    with pytest.raises(PredictionError) as refusal:
        load(content)
    names = re.findall("'(.*?)'", re.search("unmapped columns (.*?);", str(refusal.value))[1])
    assert np.array_equal(load(content, ignored_columns=names).codes[::2], EXPECTED_CODES[::2])


@pytest.mark.parametrize(
    ("proxy_pattern", "table_pattern"),
    [
        ("{}.png", "{}"),
        ("{}", "{}.dcm"),
        ("{}.png", "{}.JPG"),
        ("{}.png", "/data/images/{}.png"),
        ("images/{}.png", "{}.png"),
        ("valid/{}/view1.jpg", "C:\\data\\valid\\{}\\view1.jpg"),
    ],
)
def test_ids_match_with_another_extension_or_directory(load, proxy_pattern, table_pattern):
    proxy_set = create_proxy_set(list(map(proxy_pattern.format, IMAGE_IDS)))
    content = FRAME[::-1].rename(index=table_pattern.format).rename_axis("scan").to_csv()
    assert np.array_equal(load(content, proxy_set).codes, EXPECTED_CODES)


@pytest.mark.parametrize(
    ("image_ids", "message"),
    [
        (["1", "2"], "fits several images"),
        (["private/1.png", "private/2.png"], "unknown image ID, as in every row"),
        (["a/1.png", "private/a/2.png"], "line 3.*1 of 2 rows are not in the proxy set"),
    ],
)
def test_ids_that_could_be_other_images_are_refused(load, image_ids, message):
    proxy_set = create_proxy_set(["a/1.png", "b/1.png", "a/2.png"], ["Edema"])
    with pytest.raises(PredictionError, match=message):
        load("image_id,Edema\n" + "".join(f"{name},0.5\n" for name in image_ids), proxy_set)


def test_rows_inside_a_quoted_cell_are_no_rows_at_any_block_boundary(load):
    proxy_set = create_proxy_set([f"image-{index:06d}" for index in range(3000)], ["A"])
    note = "\nimage-000000,0.9,x" * 50
    rows = "".join(f'{name},0.5,"{note}"\n' for name in proxy_set.image_ids)
    predictions = load("image_id,A,note\n" + rows, proxy_set, ignored_columns=["note"])
    assert (predictions.probabilities == 0.5).all()


def test_two_line_cells_in_a_large_file_are_read_and_keep_line_numbers(load):
    proxy_set = create_proxy_set([f"image-{index:06d}" for index in range(60_000)], ["A"])
    rows = "".join(f'{name},"é first\nsecond, é",0.5\n' for name in proxy_set.image_ids)
    content = "image_id,note,A\n" + rows
    assert len(content) > 2 * 2**20
    assert (load(content, proxy_set, ignored_columns=["note"]).probabilities == 0.5).all()
    with pytest.raises(PredictionError, match="line 120000, column 'A'"):
        load(content[:-4] + "7\n", proxy_set, ignored_columns=["note"])


def test_ids_that_differ_only_in_leading_zeros_stay_distinct(load):
    proxy_set = create_proxy_set(["7", "007"], ["Edema"])
    codes = load("image_id,Edema\n007,0\n7,1\n", proxy_set).codes
    assert codes.tolist() == [[254, 0]]
    with pytest.raises(PredictionError, match=r"line 2.*fits several images"):
        load("image_id,Edema\n07,0\n7,1\n", proxy_set)


def test_row_counter_matches_only_if_it_is_selected(load):
    frame = FRAME.reset_index(drop=True)
    row_numbers = create_proxy_set([str(index) for index in range(12)])
    selected = load(frame.to_csv(), row_numbers, id_column="column-1")
    assert np.array_equal(selected.codes, EXPECTED_CODES)
    padded = create_proxy_set([f"{index:04d}" for index in range(12)])
    for source, proxy_set in [(frame.to_csv(), padded), (frame, row_numbers)]:
        with pytest.raises(PredictionError, match="never matched by position"):
            load(source, proxy_set)


def test_unnamed_row_counter_from_1_does_not_match_padded_ids(load):
    padded = create_proxy_set([f"{index:04d}" for index in range(1, 13)])
    frame = FRAME.set_axis(range(1, 13))
    with pytest.raises(PredictionError, match="never matched by position"):
        load(frame.to_csv(), padded)
    assert np.array_equal(load(frame.to_csv(index_label="file"), padded).codes, EXPECTED_CODES)


def test_series_is_matched_by_its_index(load):
    proxy_set = create_proxy_set(findings=["Edema"])
    series = FRAME["Edema"].iloc[::-1]
    assert np.array_equal(load(series, proxy_set).codes, EXPECTED_CODES[:1])
    with pytest.raises(PredictionError, match="never matched by position"):
        load(series.reset_index(drop=True), proxy_set)


def test_template_has_one_empty_row_per_image():
    template = create_proxy_set(["007", "b c"], ["A", "x,y"]).build_template()
    assert template == b'image_id,A,"x,y"\n007,,\nb c,,\n'


def test_irregular_row_in_a_later_block_is_named_by_its_line(load):
    proxy_set = create_proxy_set([f"image-{index:09d}" for index in range(200_000)], ["A"])
    content = proxy_set.build_template().replace(b",\n", b",0.5\n")
    assert load(content, proxy_set).missing_row_count == 0
    with pytest.raises(PredictionError, match="line 150002 has 3 columns"):
        load(content.replace(b"150000,0.5", b"150000,0,5"), proxy_set)


def test_filled_template_is_accepted(load):
    proxy_set = create_proxy_set(["a,1", 'b"2', "NA", "é"], ["x;y", "Ödem"])
    filled = proxy_set.build_template().replace(b",,\n", b",0,1\n")
    assert load(filled, proxy_set).codes.tolist() == [[0] * 4, [254] * 4]


def test_tensors_are_read_with_gradients_and_in_bfloat16(load):
    torch = pytest.importorskip("torch")
    tensor = torch.tensor(VALUES, requires_grad=True)
    assert np.array_equal(load(tensor).codes, EXPECTED_CODES)
    rounded = tensor.bfloat16()
    assert np.array_equal(load(rounded).codes, encode_by_finding(rounded.float().detach().numpy()))


@settings(max_examples=300, derandomize=True, deadline=None)
@given(st.sampled_from(["CSV", "npy", "npz with named axes", "Parquet", "gzip"]), st.data())
def test_damaged_file_is_read_or_refused_without_a_crash(tmp_path_factory, name, data):
    source = EQUIVALENT_SOURCES[name]
    content = bytearray(source.encode() if isinstance(source, str) else source)
    start = data.draw(st.integers(0, len(content) - 1))
    content[start : start + data.draw(st.integers(0, 3))] = data.draw(st.binary(max_size=3))
    path = tmp_path_factory.getbasetemp() / "damaged"
    path.write_bytes(content)
    try:
        assert load_predictions(path, create_proxy_set()).codes.shape == (3, 12)
    except PredictionError as error:
        assert str(error).startswith(str(path))

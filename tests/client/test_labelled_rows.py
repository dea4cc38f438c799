"""An index or an ID column is never dropped silently, and never confused with row numbers."""

import io
import pickle
import pickletools
import random
from collections import UserDict, deque

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet
import pytest

from petrel import PredictionError
from petrel.client.predictions import ReadOptions, load_predictions
from petrel.client.proxy_set import ProxySet
from petrel.protocol.proxy_set import join_image_ids

FINDINGS = ["Edema", "Pleural Effusion"]
VALUES = np.random.default_rng(0).uniform(size=(8, 2)).astype(np.float16).astype(float)
TEXT_IDS = [f"image-{index}.png" for index in range(8)]
SHUFFLED_IDS = [3, 0, 7, 1, 6, 2, 5, 4]


def load_values(source, image_ids, **options):
    proxy_set = ProxySet("id", 8, FINDINGS, join_image_ids(list(map(str, image_ids))))
    return load_predictions(source, proxy_set, ReadOptions(**options)).probabilities.T.tolist()


def create_frame(image_ids):
    return pd.DataFrame(VALUES, image_ids, FINDINGS)


@pytest.mark.parametrize("image_ids", [TEXT_IDS, SHUFFLED_IDS])
def test_series_with_another_row_order_is_refused(image_ids):
    frame = create_frame(image_ids)
    for columns in [
        {"image_id": frame.index.to_series(), **frame, "Edema": frame["Edema"][::-1]},
        {"image_id": image_ids, **frame[::-1]},
    ]:
        with pytest.raises(PredictionError, match="index of the Series"):
            load_values(columns, image_ids)


@pytest.mark.parametrize("image_ids", [TEXT_IDS, SHUFFLED_IDS])
def test_dict_of_series_equals_its_data_frame(image_ids):
    frame = create_frame(image_ids).rename_axis("image_id")
    for each in (frame, frame.reset_index()):
        assert load_values(dict(each.sort_values("Edema")), image_ids) == VALUES.tolist()


def test_index_that_contradicts_its_column_is_refused():
    frame = create_frame(TEXT_IDS).rename_axis("image_id")
    assert load_values(frame.assign(image_id=TEXT_IDS), TEXT_IDS) == VALUES.tolist()
    with pytest.raises(PredictionError, match="the index and the column"):
        load_values(frame[::-1].assign(image_id=TEXT_IDS), TEXT_IDS)


def test_sorted_arrow_table_does_not_get_the_index_of_its_metadata():
    frame = create_frame(pd.RangeIndex(100, 108, name="image_id"))
    with pytest.raises(PredictionError, match="preserve_index=True"):
        load_values(pa.Table.from_pandas(frame).sort_by("Edema"), frame.index)
    table = pa.Table.from_pandas(frame, preserve_index=True).sort_by("Edema")
    assert load_values(table, frame.index) == VALUES.tolist()


def test_sorted_parquet_file_does_not_get_the_index_of_its_metadata(tmp_path):
    frame = create_frame(pd.RangeIndex(100, 108, name="image_id"))
    pyarrow.parquet.write_table(pa.Table.from_pandas(frame).sort_by("Edema"), tmp_path / "file")
    with pytest.raises(PredictionError, match="pandas metadata"):
        load_values(tmp_path / "file", frame.index)
    frame.to_parquet(tmp_path / "file")
    assert load_values(tmp_path / "file", frame.index, id_column="image_id") == VALUES.tolist()


def test_refusal_of_a_row_counter_also_says_that_it_is_only_metadata(tmp_path):
    frame = create_frame(pd.RangeIndex(8, name="id"))
    frame.to_parquet(tmp_path / "file")
    with pytest.raises(PredictionError, match=r"counts the rows.*pandas metadata"):
        load_values(tmp_path / "file", frame.index)


@pytest.mark.parametrize("form", ["frame", "reset_index", "csv", "r_csv"])
def test_sorted_row_numbers_are_not_taken_for_integer_ids(form, tmp_path):
    start = int(form == "r_csv")
    source = create_frame(range(start, start + 8)).sort_values("Edema")
    if form == "reset_index":
        source = source.reset_index()
    elif form != "frame":
        source.to_csv(source := tmp_path / "scores.csv")
    image_ids, name = range(start, start + 8), {"frame": "column-3"}.get(form, "column-1")
    for each in (np.add(SHUFFLED_IDS, start), image_ids):
        with pytest.raises(PredictionError, match="row numbers"):
            load_values(source, each)
    assert load_values(source, image_ids, id_column=name) == VALUES.tolist()


@pytest.mark.parametrize("name", [None, "id", "idx", "rowid", "Unnamed: 0.1"])
def test_row_counter_that_equals_the_image_ids_is_refused(tmp_path, name):
    create_frame(range(8)).to_csv(tmp_path / "scores.csv", index_label=name)
    with pytest.raises(PredictionError, match="never matched by position"):
        load_values(tmp_path / "scores.csv", range(8))


def test_labels_of_rows_and_variants_of_ids_are_not_dropped():
    frame = create_frame(TEXT_IDS).rename_axis("image_id")[::-1]
    for source in [
        [row for _, row in frame.iterrows()],
        list(frame.itertuples(index=False)),
        {"image_id": TEXT_IDS, **frame.rename(str.upper)},
    ]:
        with pytest.raises(PredictionError, match=r"labels|the index and the column"):
            load_values(source, TEXT_IDS)


@pytest.mark.parametrize(
    "change", [random.Random(0).shuffle, np.random.default_rng(0).shuffle, list.sort]
)
def test_caller_cannot_reorder_the_shared_proxy_set(change):
    original = ProxySet("id", 8, TEXT_IDS[::-1], join_image_ids(TEXT_IDS[::-1]))
    assert original.image_ids == TEXT_IDS[::-1]
    for proxy_set in (original, pickle.loads(pickle.dumps(original))):
        change(proxy_set.image_ids.copy())
        load_predictions(np.full((8, 8), 0.5), proxy_set).require_unchanged_image_ids()
        change(proxy_set.image_ids)
        with pytest.raises(PredictionError, match="changed in place"):
            load_predictions(np.full((8, 8), 0.5), proxy_set).require_unchanged_image_ids()
        change(proxy_set.findings)
        assert proxy_set.findings == TEXT_IDS[::-1]
        assert proxy_set.get_row_indices(TEXT_IDS).tolist() == list(range(8))[::-1]
    frame = pd.DataFrame(0.5, original.image_ids, original.findings)
    assert frame.loc[original.image_ids, original.findings].assign(id=original.image_ids).size == 72


@pytest.mark.parametrize("name", ["findings", "image_ids"])
def test_names_are_pickled_without_a_global_that_torch_would_refuse(name):
    names = getattr(ProxySet("id", 8, FINDINGS, join_image_ids(TEXT_IDS)), name)
    opcodes = [opcode.name for opcode, *_ in pickletools.genops(pickle.dumps(names, protocol=2))]
    assert "GLOBAL" not in opcodes


def test_list_of_masked_rows_abstains_on_the_masked_cells():
    values = load_values(list(np.ma.masked_less(VALUES, 0.5)), TEXT_IDS)
    assert np.array_equal(np.isnan(values), VALUES < 0.5)


@pytest.mark.parametrize("source", [io.BytesIO(b"1"), "~$scores.csv"])
def test_file_object_and_spreadsheet_lock_file_are_prediction_errors(source):
    with pytest.raises(PredictionError):
        load_values(source, TEXT_IDS)


def test_table_that_r_wrote_is_read(tmp_path):
    image_ids, path = [100000, 1200000000, *range(1234560, 1234620, 10)], tmp_path / "scores.csv"
    text = create_frame(image_ids).to_csv(index_label="image_id").replace("l E", "l.E")
    text = text.replace("\n100000,", "\n1e+05,").replace("\n1200000000,", "\n1.2e+09,")
    path.write_text(text)
    assert load_values(path, image_ids) == VALUES.tolist()
    for rounded_id in ("1.23457E+06", "1.23457e+06"):
        path.write_text(text.replace("\n1234570,", f"\n{rounded_id},"))
        with pytest.raises(PredictionError, match="unknown image ID"):
            load_values(path, image_ids)


@pytest.mark.parametrize("is_categorical", [False, True])
def test_string_views_of_polars_are_read(is_categorical):
    image_ids = pa.array([*TEXT_IDS, None], pa.string_view())
    if is_categorical:
        indices = pa.array([*range(8), None], pa.uint32())
        image_ids = pa.DictionaryArray.from_arrays(indices, image_ids[:8])
    table = pa.table([image_ids, *([*each, None] for each in VALUES.T)], ["image_id", *FINDINGS])
    assert load_values(table, TEXT_IDS) == VALUES.tolist()


class GradientTensor:
    """Like a PyTorch tensor that requires a gradient, it converts only after `detach`."""

    def __init__(self, values, is_detached=False):
        self.values, self.is_detached = values, is_detached

    def detach(self):
        return GradientTensor(self.values, is_detached=True)

    cpu = float = detach

    def is_floating_point(self):
        return True

    def __array__(self, dtype=None, copy=None):
        if not self.is_detached:
            raise RuntimeError("Can't call numpy() on Tensor that requires grad")
        return self.values


def test_list_of_tensors_is_read_or_refused_as_a_prediction_error():
    rows = list(map(GradientTensor, VALUES))
    assert load_values(rows, TEXT_IDS) == VALUES.tolist()
    with pytest.raises(PredictionError, match=r"torch\.stack"):
        load_values([rows], TEXT_IDS)


class DataArray(np.ndarray):
    """It has the members by which the loader recognizes xarray's class."""

    dims = ("image", "finding")
    reset_index = None


class Dataset(UserDict):
    """Like xarray's class, it is a mapping that has `reset_index`, and no `columns`."""

    reset_index = None


def create_data_array(values, **coordinates):
    array = values.view(DataArray)
    array.coords = {name: np.array(labels) for name, labels in coordinates.items()}
    array.indexes = {name: coordinates[name] for name in array.dims if name in coordinates}
    return array


@pytest.mark.parametrize("name", ["image", "image_id"])
def test_data_array_with_coordinates_is_refused(name):
    assert load_values(create_data_array(VALUES, epoch=3), TEXT_IDS) == VALUES.tolist()
    with pytest.raises(PredictionError, match="to_pandas"):
        load_values(create_data_array(VALUES, **{name: TEXT_IDS[::-1]}), TEXT_IDS)


@pytest.mark.parametrize("mapping_type", [dict, Dataset])
def test_data_array_is_a_column_only_without_coordinates(mapping_type):
    columns = zip(["image_id", *FINDINGS], [np.array(TEXT_IDS), *VALUES.T], strict=True)
    source = mapping_type({name: create_data_array(values) for name, values in columns})
    assert load_values(source, TEXT_IDS) == VALUES.tolist()
    source["Edema"] = create_data_array(VALUES[::-1, 0], image_id=TEXT_IDS[::-1])
    with pytest.raises(PredictionError, match=r"'Edema'.*to_pandas"):
        load_values(source, TEXT_IDS)


@pytest.mark.parametrize("image_ids", [TEXT_IDS, SHUFFLED_IDS])
def test_column_that_is_a_set_or_a_mapping_is_refused(image_ids):
    frame = create_frame(image_ids).rename_axis("image_id")
    for source, message in [
        ({"image_id": set(image_ids), **frame.to_dict("list")}, "'image_id' is a set"),
        (frame.reset_index().to_dict(), "'image_id' is a mapping"),
        ({"image_id": image_ids, **frame.to_dict()}, "'Edema' is a mapping"),
    ]:
        with pytest.raises(PredictionError, match=message):
            load_values(source, image_ids, input_scale="logits")


def test_views_of_a_dict_keep_their_order():
    columns = create_frame(TEXT_IDS)[::-1].to_dict()
    views = {name: column.values() for name, column in columns.items()}
    assert load_values({"image_id": columns["Edema"].keys(), **views}, TEXT_IDS) == VALUES.tolist()


def test_any_sequence_of_rows_keeps_their_labels_and_masks():
    with pytest.raises(PredictionError, match="labels"):
        load_values(deque(row for _, row in create_frame(TEXT_IDS).iterrows()), TEXT_IDS)
    values = load_values(deque(np.ma.masked_less(VALUES, 0.5)), TEXT_IDS)
    assert np.array_equal(np.isnan(values), VALUES < 0.5)


def test_data_array_is_a_row_only_without_coordinates():
    assert load_values(list(map(create_data_array, VALUES)), TEXT_IDS) == VALUES.tolist()
    with pytest.raises(PredictionError, match="labels"):
        load_values([create_data_array(row, image_id="a") for row in VALUES], TEXT_IDS)

"""`petrel proxy-set create`."""

import hashlib
import os
import subprocess
from urllib.parse import unquote

import pytest

from petrel.client.images import parallel
from petrel.client.images.files import ImageFile
from petrel.provisioning import image_shards
from petrel.tables.options import ColumnOptions
from petrel.tables.proxy_sets import read_proxy_table
from tests.images.image_sources import create_set, read_files, read_index, write_dicom, write_png

IRREGULAR_NAMES = [
    *("a.png", "a.jpg", "b.PNG", "c.1.png", "c.2.png", "50%.png", "%2E.png", "__meta__/d.png"),
    *('quoted "e", f.png', "Łódź/é.png", "v1.0/g.png", "v1.0/g.h.png", f"{'long/' * 40}h.png"),
]


@pytest.fixture
def source(tmp_path, monkeypatch):
    monkeypatch.setattr(image_shards, "MEAN_SHARD_IMAGE_COUNT", 10)
    for index in range(100):
        write_png(tmp_path / "source" / f"ward-{index % 3}" / f"{index}.png", index)
    return tmp_path / "source"


@pytest.fixture
def output(tmp_path):
    return tmp_path / "output"


def test_webdataset_the_index_and_the_table_have_every_image(source, output):
    import webdataset  # It imports PyTorch, which would slow every collection.

    for seed, name in enumerate(IRREGULAR_NAMES, 1000):
        write_png(source / name, seed)
    for name in ("IM0001", "1.2.840.5", "1.2.840.6.dcm"):
        write_dicom(source / "study" / name, "CT")
    expected = read_files(source)
    (source / "README.txt").write_text("notes")

    assert "README.txt" in create_set(source, output)

    samples = {}
    for sample in webdataset.WebDataset(list(map(str, output.glob("*.tar"))), shardshuffle=False):
        key, [suffix] = sample["__key__"], [name for name in sample if name[:2] != "__"]
        samples[unquote(key[:-1]) if key.endswith("%") else f"{key}.{suffix}"] = sample[suffix]
    assert samples == expected
    digests = {row[0]: row[1] for shard in read_index(output)["shards"] for row in shard["images"]}
    assert digests == {name: hashlib.sha256(each).hexdigest() for name, each in expected.items()}
    table = read_proxy_table(output / "proxy-set.csv", ColumnOptions(), allow_irregular_ids=True)
    assert table == (sorted(expected), ["Edema", "Mass"])


def test_tar_extracts_plain_names_unchanged(source, output, tmp_path, monkeypatch):
    monkeypatch.setattr(parallel, "MAX_THREADED_IMAGE_COUNT", 0)
    create_set(source, output)
    (extracted := tmp_path / "extracted").mkdir()
    for path in output.glob("*.tar"):
        subprocess.run(["tar", "--extract", "--file", path], cwd=extracted, check=True)
    assert read_files(extracted) == read_files(source)


def test_repetition_reads_only_changed_shards_and_equals_a_new_run(
    source, output, tmp_path, monkeypatch
):
    create_set(source, output)
    first, second, *_, last = read_index(output)["shards"]
    write_png(source / first["images"][0][0], 1000)
    (output / second["name"]).write_bytes(b"damaged")
    (source / last["images"][0][0]).unlink()
    (output / "own.tar").touch()
    read_ids, read_verified = [], ImageFile.read_verified
    monkeypatch.setattr(
        ImageFile,
        "read_verified",
        lambda self: read_ids.append(self.image_id) or read_verified(self),
    )

    create_set(source, output)

    expected_rows = [*first["images"], *second["images"], *last["images"][1:]]
    assert sorted(read_ids) == [row[0] for row in expected_rows]
    create_set(source, tmp_path / "new")
    files, expected = read_files(output), read_files(tmp_path / "new") | {"own.tar": b""}
    for each in (files, expected):
        each["proxy-set.csv"] = sorted(each["proxy-set.csv"].splitlines())
    assert files == expected


def test_repetition_keeps_each_image_in_its_row(source, output):
    def pack_image_ids():
        create_set(source, output)
        return read_proxy_table(
            output / "proxy-set.csv", ColumnOptions(), allow_irregular_ids=True
        )[0]

    expected = pack_image_ids()
    for name in ("a.png", "b.png"):
        write_png(source / name)
    (source / expected[5]).unlink()
    expected = [*expected[:5], "a.png", *expected[6:], "b.png"]
    assert pack_image_ids() == pack_image_ids() == expected
    (source / expected[9]).unlink()
    assert pack_image_ids() == [*expected[:9], "b.png", *expected[10:-1]]
    (output / "proxy-set.csv").write_text("image_id;Edema\na.png;\n")
    assert "its rows cannot be kept" in create_set(source, output, exit_code=1)


def test_recycle_bins_and_thumbnails_are_named_and_not_packed(source, output):
    expected = read_files(source).keys()
    directories = ["#recycle/", "$Recycle.Bin/", "ward-0/@eaDir/"]
    for directory in directories:
        write_png(source / directory / "deleted" / "scan.png")
    message = create_set(source, output)
    assert all(repr(directory) in message for directory in directories)
    assert {row[0] for shard in read_index(output)["shards"] for row in shard["images"]} == expected


def test_mixed_modalities_are_refused_unless_each_is_named(source, output):
    write_dicom(source / "a.dcm", "CR")
    write_dicom(source / "z", "DX")
    for options in ([], ["--modality=CR"]):
        message = create_set(source, output, *options, exit_code=1)
        assert "CR: a.dcm" in message or options
        assert "DX: z" in message and not (output / "index.json").exists()
    create_set(source, output, "--modality=CR", "--modality=dx")
    assert "DX: z" in create_set(source, output, exit_code=1)
    write_dicom(source / "z", "")
    assert "UNKNOWN: z" in create_set(source, output, exit_code=1)


@pytest.mark.parametrize(
    "name", ["=cmd.png", "a\nb.png", "a\\b.png", " a.png", os.fsdecode(b"\xff.png")]
)
def test_path_that_cannot_be_an_image_id_is_named(source, output, name):
    write_png(source / name)
    assert repr(name) in create_set(source, output, exit_code=1)
    assert not output.exists()


@pytest.mark.parametrize("content", [b"", b"<html>Not found</html>", None])
def test_file_that_is_no_image_is_named(source, output, content):
    path = source / "broken.png"
    path.symlink_to("absent") if content is None else path.write_bytes(content)
    assert "broken.png" in create_set(source, output, exit_code=1)


def test_table_of_another_origin_is_kept(source, output):
    output.mkdir()
    (output / "proxy-set.csv").write_text("own")
    assert "did not write it" in create_set(source, output, exit_code=1)
    assert read_files(output) == {"proxy-set.csv": b"own"}

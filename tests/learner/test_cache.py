import hashlib
import os
import sqlite3
import subprocess
import sys
from contextlib import closing

import numpy as np
import psutil
import pytest

from petrel.client.images.files import ImageFile
from petrel.learner.cache import DATABASE_NAME, OutputCache
from petrel.learner.conversion import load_model
from petrel.learner.sources import find_model
from tests.admin.operator_support import wait_until
from tests.learner.inputs import write_backbone, write_images

IMAGE_COUNT = 40
EMBEDDING_SCRIPT = """
import sys
from pathlib import Path
from petrel.client.images.files import ImageFile
from petrel.learner import cache, inference
cache.COMMIT_INTERVAL_SECONDS = 0
model = inference.ImageModel(Path(sys.argv[1]))
cache.OutputCache(model).load_outputs([ImageFile(path, path) for path in sys.argv[2:]])
"""


def open_cache(directory, kernel_size=4):
    path = write_backbone(directory / "backbone.onnx", kernel_size)
    return OutputCache(load_model(find_model(str(path)), directory / "cache"))


def load_outputs(directory, paths, **options):
    """Return the outputs, the errors, and the number of images that were not cached."""
    cache = open_cache(directory, **options)
    files = [ImageFile(path.name, str(path)) for path in paths]
    return *cache.load_outputs(files), cache.computed_count


@pytest.fixture
def paths(tmp_path):
    return [tmp_path / name for name in write_images(tmp_path, IMAGE_COUNT, 0)[0]]


def test_file_that_changes_with_the_same_size_and_time_is_embedded_again(tmp_path, paths):
    contents = [path.read_bytes().ljust(1000, b"\0") for path in paths[:2]]
    paths[0].write_bytes(contents[0])
    status = paths[0].stat()
    expected, _, _ = load_outputs(tmp_path, paths)
    paths[0].write_bytes(contents[1])
    os.utime(paths[0], ns=(status.st_atime_ns, status.st_mtime_ns))
    outputs, _, computed_count = load_outputs(tmp_path, paths)
    assert computed_count == 1
    assert np.array_equal(outputs, expected[[1, *range(1, IMAGE_COUNT)]])


def test_signed_digest_selects_the_entry(tmp_path, paths):
    expected, _, _ = load_outputs(tmp_path, paths)
    files = [
        ImageFile("renamed", "deleted.png", hashlib.sha256(paths[3].read_bytes()).digest()),
        ImageFile("replaced", str(paths[4]), bytes(32)),
        ImageFile("private", str(paths[5]), refusal="is not a proxy image"),
    ]
    outputs, errors = open_cache(tmp_path).load_outputs(files)
    assert np.array_equal(outputs[0], expected[3])
    assert list(errors) == [1, 2]
    assert not outputs[1:].any()


def test_entries_belong_to_the_backbone_and_the_preprocessing(tmp_path, paths):
    normalized, _, _ = load_outputs(tmp_path, paths)
    assert load_outputs(tmp_path, paths, kernel_size=8)[2] == IMAGE_COUNT
    assert load_outputs(tmp_path, paths)[2] == 0
    (tmp_path / "preprocessor_config.json").write_text('{"do_normalize": false}')
    outputs, _, _ = load_outputs(tmp_path, paths)
    np.testing.assert_allclose(outputs[:, 0], 0.229 * normalized[:, 0] + 0.485, atol=2e-3)


@pytest.mark.parametrize("damage", ["entry", "header", "truncation", "model"])
def test_damaged_cache_is_computed_again(tmp_path, paths, damage):
    expected, _, _ = load_outputs(tmp_path, paths)
    [path] = tmp_path.glob(f"cache/*/{'model.onnx' if damage == 'model' else DATABASE_NAME}")
    content = path.read_bytes()
    damaged_contents = {
        "entry": content.replace(expected[7].tobytes(), expected[8].tobytes()),
        "header": bytes(100) + content[100:],
    }
    path.write_bytes(damaged_contents.get(damage, content[: len(content) // 2]))
    outputs, _, computed_count = load_outputs(tmp_path, paths)
    assert np.array_equal(outputs, expected)
    assert computed_count == {"entry": 1, "model": 0}.get(damage, IMAGE_COUNT)


def test_killed_embedding_resumes_and_leaves_no_process(tmp_path):
    paths = [tmp_path / name for name in write_images(tmp_path, IMAGE_COUNT, 0, ["png"])[0]]
    paths[0] = tmp_path / write_images(tmp_path, 1, 1, ["dcm"])[0][0]
    os.mkfifo(tmp_path / "blocking.png")
    cache = open_cache(tmp_path)
    cache.load_outputs([])
    arguments = [cache.model.path, *paths[:25], tmp_path / "blocking.png", *paths[25:]]
    process = subprocess.Popen([sys.executable, "-c", EMBEDDING_SCRIPT, *arguments])
    try:
        with closing(sqlite3.connect(cache.model.path.with_name(DATABASE_NAME), 120)) as database:
            wait_until(lambda: len(database.execute("SELECT 1 FROM outputs").fetchall()) == 25)
        children = psutil.Process(process.pid).children()
    finally:
        process.kill()
        process.wait()
    assert children
    wait_until(lambda: not any(map(is_executing, children)))
    _, errors, computed_count = load_outputs(tmp_path, paths)
    assert (errors, computed_count) == ({}, IMAGE_COUNT - 25)


def is_executing(process):
    try:
        return process.status() != psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return False

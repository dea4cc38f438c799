"""Listing and reading image files, without a cluster."""

import hashlib
import pickle

import pytest

from petrel.client.images.directory import ProxyImages
from petrel.client.images.files import ImageError, ImageFile, list_image_ids


def test_images_are_found_by_suffix_or_dicom_preamble(tmp_path):
    (tmp_path / "study").mkdir()
    for name in ("b.PNG", "study/a.jpeg", "notes.txt", "._b.png"):
        (tmp_path / name).write_bytes(b"content")
    for name in ("study/IM0001", "study/1.2.840.7", "DICOMDIR"):
        (tmp_path / name).write_bytes(bytes(128) + b"DICM")
    (tmp_path / "study" / "cycle").symlink_to(tmp_path)
    assert list_image_ids(tmp_path) == ["b.PNG", "study/1.2.840.7", "study/IM0001", "study/a.jpeg"]


@pytest.mark.parametrize("content", [b"pixel", b"Pixels", b"", None])
def test_changed_truncated_or_missing_file_is_named(tmp_path, content):
    path, digest = tmp_path / "a.png", hashlib.sha256(b"pixels").digest()
    file = pickle.loads(pickle.dumps(ImageFile("a.png", str(path), digest)))
    path.write_bytes(b"pixels")
    assert file.read_verified() == (b"pixels", digest)
    path.unlink() if content is None else path.write_bytes(content)
    with pytest.raises(ImageError, match=r"a\.png"):
        file.read_verified()


def test_image_id_cannot_select_a_private_file(tmp_path):
    (tmp_path / "proxy" / "a").mkdir(parents=True)
    (tmp_path / "private.png").write_bytes(b"pixels")
    image_ids = ["../private.png", "a/../../private.png", str(tmp_path / "private.png")]
    for file in ProxyImages(tmp_path / "proxy").list_files(image_ids):
        with pytest.raises(ImageError, match="not a path inside"):
            file.read_verified()

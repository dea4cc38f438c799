"""Small image files, and the commands that pack them."""

import json

import numpy as np
import pydicom
from click.testing import CliRunner
from PIL import Image

from petrel.cli.main import main


def write_png(path, seed=0, side=32):
    path.parent.mkdir(parents=True, exist_ok=True)
    pixels = np.random.default_rng(seed).integers(0, 256, (side, side), np.uint8)
    Image.fromarray(pixels).save(path, "PNG")


def write_dicom(path, modality):
    dataset = pydicom.dcmread(pydicom.examples.get_path("ct"))
    dataset.Modality = modality
    path.parent.mkdir(parents=True, exist_ok=True)
    dataset.save_as(path)


def create_set(image_directory, output_directory, *options, exit_code=0):
    arguments = ["proxy-set", "create", image_directory, "--output-directory", output_directory]
    arguments += ["--finding=Edema", "--finding=Mass", *options]
    result = CliRunner().invoke(main, list(map(str, arguments)), catch_exceptions=False)
    assert result.exit_code == exit_code, result.output
    return result.output


def read_index(directory):
    return json.loads((directory / "index.json").read_bytes())


def read_files(directory):
    """Return the content of each file that is not hidden, by relative path."""
    paths = {path.relative_to(directory).as_posix(): path for path in directory.rglob("*")}
    return {
        name: path.read_bytes()
        for name, path in paths.items()
        if "/." not in f"/{name}" and path.is_file()
    }

"""Small models and images. An image has a finding if that finding's quadrant is bright."""

import io

import numpy as np
import onnx
import pydicom
from onnx import TensorProto, helper, numpy_helper
from PIL import Image
from pydicom.uid import SecondaryCaptureImageStorage, generate_uid

FINDINGS = ["Edema", "Pleural Effusion", "Mass"]
CLASSES = ["none", "mild", "severe"]
SIDE_LENGTH = 16


def write_model(
    path, nodes, input_shape, output_shape, input_type=TensorProto.FLOAT, **initializers
):
    graph = helper.make_graph(
        nodes,
        "test",
        [helper.make_tensor_value_info("input", input_type, input_shape)],
        [helper.make_tensor_value_info("output", TensorProto.FLOAT, output_shape)],
        [numpy_helper.from_array(np.float32(value), name) for name, value in initializers.items()],
    )
    opsets = [helper.make_opsetid("", 17)]
    onnx.save(helper.make_model(graph, opset_imports=opsets, ir_version=9), path)
    return path


def write_backbone(path, kernel_size=4):
    """Its embedding is a thumbnail of the normalized image."""
    kernel = [kernel_size] * 2
    nodes = [
        helper.make_node("AveragePool", ["input"], ["means"], kernel_shape=kernel, strides=kernel),
        helper.make_node("Flatten", ["means"], ["output"]),
    ]
    return write_model(path, nodes, ["batch", 3, SIDE_LENGTH, SIDE_LENGTH], ["batch", None])


def encode_image(pixels, image_format="PNG", **options):
    output = io.BytesIO()
    Image.fromarray(pixels).save(output, image_format, **options)
    return output.getvalue()


def encode_dicom(pixels, interpretation="MONOCHROME2", transfer_syntax=None, **attributes):
    dataset = pydicom.Dataset()
    dataset.SOPClassUID, dataset.SOPInstanceUID = SecondaryCaptureImageStorage, generate_uid()
    dataset.set_pixel_data(pixels, interpretation, 8 * pixels.itemsize)
    dataset.update(attributes)
    if transfer_syntax:
        dataset.compress(transfer_syntax)
    output = io.BytesIO()
    dataset.save_as(output, enforce_file_format=True)
    return output.getvalue()


def write_images(directory, image_count, seed, suffixes=("png",)):
    """Return the file names, and the labels [image, finding]."""
    generator = np.random.default_rng(seed)
    labels = generator.binomial(1, 0.3, (image_count, 4))
    names = [f"{seed}-{i:04d}.{suffixes[i % len(suffixes)]}" for i in range(image_count)]
    directory.mkdir(parents=True, exist_ok=True)
    for name, row in zip(names, labels, strict=True):
        blocks = generator.normal(np.kron(row.reshape(2, 2), np.full((2, 2), 40)) + 100, 25)
        pixels = np.kron(blocks, np.ones((4, 4))).clip(0, 255).astype(np.uint8)
        if name.endswith("dcm"):
            stored = (255 - pixels).astype(np.uint16) * 16
            content = encode_dicom(stored, "MONOCHROME1", WindowCenter=2040.5, WindowWidth=4081)
        else:
            content = encode_image(pixels, "PNG" if name.endswith("png") else "JPEG")
        (directory / name).write_bytes(content)
    return names, labels[:, : len(FINDINGS)]


def write_class_images(directory, image_count, seed, label_type):
    """Return the file names and the classes: a bright quadrant's index, or the brightness."""
    generator = np.random.default_rng(seed)
    classes = generator.integers(0, len(CLASSES), image_count)
    names = [f"{seed}-{index:04d}.png" for index in range(image_count)]
    directory.mkdir(parents=True, exist_ok=True)
    for name, index in zip(names, classes, strict=True):
        levels = np.full(4, index / 2) if label_type == "ordinal" else np.eye(4)[index]
        blocks = generator.normal(np.kron(levels.reshape(2, 2), np.full((2, 2), 60)) + 100, 25)
        pixels = np.kron(blocks, np.ones((4, 4))).clip(0, 255).astype(np.uint8)
        (directory / name).write_bytes(encode_image(pixels))
    return names, classes


def write_table(path, header, rows):
    path.write_text("".join(",".join(map(str, row)) + "\n" for row in [header, *rows]))
    return path

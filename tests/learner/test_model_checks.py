"""A model gets the input, weights and output that it was made for, or is refused with the cause."""

import hashlib
import json
import os
import subprocess
import sys
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import msgspec
import numpy as np
import onnxruntime
import pytest
from onnx import TensorProto
from onnx.helper import make_node

from petrel.client.images.directory import ProxyImages
from petrel.learner import ModelError
from petrel.learner.classifier import FinishedClassifier
from petrel.learner.sources import Preprocessing, find_model
from tests.learner.inputs import write_backbone, write_model
from tests.learner.test_models import PIXELS, load_backbone

NORMALIZATION = {"image_mean": [0.5] * 3, "image_std": [0.25] * 3}
TINY_TRANSFORMER = {"hidden_size": 16, "intermediate_size": 16, "num_attention_heads": 2}
TINY_TRANSFORMER |= {"num_hidden_layers": 1, "image_size": 16, "patch_size": 4}
FLATTEN = make_node("Flatten", ["input"], ["flat"])
PRINT_MEAN = """
from petrel.learner.sources import find_model
print(find_model("example/backbone").preprocessing.image_mean)
"""


def write_json(path, document):
    path.write_text(json.dumps(document))


@pytest.mark.parametrize(
    ("nodes", "input_shape", "output_shape", "message"),
    [
        ([FLATTEN, make_node("Squeeze", ["flat"], ["output"])], [1, 3, 2, 2], [12], "has 12 rows"),
        (
            [FLATTEN, make_node("RandomNormalLike", ["flat"], ["output"])],
            *([1, 3, 2, 2], [1, 12], "different outputs"),
        ),
        ([make_node("Abs", ["input"], ["output"])], [1, 6, 8, 3], [*"nhwc"], "channels last"),
        (
            [make_node("Transpose", ["input"], ["output"], perm=[0, 2, 3, 1])],
            *([1, 3, 4, 4], [*"nhwc"], "channels last"),
        ),
    ],
    ids=["squeezed", "random", "Keras", "channels last only in the output"],
)
def test_unsupported_output_is_refused(tmp_path, nodes, input_shape, output_shape, message):
    write_model(tmp_path / "model.onnx", nodes, input_shape, output_shape)
    with pytest.raises(ModelError, match=message):
        load_backbone(tmp_path, tmp_path)


def test_integer_input_gets_only_unscaled_pixels(tmp_path):
    nodes = [FLATTEN, make_node("Cast", ["flat"], ["output"], to=TensorProto.FLOAT)]
    write_model(tmp_path / "model.onnx", nodes, [1, 6, 8, 3], [1, None], TensorProto.UINT8)
    with pytest.raises(ModelError, match="its input has the type uint8"):
        load_backbone(tmp_path, tmp_path)
    write_json(tmp_path / "preprocessor_config.json", {"do_rescale": False, "do_normalize": False})
    assert np.array_equal(load_backbone(tmp_path, tmp_path).compute_output(PIXELS), PIXELS.ravel())


@pytest.mark.parametrize("batch_size", [1, "batch"])
def test_fixed_batch_size_is_declared(tmp_path, batch_size):
    nodes = [make_node("Flatten", ["input"], ["output"])]
    write_model(tmp_path / "model.onnx", nodes, [batch_size, 3, 2, 2], [batch_size, 12])
    session = onnxruntime.InferenceSession(load_backbone(tmp_path, tmp_path).path)
    assert session.get_inputs()[0].shape[0] == batch_size


@pytest.mark.parametrize(
    ("file_name", "document"),
    [
        ("processor_config.json", {"image_processor": NORMALIZATION | {"size": 384}}),
        (
            "config.json",
            {"pretrained_cfg": {"mean": [0.5] * 3, "std": [0.25] * 3, "input_size": [3, 384, 384]}},
        ),
    ],
    ids=["Transformers 5", "timm"],
)
def test_preprocessing_is_read_where_the_library_saves_it(tmp_path, file_name, document):
    write_backbone(tmp_path / "model.onnx")
    write_json(tmp_path / file_name, document)
    source = find_model(str(tmp_path))
    assert source.preprocessing.get_input_size() == (384, 384)
    assert (source.preprocessing.image_mean, source.preprocessing.image_std) == (
        (0.5,) * 3,
        (0.25,) * 3,
    )
    for recorded in (Preprocessing(), source.preprocessing):
        description = json.loads(msgspec.json.encode({"preprocessing": recorded}))
        assert source.keep_trained_preprocessing(description).preprocessing == recorded


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        (NORMALIZATION | {"do_flip_channel_order": True}, "sets do_flip_channel_order"),
        (NORMALIZATION | {"include_top": True}, "sets include_top"),
        ({"feature_extractor_type": "ViTFeatureExtractor"}, "does not state image_mean"),
    ],
)
def test_unsupported_preprocessing_is_refused(tmp_path, fields, message):
    write_backbone(tmp_path / "model.onnx")
    write_json(tmp_path / "preprocessor_config.json", fields)
    with pytest.raises(ModelError, match=message):
        FinishedClassifier(find_model(str(tmp_path)), tmp_path, ProxyImages(tmp_path))


def test_weights_file_that_transformers_would_not_load_is_refused(tmp_path):
    for name in ("model.safetensors", "finetuned.safetensors", "pytorch_model.bin"):
        (tmp_path / name).write_text(name)
    assert find_model(str(tmp_path / "model.safetensors"))
    for name in ("finetuned.safetensors", "pytorch_model.bin"):
        with pytest.raises(ModelError, match=f"would not load {name}"):
            find_model(str(tmp_path / name))


@pytest.mark.slow
def test_processor_that_gives_other_values_is_refused(tmp_path):
    (tmp_path / "model.safetensors").touch()
    fields = NORMALIZATION | {"image_processor_type": "MobileViTImageProcessor"}
    write_json(tmp_path / "preprocessor_config.json", fields)
    with pytest.raises(ModelError, match=r"its image processor gives \[0.12, 0.39, 0.78\]"):
        FinishedClassifier(find_model(str(tmp_path)), tmp_path, ProxyImages(tmp_path))


@pytest.mark.slow
def test_masked_autoencoder_is_refused_until_it_masks_nothing(tmp_path):
    transformers = pytest.importorskip("transformers")
    model = transformers.ViTMAEModel(transformers.ViTMAEConfig(**TINY_TRANSFORMER))
    model.save_pretrained(tmp_path)
    write_json(tmp_path / "preprocessor_config.json", {"size": 16})
    with pytest.raises(ModelError, match="set mask_ratio to 0"):
        load_backbone(tmp_path, tmp_path)
    model.config.mask_ratio = 0.0
    model.save_pretrained(tmp_path)
    assert load_backbone(tmp_path, tmp_path).output_size == 32


@pytest.mark.parametrize("has_preprocessor", [True, False])
def test_cached_weights_get_their_preprocessing_once(tmp_path, has_preprocessor):
    commit, requests = "1" * 40, []
    files = (
        {"preprocessor_config.json": json.dumps(NORMALIZATION).encode()} if has_preprocessor else {}
    )
    repository = tmp_path / "hub" / "models--example--backbone"
    (snapshot := repository / "snapshots" / commit).mkdir(parents=True)
    (repository / "refs").mkdir()
    (repository / "refs" / "main").write_text(commit)
    write_backbone(snapshot / "model.onnx")
    write_json(snapshot / "config.json", {})

    class HubHandler(BaseHTTPRequestHandler):
        def do_GET(self):
            requests.append(self.path)
            body = files.get(self.path.partition(f"/{commit}/")[2], b"")
            self.send_response(200 if body else 404)
            self.send_header("X-Error-Code", "" if body else "EntryNotFound")
            self.send_header("X-Repo-Commit", commit)
            self.send_header("ETag", f'"{hashlib.sha256(body).hexdigest()}"')
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body if self.command == "GET" else b"")

        do_HEAD = do_GET  # noqa: N815

    with ThreadingHTTPServer(("127.0.0.1", 0), HubHandler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        environment = {k: v for k, v in os.environ.items() if not k.startswith("HF_")}
        environment["HF_HOME"] = str(tmp_path)
        environment["HF_ENDPOINT"] = f"http://127.0.0.1:{server.server_port}"
        command = [sys.executable, "-c", PRINT_MEAN]
        try:
            first_output = subprocess.check_output(command, env=environment, text=True)
            requests.clear()
            assert subprocess.check_output(command, env=environment, text=True) == first_output
        finally:
            server.shutdown()
    assert first_output.startswith("(0.5," if has_preprocessor else "(0.485,")
    assert requests == []

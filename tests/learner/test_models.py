"""Converting users' models, and voting with a finished one."""

import json

import numpy as np
import onnx
import pytest
from onnx.helper import make_node
from scipy.special import expit

from petrel.client.images.directory import ProxyImages
from petrel.client.proxy_set import ProxySet
from petrel.learner import ModelError
from petrel.learner.classifier import FinishedClassifier
from petrel.learner.conversion import load_model
from petrel.learner.sources import find_model
from tests.learner.inputs import FINDINGS, encode_image, write_model

PIXELS = np.random.default_rng(0).integers(256, size=(6, 8, 3), dtype=np.uint8)
PREPROCESSING = {"image_mean": 0.5, "image_std": [0.25] * 3, "size": {"height": 6, "width": 8}}
NORMALIZED = (PIXELS / 255 - 0.5) / 0.25


def load_backbone(name, directory):
    return load_model(find_model(str(name)), directory / "cache")


@pytest.mark.parametrize(
    ("operator", "input_shape", "output_shape", "expected"),
    [
        ("Identity", ["n", "c", "h", "w"], ["n", "c", "h", "w"], NORMALIZED.mean(axis=(0, 1))),
        ("Flatten", [1, 6, 8, 3], [1, None], NORMALIZED.ravel()),
        ("Flatten", [1, 1, 6, 8], [1, None], (NORMALIZED @ [0.299, 0.587, 0.114]).ravel()),
    ],
    ids=["feature map of any size", "channels last", "grayscale"],
)
def test_input_and_output_layouts(tmp_path, operator, input_shape, output_shape, expected):
    nodes = [make_node(operator, ["input"], ["output"])]
    write_model(tmp_path / "model.onnx", nodes, input_shape, output_shape)
    (tmp_path / "preprocessor_config.json").write_text(json.dumps(PREPROCESSING))
    output = load_backbone(tmp_path, tmp_path).compute_output(PIXELS)
    np.testing.assert_allclose(output, expected, atol=1e-5)


def test_unusable_models_are_refused_with_the_cause(tmp_path):
    (tmp_path / "weights.pt").write_bytes(b"PK\x03\x04 a checkpoint")
    (tmp_path / "empty.onnx").touch()
    write_model(tmp_path / "text.onnx", [make_node("Abs", ["input"], ["output"])], [1, 9], [1, 9])
    nodes = [make_node("Unknown", ["input"], ["output"])]
    write_model(tmp_path / "custom.onnx", nodes, [1, 3, 4, 4], [1, 9])
    for name, message in [
        ("missing.onnx", "does not exist"),
        (".", "has none of the files model.onnx"),
        ("weights.pt", "as an ONNX model"),
        ("empty.onnx", "it has no output"),
        ("text.onnx", r"its input has the shape \[1, 9\]"),
        ("custom.onnx", "ONNX Runtime cannot run"),
    ]:
        with pytest.raises(ModelError, match=message):
            load_backbone(tmp_path / name, tmp_path)


def test_finished_model_votes_by_name_and_never_guesses_a_scale_or_an_order(tmp_path):
    logits = np.array([-2.0, 0.5, 3.0])
    nodes = [make_node("Flatten", ["input"], ["x"]), make_node("Gemm", [*"xwb"], ["output"])]
    path = tmp_path / "classifier.onnx"
    write_model(path, nodes, [1, 3, 2, 2], [1, 3], w=np.zeros((12, 3)), b=logits)
    onnx.save(onnx.load(path), path, save_as_external_data=True, size_threshold=0)
    (tmp_path / "a.png").write_bytes(encode_image(PIXELS))

    def predict_scores(output_names=(), activation="sigmoid", set_number=0):
        arguments = tmp_path / "cache", ProxyImages(tmp_path), output_names, activation
        proxy_set = ProxySet("id", 2, FINDINGS, b"a.png\nmissing.png\n", set_number)
        scores = FinishedClassifier(find_model(str(path)), *arguments).predict(proxy_set)
        assert np.isnan(scores[1]).all()
        return scores[0]

    np.testing.assert_allclose(predict_scores(FINDINGS), expit(logits), atol=1e-3)
    scores = predict_scores(["mass", "Other", "edema"], set_number=1)
    np.testing.assert_allclose(scores, expit([3, np.nan, -2]), atol=1e-3)
    for options, message in [
        ({"output_names": FINDINGS, "activation": None}, "pass --activation sigmoid"),
        ({}, "outputs are unnamed"),
        ({"set_number": 1}, "outputs are unnamed"),
        ({"output_names": ["Edema"]}, "has 3 outputs, but 1 names"),
        ({"output_names": ["Edema", "edema", "Mass"]}, "none twice"),
        ({"output_names": ["cat", "dog", "fox"]}, "at least one of the findings"),
    ]:
        with pytest.raises(ModelError, match=message):
            predict_scores(**options)
    (tmp_path / "config.json").write_text(json.dumps({"label_names": FINDINGS[::-1]}))
    np.testing.assert_allclose(predict_scores(), expit(logits[::-1]), atol=1e-3)


def normalize_for_imagenet(pixels):
    import torch

    values = (pixels / 255 - [0.485, 0.456, 0.406]) / [0.229, 0.224, 0.225]
    return torch.tensor(values, dtype=torch.float32).permute(2, 0, 1)[None]


@pytest.mark.slow
def test_hugging_face_backbone_equals_its_pytorch_model(tmp_path):
    transformers = pytest.importorskip("transformers")
    pixels = np.random.default_rng(0).integers(256, size=(224, 224, 3), dtype=np.uint8)
    output = load_backbone("facebook/dinov2-small", tmp_path).compute_output(pixels)
    model = transformers.AutoModel.from_pretrained("facebook/dinov2-small")
    tokens = model(normalize_for_imagenet(pixels)).last_hidden_state[0].detach().numpy()
    np.testing.assert_allclose(output, np.append(tokens[0], tokens.mean(axis=0)), atol=5e-3)


@pytest.mark.slow
def test_fine_tuned_directory_votes_as_its_pytorch_model(tmp_path):
    transformers = pytest.importorskip("transformers")
    config = transformers.ResNetConfig(
        hidden_sizes=[8],
        depths=[1],
        id2label={0: "Mass", 1: "Edema"},
        problem_type="multi_label_classification",
    )
    model = transformers.ResNetForImageClassification(config).eval()
    model.save_pretrained(tmp_path / "model")
    pixels = np.random.default_rng(0).integers(256, size=(224, 224, 3), dtype=np.uint8)
    (tmp_path / "a.png").write_bytes(encode_image(pixels))
    source = find_model(str(tmp_path / "model"))
    classifier = FinishedClassifier(source, tmp_path / "cache", ProxyImages(tmp_path))
    [scores] = classifier.predict(ProxySet("id", 1, FINDINGS, b"a.png\n"))
    mass, edema = model(normalize_for_imagenet(pixels)).logits.sigmoid()[0].tolist()
    np.testing.assert_allclose(scores, [edema, np.nan, mass], atol=1e-3)

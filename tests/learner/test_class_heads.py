"""The built-in learner in tasks with classes."""

from contextlib import nullcontext
from functools import partial
from types import SimpleNamespace

import numpy as np
import onnx
import pytest
from scipy.special import logit

from petrel.client.agent.learner import NoVoteError
from petrel.client.images.directory import ProxyImages
from petrel.client.proxy_set import ProxySet
from petrel.learner.class_heads import compute_distributions, encode_head_labels
from petrel.learner.classifier import FinishedClassifier
from petrel.learner.head_learner import HeadLearner
from petrel.learner.labels import read_label_table
from petrel.learner.sources import find_model
from petrel.protocol.codes import encode_by_finding
from petrel.protocol.proxy_set import join_image_ids
from petrel.tables.options import ColumnOptions
from tests.learner.inputs import CLASSES, write_backbone, write_class_images, write_table

LABEL_TYPES = ["categorical", "ordinal"]


@pytest.mark.parametrize("label_type", LABEL_TYPES)
def test_heads_that_fit_their_targets_give_the_distribution(label_type):
    distributions = np.random.default_rng(0).dirichlet([20] * 4, 100)
    logits = logit(encode_head_labels(distributions, label_type).clip(max=1 - 1e-6))
    np.testing.assert_allclose(compute_distributions(logits, label_type), distributions, atol=1e-5)


@pytest.mark.parametrize("label_type", LABEL_TYPES)
@pytest.mark.parametrize("known_count", [0, 2, 3])
def test_site_votes_on_its_classes_and_learns_the_others(tmp_path, label_type, known_count):
    image_ids, proxy_classes = write_class_images(tmp_path / "proxy", 200, 0, label_type)
    proxy_set = ProxySet("id", 200, CLASSES, join_image_ids(image_ids), label_type=label_type)
    names, classes = write_class_images(tmp_path, 90, 1, label_type)
    cells = [CLASSES[index] if index < known_count else "?" for index in classes]
    table = write_table(tmp_path / "labels.csv", ["path", "label"], zip(names, cells, strict=True))
    images, cache_path = ProxyImages(tmp_path / "proxy"), tmp_path / "cache"
    source = find_model(str(write_backbone(tmp_path / "backbone.onnx")))
    read_labels = partial(read_label_table, table, options=ColumnOptions())
    learner = HeadLearner(source, cache_path, images, read_labels, lambda: proxy_set)

    def predict_with_export(name):
        (tmp_path / name).mkdir()
        learner.save(tmp_path / name)
        learner.load(tmp_path / name)
        onnx.checker.check_model(path := tmp_path / name / "model.onnx", full_check=True)
        return FinishedClassifier(find_model(str(path)), cache_path, images).predict(proxy_set)

    assert (np.isnan(predict_with_export("initial")) == (known_count == 0)).all()
    labels = 0.94 * np.eye(3)[proxy_classes] + 0.02
    labels[:20] = np.nan
    learner.distill(SimpleNamespace(proxy_set=proxy_set, codes=encode_by_finding(labels).T))
    exported, votes = predict_with_export("distilled"), np.full((1, 3), np.nan)
    with nullcontext() if known_count else pytest.raises(NoVoteError):
        votes = learner.predict(proxy_set)

    np.testing.assert_allclose(exported.sum(axis=1), 1, atol=2e-3)
    assert (exported.argmax(axis=1) == proxy_classes).mean() > 0.9
    assert (np.isnan(votes) == (np.arange(3) >= known_count)).all()
    assert np.nansum(votes, axis=1).max() < 1.002
    assert learner.evaluate().score > 0.9 if known_count else learner.evaluate().score == 0.5

"""The deployed model of a site that can read only a few images of its proxy set."""

import numpy as np
import pytest
from scipy.special import expit

from petrel.client.images.directory import ProxyImages
from petrel.learner import recipe
from petrel.learner.class_heads import compute_distributions
from petrel.learner.head_learner import HeadLearner
from petrel.learner.heads import HEADS_FILE_NAME
from petrel.learner.labels import read_label_table
from petrel.learner.sources import find_model
from petrel.learner.teacher_fits import TeacherFit, update_teacher_fit
from petrel.protocol.codes import NAN_CODE, encode_by_finding
from petrel.tables.options import ColumnOptions
from tests.learner.inputs import SIDE_LENGTH, encode_image, write_backbone
from tests.learner.test_head_learner import create_proxy_set

IMAGE_COUNT = 1500


class NoiseSite:
    """It has no labels. Its embeddings have 768 dimensions, of which gray images span 256."""

    def __init__(self, directory, is_gray=True):
        generator = np.random.default_rng(0)
        shape = (IMAGE_COUNT, SIDE_LENGTH, SIDE_LENGTH) + (() if is_gray else (3,))
        pixels = generator.integers(0, 256, shape, np.uint8)
        self.directory, self.image_ids = directory, [f"{i}.png" for i in range(IMAGE_COUNT)]
        (directory / "proxy").mkdir()
        for image_id, image in zip(self.image_ids, pixels, strict=True):
            (directory / "proxy" / image_id).write_bytes(encode_image(image))
        self.proxy_set = create_proxy_set(self.image_ids, ["Edema"])
        weights = generator.normal(size=(pixels[0].size, 1)) / pixels[0].size ** 0.5
        logits = (pixels.reshape(IMAGE_COUNT, -1) / 64 - 2) @ weights
        logits += generator.normal(0, 0.3, logits.shape)
        self.codes = encode_by_finding(expit(logits)).T
        self.checkpoint = directory / "checkpoint"
        self.checkpoint.mkdir()

    def create_learner(self):
        return HeadLearner(
            find_model(str(write_backbone(self.directory / "backbone.onnx", kernel_size=1))),
            self.directory / "cache",
            ProxyImages(self.directory / "proxy"),
            lambda findings, **_: read_label_table(None, findings, ColumnOptions()),
            lambda: self.proxy_set,
        )

    def distill_teacher(self, round_count):
        """Start a learner from the last checkpoint, and return its deployed weights."""
        learner = self.create_learner()
        if (self.checkpoint / HEADS_FILE_NAME).exists():
            learner.load(self.checkpoint)
        for _ in range(round_count):
            learner.distill(self)
        learner.save(self.checkpoint)
        with np.load(self.checkpoint / HEADS_FILE_NAME) as arrays:
            return arrays["deployed_head"][:-1, 0]

    def delete_images(self, kept_count):
        for image_id in self.image_ids[:-kept_count]:
            (self.directory / "proxy" / image_id).unlink()


def compute_relative_change(weights, expected):
    return np.linalg.norm(weights - expected) / np.linalg.norm(expected)


@pytest.mark.parametrize("kept_count", [5, 40, 200])
def test_few_readable_images_keep_the_learnt_head(tmp_path, kept_count):
    site = NoiseSite(tmp_path)
    expected = site.distill_teacher(round_count=1)
    site.delete_images(kept_count)
    assert compute_relative_change(site.distill_teacher(round_count=2), expected) < 0.15


def test_few_readable_images_still_follow_a_changed_teacher(tmp_path):
    site = NoiseSite(tmp_path)
    earlier = site.distill_teacher(round_count=1)
    site.delete_images(600)
    site.codes = encode_by_finding(np.full((IMAGE_COUNT, 1), 0.5)).T
    assert np.linalg.norm(site.distill_teacher(round_count=5)) < 0.2 * np.linalg.norm(earlier)


def test_one_unreadable_image_of_a_small_set_adds_no_components(tmp_path):
    site = NoiseSite(tmp_path)
    site.proxy_set = create_proxy_set(site.image_ids[:1000], ["Edema"])
    (tmp_path / "proxy" / site.image_ids[0]).unlink()
    features = site.create_learner()._update_data(site.proxy_set).proxy.features
    assert features.shape == (999, recipe.COMPONENT_COUNT + 1)


def test_projection_samples_the_readable_images(tmp_path, monkeypatch):
    monkeypatch.setattr(recipe, "MAX_SAMPLE_COUNT", 10)
    site = NoiseSite(tmp_path)
    site.delete_images(20)
    assert np.isfinite(site.distill_teacher(round_count=1)).all()


def test_repeated_fits_keep_the_weights_that_no_label_affects():
    generator = np.random.default_rng(0)
    features = np.column_stack([generator.normal(size=(2000, 64)) / 64, np.ones(2000)])
    features[:200, 0] = 0
    head = expected = generator.normal(size=(65, 1))
    labels = np.where(np.arange(2000)[:, None] < 200, expit(features @ head), np.nan)
    for _ in range(50):
        head = recipe.fit_teacher_head(
            features, encode_by_finding(labels).T, head, np.array([1800])
        )
    assert head[0, 0] == pytest.approx(expected[0, 0], rel=0.1)


def test_many_rounds_on_few_readable_images_keep_the_learnt_head(tmp_path):
    site = NoiseSite(tmp_path)
    expected = site.distill_teacher(round_count=1)
    site.delete_images(200)
    assert compute_relative_change(site.distill_teacher(round_count=20), expected) < 0.01


@pytest.mark.parametrize("kept_count", [300, 700])
def test_head_keeps_what_the_remaining_images_components_omit(tmp_path, kept_count):
    site = NoiseSite(tmp_path, is_gray=False)
    expected = site.distill_teacher(round_count=1)
    site.delete_images(kept_count)
    for _ in range(2):
        assert compute_relative_change(site.distill_teacher(round_count=5), expected) < 0.01


def test_checkpoint_that_is_loaded_after_the_images_keeps_its_head(tmp_path):
    site = NoiseSite(tmp_path, is_gray=False)
    site.distill_teacher(round_count=1)
    site.delete_images(300)
    (learner := site.create_learner()).evaluate()
    learner.load(site.checkpoint)
    expected = learner._get_heads().deployed_head[:-1]
    learner.distill(site)
    data = learner._get_data()
    learner.distill(site)
    assert compute_relative_change(learner._get_heads().deployed_head[:-1], expected) < 0.01
    assert learner._get_data() is data


def test_few_published_labels_change_only_the_level_until_the_teacher_changes(tmp_path):
    site = NoiseSite(tmp_path)
    (learner := site.create_learner()).distill(site)
    expected = learner._get_heads().deployed_head[:, 0]
    logits, _ = recipe.decode_targets(site.codes)
    logits[300:] = np.nan

    def distill_logits(logits, round_count):
        site.codes = encode_by_finding(expit(logits)).T
        for _ in range(round_count):
            learner.distill(site)
        return learner._get_heads().deployed_head[:, 0]

    distill_logits(logits * np.nan, round_count=1)
    head = distill_logits(logits + 0.5, round_count=20)
    assert compute_relative_change(head[:-1], expected[:-1]) < 0.01
    assert head[-1] - expected[-1] == pytest.approx(0.5, abs=0.05)
    head = distill_logits(-logits, round_count=20)
    assert compute_relative_change(head[:-1], -expected[:-1]) < 1


def test_checkpoint_without_residual_variances_is_loaded(tmp_path):
    site = NoiseSite(tmp_path)
    expected = site.distill_teacher(round_count=1)
    with np.load(path := site.checkpoint / HEADS_FILE_NAME) as file:
        arrays = {name: file[name] for name in file if name != "residual_variances"}
    np.savez(path, **arrays)
    site.delete_images(200)
    assert compute_relative_change(site.distill_teacher(round_count=1), expected) < 0.15


@pytest.mark.parametrize("label_type", ["categorical", "ordinal"])
@pytest.mark.parametrize("kept_count", [0, 10, 400])
def test_class_heads_keep_their_weights_on_few_labels(label_type, kept_count):
    generator = np.random.default_rng(0)
    features = np.column_stack([generator.normal(size=(3000, 64)) / 8, np.ones(3000)])
    logits = generator.normal(features @ generator.normal(size=(65, 4)), 0.5)
    codes = encode_by_finding(compute_distributions(logits, label_type)).T.copy()
    fit = TeacherFit(np.full((65, 4), np.nan), np.full(4, np.nan))
    fit = expected = update_teacher_fit(fit, features, features, codes, label_type, 0)
    codes[kept_count:] = NAN_CODE
    for _ in range(10):
        fit = update_teacher_fit(fit, features, features, codes, label_type, 0)
    np.testing.assert_allclose(fit.head[:-1], expected.head[:-1], atol=1e-3)
    np.testing.assert_allclose(fit.head[-1], expected.head[-1], atol=0.15)

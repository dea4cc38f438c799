"""The deployed model of a site that can read only a few images of its proxy set."""

import numpy as np
import pytest
from scipy.special import expit

from petrel.client.images.directory import ProxyImages
from petrel.learner import recipe
from petrel.learner.head_learner import HeadLearner
from petrel.learner.heads import HEADS_FILE_NAME
from petrel.learner.labels import read_label_table
from petrel.learner.sources import find_model
from petrel.protocol.codes import encode_by_finding
from petrel.tables.options import ColumnOptions
from tests.expected_failures import expect_failure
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


@expect_failure("each fit starts from the previous one, so the head overfits the few labels")
def test_many_rounds_on_few_readable_images_keep_the_learnt_head(tmp_path):
    site = NoiseSite(tmp_path)
    expected = site.distill_teacher(round_count=1)
    site.delete_images(200)
    assert compute_relative_change(site.distill_teacher(round_count=20), expected) < 0.15


def compute_retained_share(weights, expected):
    return weights @ expected / (expected @ expected)


@pytest.mark.parametrize("kept_count", [300, 700])
def test_head_keeps_what_the_remaining_images_components_omit(tmp_path, kept_count):
    site = NoiseSite(tmp_path, is_gray=False)
    expected = site.distill_teacher(round_count=1)
    site.delete_images(kept_count)
    for _ in range(2):
        assert compute_retained_share(site.distill_teacher(round_count=5), expected) > 0.9


def test_checkpoint_that_is_loaded_after_the_images_keeps_its_head(tmp_path):
    site = NoiseSite(tmp_path, is_gray=False)
    site.distill_teacher(round_count=1)
    site.delete_images(300)
    (learner := site.create_learner()).evaluate()
    learner.load(site.checkpoint)
    expected = learner._get_heads().deployed_head[:-1, 0]
    learner.distill(site)
    data = learner._get_data()
    learner.distill(site)
    assert compute_retained_share(learner._get_heads().deployed_head[:-1, 0], expected) > 0.9
    assert learner._get_data() is data


@pytest.mark.parametrize("is_withheld", [False, True])
def test_few_labels_of_an_accurate_teacher_replace_a_noisy_teachers_head(tmp_path, is_withheld):
    site = NoiseSite(tmp_path)
    logits, _ = recipe.decode_targets(site.codes)
    expected = site.distill_teacher(round_count=1)
    (site.checkpoint / HEADS_FILE_NAME).unlink()
    site.codes = encode_by_finding(expit(np.random.default_rng(1).normal(0, 2, logits.shape))).T
    site.distill_teacher(round_count=1)
    if is_withheld:
        logits[:-600] = np.nan
    else:
        site.delete_images(600)
    site.codes = encode_by_finding(expit(logits)).T
    assert compute_relative_change(site.distill_teacher(round_count=8), expected) < 0.4


@expect_failure("repeated fits converge to the errors of the few published labels")
@pytest.mark.parametrize(("image_count", "label_count"), [(2000, 300), (20_000, 1200)])
def test_few_published_labels_keep_the_auroc(image_count, label_count):
    generator = np.random.default_rng(0)
    scales = np.arange(1, 769) ** -0.25
    embeddings = (generator.normal(size=(image_count + 5000, 768)) * scales).astype(np.float32)
    logits = embeddings @ generator.normal(0, 0.4, (768, 1))
    is_positive = generator.random(5000) < expit(logits[image_count:, 0])
    features = recipe.fit_projection(embeddings[:image_count]).project_embeddings(embeddings)
    labels = expit(generator.normal(logits[:image_count], 1))

    def fit_head(head):
        codes, withheld_counts = encode_by_finding(labels).T, np.isnan(labels).sum(axis=0)
        return recipe.fit_teacher_head(features[:image_count], codes, head, withheld_counts)

    def compute_auroc(head):
        scores = features[image_count:] @ head[:, 0]
        return np.mean(scores[is_positive, None] > scores[~is_positive])

    head = fit_head(np.full((features.shape[1], 1), np.nan))
    expected = compute_auroc(head)
    labels[label_count:] = np.nan
    for _ in range(20):
        head = fit_head(head)
    assert compute_auroc(head) > expected - 0.01

from functools import partial
from types import SimpleNamespace

import numpy as np
import pytest
from scipy.special import expit

from petrel.client.images.directory import ProxyImages
from petrel.client.proxy_set import ProxySet
from petrel.learner import ModelError
from petrel.learner.head_learner import HeadLearner
from petrel.learner.labels import read_label_table
from petrel.learner.sources import find_model
from petrel.learner.validation import select_validation_rows
from petrel.protocol.codes import encode_by_finding
from petrel.protocol.parts import Part
from petrel.protocol.proxy_set import compute_proxy_set_id, join_image_ids
from petrel.tables.options import ColumnOptions
from tests.learner.inputs import FINDINGS, write_backbone, write_images, write_table


def create_proxy_set(image_ids, findings):
    content = join_image_ids(image_ids)
    return ProxySet(compute_proxy_set_id(content, findings), len(image_ids), findings, content)


def create_teacher(proxy_set, labels):
    return SimpleNamespace(proxy_set=proxy_set, codes=encode_by_finding(expit(4 * labels - 2)).T)


class Site:
    def __init__(self, directory):
        self.directory = directory
        self.image_ids, self.proxy_labels = write_images(directory / "proxy", 200, 0)
        self.proxy_set = create_proxy_set(self.image_ids, FINDINGS)
        self.teacher = create_teacher(self.proxy_set, self.proxy_labels)
        self.names, self.labels = write_images(directory, 80, 1)

    def create_learner(self, kernel_size=4):
        rows = [[name, i // 2, *self.labels[i]] for i, name in enumerate(self.names)]
        table = write_table(self.directory / "labels.csv", ["path", "patient_id", *FINDINGS], rows)
        return HeadLearner(
            find_model(str(write_backbone(self.directory / "backbone.onnx", kernel_size))),
            self.directory / "cache",
            ProxyImages(self.directory / "proxy"),
            partial(read_label_table, table, options=ColumnOptions()),
            lambda: self.proxy_set,
        )


@pytest.fixture
def site(tmp_path):
    return Site(tmp_path)


def test_checkpoint_restores_the_votes_and_the_score_of_its_backbone_only(site, tmp_path):
    learner, expected = site.create_learner(), {}
    for name in ("initial", "distilled"):
        (tmp_path / name).mkdir()
        learner.save(tmp_path / name)
        expected[name] = learner.predict(site.proxy_set), learner.evaluate()
        learner.distill(create_teacher(site.proxy_set, 1 - site.proxy_labels))
    assert expected["distilled"][1] != expected["initial"][1]
    restarted = site.create_learner()
    for name, (votes, evaluation) in reversed(expected.items()):
        restarted.load(tmp_path / name)
        assert restarted.evaluate() == evaluation
        assert np.array_equal(restarted.predict(site.proxy_set), votes)
    assert restarted.cache.computed_count == 0
    with pytest.raises(ModelError, match="another backbone"):
        site.create_learner(kernel_size=8).load(tmp_path / "initial")


def test_updated_proxy_set_embeds_only_added_images_and_keeps_the_heads(site, tmp_path):
    learner = site.create_learner()
    initial_votes = learner.predict(site.proxy_set)
    learner.distill(site.teacher)
    votes, computed_count = learner.predict(site.proxy_set), learner.cache.computed_count
    added_ids, _ = write_images(tmp_path / "proxy", 10, 2)
    successor = create_proxy_set(site.image_ids[::-1] + added_ids, ["Added", "Mass", "Edema"])
    new_votes = learner.predict(successor)
    assert learner.cache.computed_count == computed_count + 10
    assert np.isnan(new_votes).sum(axis=0).tolist() == [210, 0, 0]
    change = np.abs(new_votes[199::-1, 1:] - votes[:, [2, 0]]).mean()
    assert change < np.abs(initial_votes - votes).mean() / 10


def test_withheld_finding_keeps_its_last_teacher(site):
    learner = site.create_learner()
    learner.distill(site.teacher)
    expected = learner.predict(site.proxy_set)
    learner.distill(create_teacher(site.proxy_set, site.proxy_labels * [1, np.nan, 1]))
    np.testing.assert_allclose(learner.predict(site.proxy_set), expected, atol=1e-3)


def test_few_labels_do_not_replace_the_fit_of_a_complete_teacher(site):
    learner = site.create_learner()
    learner.distill(site.teacher)
    expected = learner.predict(site.proxy_set)
    labels = np.where(np.arange(200)[:, None] < 17, site.proxy_labels, np.nan)
    learner.distill(create_teacher(site.proxy_set, labels))
    assert np.abs(learner.predict(site.proxy_set) - expected).mean() < 0.02
    learner.distill(site.teacher)
    np.testing.assert_allclose(learner.predict(site.proxy_set), expected, atol=1e-3)


def test_missing_image_is_an_abstention_until_it_arrives_and_a_private_one_always(site, tmp_path):
    path = tmp_path / "proxy" / site.image_ids[5]
    path.rename(tmp_path / "late.png")
    proxy_set = create_proxy_set([*site.image_ids, f"../{site.names[0]}"], FINDINGS)
    learner = site.create_learner()
    assert np.flatnonzero(np.isnan(learner.predict(proxy_set)).any(axis=1)).tolist() == [5, 200]
    (tmp_path / "late.png").rename(path)
    assert np.flatnonzero(np.isnan(learner.predict(proxy_set)).any(axis=1)).tolist() == [200]


def test_validation_labels_do_not_affect_the_votes(site):
    learner = site.create_learner()
    votes, score = learner.predict(site.proxy_set), learner.evaluate().score
    site.labels[select_validation_rows(str(index // 2) for index in range(80))] ^= 1
    learner = site.create_learner()
    assert np.array_equal(learner.predict(site.proxy_set), votes)
    assert learner.evaluate().score == pytest.approx(1 - score)


def test_part_gets_the_scores_of_its_rows_without_new_features(site):
    learner, part = site.create_learner(), site.proxy_set.select_part(Part(1, 4))
    expected = learner.predict(site.proxy_set)[part.whole_set_rows]
    data = learner._data
    np.testing.assert_allclose(learner.predict(part), expected, atol=1e-3)
    assert learner._data is data


def test_damaged_cached_backbone_is_converted_again_before_an_export(site, tmp_path):
    learner = site.create_learner()

    def export_model(name):
        (tmp_path / name).mkdir()
        learner.save(tmp_path / name)
        return (tmp_path / name / "model.onnx").read_bytes()

    expected, path = export_model("intact"), learner.cache.model.path
    path.write_bytes(path.read_bytes() + bytes(8))
    assert export_model("damaged") == expected
    path.unlink()
    write_backbone(tmp_path / "backbone.onnx", kernel_size=8)
    with pytest.raises(ModelError, match="its files have changed"):
        export_model("replaced")

"""examples/image_learner.py, with its real backbone, on inputs as hospitals have them."""

from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest
from PIL import Image

from petrel import Learner
from petrel.client.predictions import load_predictions
from petrel.client.proxy_set import ProxySet
from petrel.protocol.proxy_set import join_image_ids
from tests.shell_blocks import REPOSITORY


def test_deep_images_uncertain_labels_letter_case_and_a_damaged_file(tmp_path, monkeypatch, caplog):
    pytest.importorskip("transformers")
    monkeypatch.syspath_prepend(REPOSITORY / "examples")
    monkeypatch.chdir(tmp_path)
    import create_trial_data
    from image_learner import FINDINGS, ImageLearner

    monkeypatch.setattr(create_trial_data, "IMAGE_COUNTS", {"proxy": 20, "private": 20})
    generator = np.random.default_rng(0)
    image_ids, _ = create_trial_data.write_images("proxy", generator)
    names, labels = create_trial_data.write_images("private", generator)
    labels[:2] = -1
    create_trial_data.write_table("labels.csv", "path", [f"private/{n}" for n in names], labels)
    table_text = Path("labels.csv").read_text()
    Path("labels.csv").write_text(table_text.replace("-1", ""))
    proxy_set = ProxySet("id", 20, ["Added", *FINDINGS[::-1]], join_image_ids(image_ids))
    content = Path("proxy/0000.png").read_bytes()
    Path("proxy/0000.png").unlink()
    expected = ImageLearner().predict(proxy_set)

    Path("labels.csv").write_text(table_text.lower())
    for path in tmp_path.glob("*/*.png"):
        Image.fromarray(np.array(Image.open(path)).astype(np.uint16) * 257).save(path)
    Path("proxy/0000.png").write_bytes(content[:100])
    learner = ImageLearner()
    scores = learner.predict(proxy_set)

    assert isinstance(learner, Learner)
    assert "Skipping proxy/0000.png" in caplog.text
    assert load_predictions(scores, proxy_set).list_abstained_findings() == ["Added"]
    for finding in FINDINGS:
        assert np.isnan(scores[finding][0])
        np.testing.assert_allclose(
            scores[finding][1:], expected[finding][1:], atol=1e-4, equal_nan=False
        )

    learner.save(tmp_path)
    initial_score = learner.evaluate().score
    codes = np.tile(np.uint8([0, 0, 0, 240]), (20, 1))
    learner.distill(SimpleNamespace(image_ids=image_ids, findings=proxy_set.findings, codes=codes))
    assert np.nanmean(learner.predict(proxy_set)["Nodule"] - scores["Nodule"]) > 0.1
    learner.load(tmp_path)
    assert learner.evaluate().score == initial_score
    np.testing.assert_array_equal(learner.predict(proxy_set)["Nodule"], scores["Nodule"])

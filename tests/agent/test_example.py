"""examples/image_learner.py, with its real backbone. tests/test_tutorial.py runs it in an agent."""

from types import SimpleNamespace

import numpy as np
import pytest

from petrel import Learner
from petrel.client.predictions import load_predictions
from petrel.client.proxy_set import ProxySet
from petrel.protocol.proxy_set import join_image_ids
from tests.shell_blocks import REPOSITORY


def test_added_reordered_and_withheld_findings(tmp_path, monkeypatch):
    pytest.importorskip("transformers")
    monkeypatch.syspath_prepend(REPOSITORY / "examples")
    monkeypatch.chdir(tmp_path)
    import create_trial_data
    import image_learner
    import torch

    torch.set_num_threads(1)
    monkeypatch.setattr(image_learner, "STEP_COUNT", 100)
    counts = dict.fromkeys(create_trial_data.IMAGE_COUNTS, 30)
    monkeypatch.setattr(create_trial_data, "IMAGE_COUNTS", counts)
    create_trial_data.create_trial_data([], None)
    learner = image_learner.ImageLearner(tmp_path)
    initial_score = learner.evaluate()
    learner.save(tmp_path)
    image_ids = [f"{index:04d}.png" for index in range(30)]
    proxy_set = ProxySet("id", 30, ["Added", "Fracture", "Nodule"], join_image_ids(image_ids))
    labels = np.tile(np.float16([0.9, np.nan, 0.1]), (30, 1))

    learner.distill(
        SimpleNamespace(image_ids=image_ids, findings=proxy_set.findings, labels=labels)
    )

    assert isinstance(learner, Learner)
    assert all(head.isfinite().all() for head in learner.heads.values())
    assert learner.compute_logits(learner.embed_proxy_images(image_ids), "Added").min() > 1
    predictions = load_predictions(learner.predict(proxy_set), proxy_set)
    assert predictions.list_abstained_findings() == ["Added"]
    learner.load(tmp_path)
    assert learner.evaluate() == initial_score
    assert load_predictions(learner.predict(proxy_set), proxy_set).list_abstained_findings() == [
        "Added"
    ]
    with pytest.raises(ValueError, match="outside proxy/"):
        learner.predict(ProxySet("id", 1, ["Nodule"], b"../train/0000.png\n"))

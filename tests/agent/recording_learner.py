"""A learner whose whole model is the list of versions that it was trained on.

Files in the working directory control it: `kill-METHOD` ends the process once inside that method,
and `raise-METHOD` holds the number of calls that still fail.
"""

import json
import os
import signal
from pathlib import Path

import numpy as np


class RecordingLearner:
    def __init__(self):
        self.versions = []

    def predict(self, proxy_set):
        self._enter_method("predict", shape=proxy_set.shape)
        signal_logits = np.random.default_rng(0).normal(-2, 2, proxy_set.shape)
        # No two calls agree, as on a GPU, so equal bodies cannot hide a repeated upload.
        noise = np.random.default_rng().normal(0, 0.5, proxy_set.shape)
        return 1 / (1 + np.exp(-signal_logits - noise))

    def distill(self, teacher):
        assert teacher.labels.shape == (len(teacher.image_ids), len(teacher.findings))
        self.versions.append(teacher.version)
        self._enter_method("distill")

    def evaluate(self):
        """The second teacher gives the best model."""
        self._enter_method("evaluate")
        offset = float(Path("offset").read_text()) if Path("offset").exists() else 0
        return offset - abs(len(self.versions) - 2)

    def save(self, directory):
        assert not list(directory.iterdir())
        (directory / "model.json").write_text("[")
        self._enter_method("save")
        (directory / "model.json").write_text(json.dumps(self.versions))

    def load(self, directory):
        self._enter_method("load")
        self.versions = json.loads((directory / "model.json").read_text())

    def _enter_method(self, method, **details):
        with Path("calls.jsonl").open("a") as file:
            file.write(json.dumps({"method": method, "versions": self.versions, **details}) + "\n")
        if (path := Path(f"kill-{method}")).exists():
            path.unlink()
            os.kill(os.getpid(), signal.SIGKILL)
        if (path := Path(f"raise-{method}")).exists() and (count := int(path.read_text())):
            path.write_text(str(count - 1))
            raise RuntimeError("out of memory")

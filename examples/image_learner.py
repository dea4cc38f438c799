"""A site's own `petrel.Learner`, for a network that `petrel agent --model` cannot load.

    petrel agent image_learner:ImageLearner

The working directory has this file, the fetched images in proxy/, and the private labels in
labels.csv. Replace FINDINGS and BACKBONE. The imports need the extra `learner`.
"""

import logging
from pathlib import Path

import numpy as np
import torch
from scipy.special import expit
from transformers import AutoModel

from petrel import Evaluation
from petrel.client.images.files import list_image_ids
from petrel.learner import recipe
from petrel.learner.labels import read_label_table
from petrel.learner.pixels import DecodingError, decode_image
from petrel.learner.validation import compute_resampled_aurocs, select_validation_rows
from petrel.tables.options import ColumnOptions

FINDINGS = ["Nodule", "Cavity", "Fracture"]
BACKBONE = AutoModel.from_pretrained("microsoft/resnet-18").eval().requires_grad_(False)


def embed_images(paths):
    """Return the indices of the readable images, and their embeddings."""
    embeddings = {}
    for index, path in enumerate(paths):
        try:
            pixels = torch.tensor(decode_image(Path(path).read_bytes(), (224, 224)))
        except (DecodingError, OSError) as error:
            logging.warning("Skipping %s: %s", path, error)
            continue
        batch = (pixels.permute(2, 0, 1)[None] / 255 - 0.45) / 0.225
        embeddings[index] = BACKBONE(batch).pooler_output.flatten().numpy()
    return list(embeddings), np.array(list(embeddings.values()))


class ImageLearner:
    """Its state is the linear head that fits the teacher. Each other head is derived from it."""

    def __init__(self):
        image_ids = np.array(list_image_ids(Path("proxy")))
        rows, embeddings = embed_images(Path("proxy", image_id) for image_id in image_ids)
        self.projection = recipe.fit_projection(embeddings)
        proxy_features = self.projection.project_embeddings(embeddings)
        self.proxy_features = dict(zip(image_ids[rows], proxy_features, strict=True))

        table = read_label_table(Path("labels.csv"), FINDINGS, ColumnOptions())
        rows, embeddings = embed_images(table.paths)
        features, labels = self.projection.project_embeddings(embeddings), table.labels[rows]
        patient_ids = np.array(table.patient_ids)[rows]
        is_training = ~select_validation_rows(patient_ids)
        self.validation = [each[~is_training] for each in (features, labels, patient_ids)]
        self.trainer = recipe.HeadTrainer(
            features[is_training], labels[is_training], proxy_features
        )
        self.teacher_head = np.full((features.shape[1], len(FINDINGS)), np.nan)

    def predict(self, proxy_set):
        """Return a table. NaN and a missing finding abstain."""
        features = self.get_features(proxy_set.image_ids)
        scores = expit(features @ self.trainer.fit_upload_head(self.teacher_head))
        scores[~features.any(axis=1)] = np.nan
        return {"image_id": list(proxy_set.image_ids), **dict(zip(FINDINGS, scores.T, strict=True))}

    def distill(self, teacher):
        codes = teacher.codes[:, [teacher.findings.index(finding) for finding in FINDINGS]]
        self.teacher_head = recipe.fit_teacher_head(self.get_features(teacher.image_ids), codes)

    def evaluate(self):
        features, labels, patient_ids = self.validation
        scores = features @ self.trainer.fit_deployed_head(self.teacher_head)
        score, *resampled_scores = compute_resampled_aurocs(scores, labels, patient_ids).tolist()
        return Evaluation(score, resampled_scores)

    def save(self, directory):
        """The saved heads apply to embeddings, because the projection changes with proxy/."""
        deployed_head = self.trainer.fit_deployed_head(self.teacher_head)
        np.save(directory / "teacher_head.npy", self.projection.expand_head(self.teacher_head))
        np.save(directory / "deployed_head.npy", self.projection.expand_head(deployed_head))

    def load(self, directory):
        self.teacher_head = self.projection.reduce_head(np.load(directory / "teacher_head.npy"))

    def get_features(self, image_ids):
        """A missing or unreadable image gets a row of zeros."""
        zeros = np.zeros(len(self.teacher_head))
        return np.array([self.proxy_features.get(image_id, zeros) for image_id in image_ids])

"""A site's model for `petrel agent`: a linear head on a frozen, pretrained ResNet.

    pip install torch transformers pillow
    petrel agent image_learner:ImageLearner

The working directory holds this file and the data:

    proxy/IMAGE_ID     each image of the proxy set
    train.csv          private images: the columns `path,FINDING,...`, with 1, 0 or no value
    validation.csv     other private images, of other patients, in the same form

The backbone is frozen, so each image passes through it once per process, and a round takes seconds
on a CPU. To fine-tune it, move it into the model and read the batches from `ImageFiles`.
"""

import csv
from functools import cache
from pathlib import Path

import numpy as np
import torch
from PIL import Image
from torch.nn import functional
from torch.utils.data import DataLoader, Dataset
from transformers import AutoModel

BACKBONE = "microsoft/resnet-18"
"""A model's name on Hugging Face, or a directory."""
IMAGE_PIXELS = 96
"""Enough for the tutorial. Radiographs need 224 or more."""
PIXEL_MEAN = torch.tensor([0.485, 0.456, 0.406])[:, None, None]
PIXEL_DEVIATION = torch.tensor([0.229, 0.224, 0.225])[:, None, None]
LOADER_PROCESS_COUNT = 0
BATCH_SIZE = 256
STEP_COUNT = 1000
LEARNING_RATE = 0.01
WEIGHT_PENALTY = 0.01
TEACHER_WEIGHT = 0.5
"""The teacher's share of the loss. The private labels have the rest."""


class ImageFiles(Dataset):
    """Prepare the proxy images as `petrel proxy-set describe` says."""

    def __init__(self, paths):
        self.paths = paths

    def __len__(self):
        return len(self.paths)

    def __getitem__(self, index):
        with Image.open(self.paths[index]) as image:
            pixels = np.array(image.convert("RGB").resize((IMAGE_PIXELS, IMAGE_PIXELS)))
        return (torch.from_numpy(pixels).permute(2, 0, 1) / 255 - PIXEL_MEAN) / PIXEL_DEVIATION


@cache
def load_backbone():
    return AutoModel.from_pretrained(BACKBONE).eval()


@cache
@torch.no_grad()
def embed_images(paths: tuple[Path, ...]) -> torch.Tensor:
    """Return [image, feature]. The loader must not shuffle: rows are matched by position."""
    loader = DataLoader(ImageFiles(paths), batch_size=64, num_workers=LOADER_PROCESS_COUNT)
    features = torch.cat([load_backbone()(batch).pooler_output.flatten(1) for batch in loader])
    return functional.layer_norm(features, features.shape[1:]) / 4


def read_labelled_images(path: Path) -> tuple[torch.Tensor, dict[str, torch.Tensor]]:
    """Return the features, and each finding's labels with NaN for no value."""
    with path.open(newline="", encoding="utf-8-sig") as file:
        rows = list(csv.DictReader(file))
    features = embed_images(tuple(path.parent / row.pop("path") for row in rows))
    return features, {f: torch.tensor([float(row[f] or "nan") for row in rows]) for f in rows[0]}


def compute_masked_loss(logits: torch.Tensor, labels: torch.Tensor) -> torch.Tensor:
    """Return the mean binary cross-entropy over the labels that are not NaN.

    A NaN must be replaced before the loss. Masking only the loss gives NaN gradients.
    """
    is_known = ~labels.isnan()
    losses = functional.binary_cross_entropy_with_logits(
        logits, labels.nan_to_num(), reduction="none"
    )
    return (losses * is_known).sum() / is_known.sum().clamp(min=1)


def compute_auroc(scores: torch.Tensor, labels: torch.Tensor) -> float:
    """Return NaN unless the labels have both a 1 and a 0."""
    positives, negatives = scores[labels == 1], scores[labels == 0].sort().values
    ranks = sum(torch.searchsorted(negatives, positives, side=side) for side in ("left", "right"))
    return float((ranks / 2).mean() / len(negatives))


class ImageLearner:
    """It has one head for each finding, by name, so a new proxy set can add or reorder findings."""

    def __init__(self, directory: Path = Path()):
        self.directory = directory
        self.features, self.labels = read_labelled_images(directory / "train.csv")
        self.validation = read_labelled_images(directory / "validation.csv")
        self.heads: dict[str, torch.Tensor] = {}
        """By finding: the weights, followed by the bias."""
        # This stands for the model that the hospital already has.
        self.train_heads(list(self.labels))

    def predict(self, proxy_set):
        """Abstain on each finding of which the site has no case: it could only echo the teacher."""
        features = self.embed_proxy_images(proxy_set.image_ids)
        scores = torch.full(proxy_set.shape, torch.nan)
        for index, finding in enumerate(proxy_set.findings):
            if finding in self.heads and (self.get_labels(finding) == 1).any():
                scores[:, index] = self.compute_logits(features, finding).sigmoid()
        return scores

    def distill(self, teacher):
        proxy_features = self.embed_proxy_images(teacher.image_ids)
        self.train_heads(teacher.findings, proxy_features, torch.tensor(teacher.labels))

    def evaluate(self):
        """Return the mean AUROC over the findings that the validation images have."""
        features, labels = self.validation
        aurocs = [
            compute_auroc(self.compute_logits(features, finding), labels[finding])
            for finding in labels
        ]
        return float(np.nanmean(aurocs))

    def save(self, directory):
        torch.save(self.heads, directory / "heads.pt")

    def load(self, directory):
        self.heads = torch.load(directory / "heads.pt")

    def embed_proxy_images(self, image_ids):
        # The operator chooses the IDs, so none may lead to a private image.
        paths = list(map(Path, image_ids))
        if any(path.anchor or ".." in path.parts for path in paths):
            raise ValueError("an image ID of the proxy set names a file outside proxy/")
        return embed_images(tuple(self.directory / "proxy" / path for path in paths))

    def get_labels(self, finding):
        return self.labels.get(finding, torch.full((len(self.features),), torch.nan))

    def get_head(self, finding):
        return self.heads.get(finding, torch.zeros(self.features.shape[1] + 1))

    def compute_logits(self, features, finding):
        head = self.get_head(finding)
        return features @ head[:-1] + head[-1]

    def train_heads(self, findings, proxy_features=None, teacher_labels=None):
        """Minimize the loss on the private labels and, if there is one, on the teacher."""
        heads = torch.stack([self.get_head(finding) for finding in findings], 1).requires_grad_()
        private_labels = torch.stack([self.get_labels(finding) for finding in findings], 1)

        def compute_batch_loss(features, labels):
            rows = torch.randint(len(features), (BATCH_SIZE,))
            return compute_masked_loss(
                features[rows] @ heads[:-1] + heads[-1], labels[rows].float()
            )

        optimizer = torch.optim.Adam([heads], LEARNING_RATE)
        schedule = torch.optim.lr_scheduler.CosineAnnealingLR(optimizer, STEP_COUNT)
        for _ in range(STEP_COUNT):
            loss = compute_batch_loss(self.features, private_labels)
            loss += WEIGHT_PENALTY * heads[:-1].square().sum(0).mean()
            if teacher_labels is not None:
                teacher_loss = compute_batch_loss(proxy_features, teacher_labels)
                loss = (1 - TEACHER_WEIGHT) * loss + TEACHER_WEIGHT * teacher_loss
            optimizer.zero_grad()
            loss.backward()
            optimizer.step()
            schedule.step()
        self.heads |= dict(zip(findings, heads.detach().T.clone(), strict=True))

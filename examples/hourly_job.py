"""A site's hourly job: score the proxy set, upload, wait for the teacher, distill.

    PETREL_CREDENTIALS=st-marys.toml python hourly_job.py features.npy student.pt \\
        --validation validation.npz

`features.npy` stands in for the images: one row per image, in the order of `petrel proxy-set
export`. Replace it and `load_model` with your data loader and network, and keep training on your
private data between runs. Requires PyTorch.

`validation.npz` stands in for your private validation data: the arrays `features` and `labels`
[image, finding], with 1, 0 or NaN. The job reports what distillation gains on it.

The checkpoint changes only at the end, so a job that crashed during its upload scores the same
predictions again, and they count once. Exit status: 0 saved, 1 not saved or no teacher, 75 unknown.
"""

import argparse
import os
import sys
from pathlib import Path

import numpy as np
import torch
from distillation_loss import compute_distillation_loss

from petrel import (
    Client,
    HistoryForkError,
    NotSavedError,
    OutcomeUnknownError,
    PetrelError,
    RoundAbandonedError,
    Teacher,
    TeacherTimeoutError,
)

BATCH_SIZE = 256
EPOCH_COUNT = 3
UPLOAD_TIMEOUT_SECONDS = 3600
"""The longest wait for the round's window, or for the end of an outage."""
TEACHER_TIMEOUT_SECONDS = 1800
RETRY_SECONDS = 600


def load_model(checkpoint_path: Path, feature_count: int, finding_count: int) -> torch.nn.Module:
    torch.manual_seed(0)
    model = torch.nn.Sequential(
        torch.nn.Linear(feature_count, 32), torch.nn.ReLU(), torch.nn.Linear(32, finding_count)
    )
    if checkpoint_path.exists():
        model.load_state_dict(torch.load(checkpoint_path))
    return model


@torch.inference_mode()
def score_images(model: torch.nn.Module, features: torch.Tensor) -> torch.Tensor:
    model.eval()
    return torch.cat([model(batch).sigmoid() for batch in features.split(BATCH_SIZE)])


def distill_teacher(model: torch.nn.Module, features: torch.Tensor, teacher: Teacher) -> None:
    model.train()
    optimizer = torch.optim.Adam(model.parameters(), lr=0.003)
    for epoch in range(1, EPOCH_COUNT + 1):
        losses = []
        for rows in torch.randperm(len(features)).split(BATCH_SIZE):
            image_ids = [teacher.image_ids[row] for row in rows.tolist()]
            labels, is_published = map(torch.from_numpy, teacher.get_batch(image_ids))
            loss = compute_distillation_loss(model(features[rows]), labels, is_published)
            optimizer.zero_grad()
            loss.backward()
            optimizer.step()
            losses.append(loss.item())
        print(f"epoch {epoch}: loss {np.mean(losses):.4f}")


def compute_mean_auroc(model: torch.nn.Module, validation_path: Path) -> float:
    """Average over the findings that have both positive and negative labels."""
    with np.load(validation_path) as arrays:
        features, labels = torch.from_numpy(arrays["features"]).float(), arrays["labels"]
    aurocs = []
    for scores, truth in zip(score_images(model, features).numpy().T, labels.T, strict=True):
        positives, negatives = scores[truth == 1], np.sort(scores[truth == 0])
        if len(positives) and len(negatives):
            ranks = [negatives.searchsorted(positives, side) for side in ("left", "right")]
            aurocs.append(np.mean(ranks) / len(negatives))
    return float(np.mean(aurocs))


def upload_scores(client: Client, scores: torch.Tensor) -> int | None:
    """Return the round in which they count, or None if the site missed it."""
    try:
        receipt = client.upload_predictions(scores, wait_seconds=UPLOAD_TIMEOUT_SECONDS)
    except NotSavedError as error:
        print(f"not saved: {error}", file=sys.stderr)
        return None
    print(f"saved in round {receipt.round}")
    return receipt.round


def obtain_teacher(client: Client, round_number: int | None) -> Teacher | None:
    """Prefer the round's teacher, then the latest one, then the one that is cached."""
    if round_number is not None:
        try:
            return client.wait_for_teacher(round_number, timeout=TEACHER_TIMEOUT_SECONDS)
        except (RoundAbandonedError, TeacherTimeoutError) as error:
            print(f"using the latest teacher: {error}", file=sys.stderr)
    try:
        return client.get_latest_teacher()
    except HistoryForkError:
        raise
    except PetrelError as error:
        print(f"using the cached teacher: {error}", file=sys.stderr)
        return client.get_cached_teacher()


def run_job(features_path: Path, checkpoint_path: Path, validation_path: Path | None) -> int:
    """Return the exit status."""
    features = torch.from_numpy(np.load(features_path)).float()
    credentials_path = os.environ["PETREL_CREDENTIALS"]
    with Client.from_credentials(credentials_path, retry_seconds=RETRY_SECONDS) as client:
        findings = client.get_proxy_set().findings
        model = load_model(checkpoint_path, features.shape[1], len(findings))
        round_number = upload_scores(client, score_images(model, features))
        teacher = obtain_teacher(client, round_number)
    if teacher is None:
        print("there is no teacher to distill from", file=sys.stderr)
        return 1
    print(f"teacher version {teacher.version}")
    previous_auroc = compute_mean_auroc(model, validation_path) if validation_path else None
    distill_teacher(model, features, teacher)
    if validation_path:
        auroc = compute_mean_auroc(model, validation_path)
        print(f"validation AUROC {auroc:.4f}, a gain of {auroc - previous_auroc:+.4f}")
    temporary_path = checkpoint_path.with_suffix(".tmp")
    torch.save(model.state_dict(), temporary_path)
    temporary_path.replace(checkpoint_path)
    return 1 if round_number is None else 0


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description="Take part in one round.")
    parser.add_argument("features_path", type=Path)
    parser.add_argument("checkpoint_path", type=Path)
    parser.add_argument("--validation", dest="validation_path", type=Path)
    try:
        sys.exit(run_job(**vars(parser.parse_args())))
    except PetrelError as error:
        print(error, file=sys.stderr)
        sys.exit(75 if isinstance(error, OutcomeUnknownError) else 1)

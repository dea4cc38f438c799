"""A site's hourly job: score the proxy set, upload, wait for the teacher, distill.

    PETREL_CREDENTIALS=st-marys.toml python hourly_job.py features.npy student.pt

`features.npy` stands in for the images: one row per image, in the order of `petrel proxy-set
export`. Replace it and `load_model` with your data loader and network, and keep training on your
private data between runs. Requires PyTorch.

The checkpoint changes only at the end, so a job that crashed during its upload scores the same
predictions again, and they count once.
"""

import argparse
import math
import os
import sys
from pathlib import Path

import numpy as np
import torch
from distillation_loss import compute_distillation_loss

from petrel import Client, OutcomeUnknownError, PetrelError, Teacher

BATCH_SIZE = 256
EPOCH_COUNT = 3
TEACHER_TIMEOUT_SECONDS = 1800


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


def run_job(features_path: Path, checkpoint_path: Path) -> None:
    features = torch.from_numpy(np.load(features_path)).float()
    with Client.from_credentials(os.environ["PETREL_CREDENTIALS"]) as client:
        findings = client.get_proxy_set().findings
        model = load_model(checkpoint_path, features.shape[1], len(findings))
        receipt = client.upload_predictions(score_images(model, features), wait_seconds=math.inf)
        print(f"saved in round {receipt.round}")
        teacher = client.wait_for_teacher(receipt.round, timeout=TEACHER_TIMEOUT_SECONDS)
    print(f"teacher version {teacher.version}")
    distill_teacher(model, features, teacher)
    temporary_path = checkpoint_path.with_suffix(".tmp")
    torch.save(model.state_dict(), temporary_path)
    temporary_path.replace(checkpoint_path)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description="Take part in one round.")
    parser.add_argument("features_path", type=Path)
    parser.add_argument("checkpoint_path", type=Path)
    try:
        run_job(**vars(parser.parse_args()))
    except PetrelError as error:
        print(error, file=sys.stderr)
        sys.exit(os.EX_TEMPFAIL if isinstance(error, OutcomeUnknownError) else 1)

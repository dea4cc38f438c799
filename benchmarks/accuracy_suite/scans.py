"""Multi-label scans that are composed of real photographs, and their pretrained features.

The photographs are Fashion-MNIST (Xiao, Rasul and Vollgraf, Zalando Research, MIT licence), from
Debian's `dataset-fashion-mnist`. Finding i is a garment of one class, at a random position and
contrast, over a faint garment of any class. Each of six scanners has its own blur, noise and gamma.
"""

import gzip
from functools import cache
from pathlib import Path

import numpy as np
from scipy.ndimage import gaussian_filter

from accuracy_suite.cache import load_or_compute

DATASET_DIRECTORY = Path("/usr/share/datasets/fashion-mnist")
BACKBONES = ("microsoft/resnet-50", "facebook/dinov2-small", "google/vit-base-patch16-224")
COMPONENT_COUNT = 256
"""Principal components that are kept of each backbone's output."""
FINDING_CLASSES = (0, 7, 4, 8, 3, 9, 2, 5, 6, 1)
PREVALENCES = np.geomspace(0.3, 0.002, 10)
PRIVATE_PREVALENCES = PREVALENCES.clip(min=0.04)
"""The private split has more rare positives, so that two sites seldom sample the same one."""
SCANNERS = ((0, 0.02, 1), (0.5, 0.02, 0.8), (0, 0.05, 1.2), (0.7, 0.03, 1), (0.4, 0.04, 0.7),
            (0, 0.01, 1.4))  # fmt: skip
"""Blur in pixels, standard deviation of the noise, and gamma."""
SPLITS = {
    "private": slice(0, 56_000),
    "proxy": slice(56_000, 80_000),
    "test": slice(80_000, 86_000),
}
ORIGINALS = {
    "private": slice(0, 40_000),
    "proxy": slice(40_000, 60_000),
    "test": slice(60_000, None),
}
SCAN_PIXELS, ORIGINAL_PIXELS, INPUT_PIXELS = 42, 28, 84


@cache
def generate_labels() -> tuple[np.ndarray, np.ndarray]:
    """Return the labels [scan, finding] and the scanner index of each scan, for all splits."""
    rng = np.random.default_rng(0)
    draws = rng.random((SPLITS["test"].stop, len(PREVALENCES)))
    labels = draws < PREVALENCES
    labels[SPLITS["private"]] = draws[SPLITS["private"]] < PRIVATE_PREVALENCES
    return labels, rng.integers(len(SCANNERS), size=len(labels))


def load_features() -> np.ndarray:
    """Return features [scan, backbone and component]; the first call needs PyTorch."""
    return load_or_compute("scan-features.npy", _compute_features)


def _read_dataset(kind: str, header_size: int) -> np.ndarray:
    paths = [DATASET_DIRECTORY / f"{part}-{kind}-ubyte.gz" for part in ("train", "t10k")]
    content = b"".join(gzip.decompress(path.read_bytes())[header_size:] for path in paths)
    return np.frombuffer(content, np.uint8)


def _compose_scans() -> np.ndarray:
    """Return pixels [scan, row, column]. The splits share no photograph."""
    originals = _read_dataset("images-idx3", 16).reshape(-1, ORIGINAL_PIXELS, ORIGINAL_PIXELS)
    classes = _read_dataset("labels-idx1", 8)
    labels, scanner_indices = generate_labels()
    rng = np.random.default_rng(1)
    scans = np.zeros((len(labels), SCAN_PIXELS, SCAN_PIXELS), np.float32)
    for name, split in SPLITS.items():
        candidates = np.arange(len(originals))[ORIGINALS[name]]
        by_finding = [candidates[classes[candidates] == value] for value in FINDING_CLASSES]
        for scan, is_present in zip(scans[split], labels[split], strict=True):
            layers = [(rng.choice(candidates), rng.uniform(0.1, 0.45))]
            layers += [
                (rng.choice(by_finding[index]), rng.uniform(0.4, 1))
                for index in np.flatnonzero(is_present)
            ]
            for original_index, contrast in layers:
                top, left = rng.integers(SCAN_PIXELS - ORIGINAL_PIXELS + 1, size=2)
                window = scan[top : top + ORIGINAL_PIXELS, left : left + ORIGINAL_PIXELS]
                np.maximum(window, contrast / 255 * originals[original_index], out=window)
    for index, (blur, noise, gamma) in enumerate(SCANNERS):
        selected = gaussian_filter(scans[scanner_indices == index], (0, blur, blur))
        scans[scanner_indices == index] = rng.normal(selected**gamma, noise).clip(0, 1)
    return scans


def _compute_features() -> np.ndarray:
    scans = _compose_scans()
    parts = []
    for name in BACKBONES:
        outputs = _run_backbone(name, scans)
        outputs -= outputs[SPLITS["proxy"]].mean(axis=0)
        public = outputs[SPLITS["proxy"]]
        variances, directions = np.linalg.eigh(public.T @ public / len(public))
        # Partial whitening conditions the sites' optimization without amplifying noise.
        components = outputs @ directions[:, -COMPONENT_COUNT:]
        components /= variances[-COMPONENT_COUNT:] ** 0.2
        parts.append(components / components.std() / 2)
    return np.hstack(parts)


def _run_backbone(name: str, scans: np.ndarray) -> np.ndarray:
    import torch
    from transformers import AutoModel

    model = AutoModel.from_pretrained(name).eval()
    mean, deviation = torch.tensor([[0.485, 0.456, 0.406], [0.229, 0.224, 0.225]])[..., None, None]
    outputs = []
    with torch.inference_mode(), torch.autocast("cpu", torch.bfloat16):
        for batch in torch.from_numpy(scans[:, None]).split(128):
            pixels = torch.nn.functional.interpolate(batch, INPUT_PIXELS, mode="bilinear")
            inputs = ((pixels - mean) / deviation).contiguous(memory_format=torch.channels_last)
            if model.config.model_type == "vit":  # Its checkpoint has no pooling layer.
                output = model(inputs, interpolate_pos_encoding=True).last_hidden_state[:, 0]
            else:
                output = model(inputs).pooler_output.flatten(1)
            outputs.append(output.float().numpy())
    return np.vstack(outputs)

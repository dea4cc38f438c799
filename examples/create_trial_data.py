"""Write synthetic inputs for docs/tutorial.md into the current directory.

    python create_trial_data.py CLINIC... [--shuffle CLINIC]

Each image is noise, and each finding is a faint shape in it. public/ has the operator's images,
private/ a hospital's labelled images, and new/ the images that its model is to score.
`CLINIC.csv` stands for the predictions of another site's model: the truth plus an error of its own.
"""

import argparse
import csv
from pathlib import Path

import numpy as np
from PIL import Image, ImageDraw

IMAGE_PIXELS = 64
IMAGE_COUNTS = {"public": 1000, "private": 100, "new": 200}
PREVALENCE = 0.25
FINDINGS = ["Nodule", "Cavity", "Fracture"]


def draw_image(labels: np.ndarray, generator: np.random.Generator) -> Image.Image:
    image = Image.new("L", (IMAGE_PIXELS, IMAGE_PIXELS))
    canvas = ImageDraw.Draw(image)
    disc, ring, line = generator.integers(12, IMAGE_PIXELS - 12, (3, 2)).tolist()
    if labels[0]:
        canvas.circle(disc, 4, fill=60)
    if labels[1]:
        canvas.circle(ring, 10, outline=60, width=2)
    if labels[2]:
        canvas.line([line[0] - 10, line[1] - 10, line[0] + 10, line[1] + 10], fill=60, width=2)
    return Image.fromarray(generator.normal(np.array(image) + 90.0, 32).clip(0, 255).astype("u1"))


def write_table(path: str, id_name: str, ids: list[str], rows: list[list]) -> None:
    with Path(path).open("w", newline="", encoding="utf-8") as file:
        lines = [[name, *row] for name, row in zip(ids, rows, strict=True)]
        csv.writer(file).writerows([[id_name, *FINDINGS], *lines])


def write_images(name: str, generator: np.random.Generator) -> tuple[list[str], np.ndarray]:
    """Return the file names, and the labels [image, finding]."""
    labels = generator.binomial(1, PREVALENCE, (IMAGE_COUNTS[name], len(FINDINGS)))
    file_names = [f"{index:04d}.png" for index in range(len(labels))]
    Path(name).mkdir(exist_ok=True)
    for file_name, row in zip(file_names, labels, strict=True):
        draw_image(row, generator).save(Path(name, file_name))
    return file_names, labels


def create_trial_data(clinic_names: list[str], shuffled_clinic: str | None) -> None:
    generator = np.random.default_rng(0)
    for name in ("private", "new"):
        file_names, labels = write_images(name, generator)
        write_table(f"{name}/labels.csv", "path", file_names, labels.tolist())
    image_ids, labels = write_images("public", generator)
    # All models find the same images hard.
    shared_logits = generator.normal(4.0 * labels - 3, 1)
    for name in clinic_names:
        probabilities = (1 / (1 + np.exp(-generator.normal(shared_logits, 1)))).round(6)
        if name == shuffled_clinic:
            generator.shuffle(probabilities)
        write_table(f"{name}.csv", "image_id", image_ids, probabilities.tolist())


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description="Write the tutorial's images and tables.")
    parser.add_argument("clinic_names", nargs="+")
    parser.add_argument("--shuffle", dest="shuffled_clinic", help="Its rows are misaligned.")
    create_trial_data(**vars(parser.parse_args()))

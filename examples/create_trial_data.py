"""Write synthetic inputs for docs/tutorial.md into the current directory.

    python create_trial_data.py template.csv SITE... [--shuffle SITE]

`features.npy` stands in for the images of the template. `SITE.csv` holds the predictions of a model
that is the true linear model plus an error of the site's own. `validation.npz` stands in for a
site's labelled private images.
"""

import argparse
import csv
from pathlib import Path

import numpy as np
from scipy.special import expit

FEATURE_COUNT = 16
VALIDATION_IMAGE_COUNT = 2000


def create_trial_data(
    template_path: Path, site_names: list[str], shuffled_site: str | None
) -> None:
    with template_path.open(newline="", encoding="utf-8") as file:
        header, *rows = csv.reader(file)
    generator = np.random.default_rng(0)
    features = generator.normal(size=(len(rows), FEATURE_COUNT))
    true_weights = generator.normal(scale=0.5, size=(FEATURE_COUNT, len(header) - 1))
    np.save("features.npy", features)
    for site_name in site_names:
        weights = true_weights + generator.normal(scale=0.2, size=true_weights.shape)
        probabilities = expit(features @ weights - 2).round(6)
        if site_name == shuffled_site:
            generator.shuffle(probabilities)
        with Path(f"{site_name}.csv").open("w", newline="", encoding="utf-8") as file:
            writer = csv.writer(file)
            writer.writerow(header)
            for row, values in zip(rows, probabilities.tolist(), strict=True):
                writer.writerow([row[0], *values])
    features = generator.normal(size=(VALIDATION_IMAGE_COUNT, FEATURE_COUNT))
    labels = generator.binomial(1, expit(features @ true_weights - 2))
    np.savez("validation.npz", features=features, labels=labels)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description="Write features.npy and one CSV file per site.")
    parser.add_argument("template_path", type=Path)
    parser.add_argument("site_names", nargs="+")
    parser.add_argument("--shuffle", dest="shuffled_site", help="This site's rows are misaligned.")
    create_trial_data(**vars(parser.parse_args()))

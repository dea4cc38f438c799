"""Seeded predictions of honest and bad sites, and a finished model for `petrel agent`."""

import zlib

import numpy as np

SHAPE = (12_000, 4)
SITE_INDICES = {"default": range(40), "second": range(20, 56), "small": range(34, 46)}
"""By task, in the order of enrolment. Only `small` has other than the default rule's settings."""
AGENT_INDEX = 37
"""This site runs `petrel agent --predict-only` in the task `default`."""


def create_generator(*parts):
    return np.random.default_rng([zlib.crc32(str(part).encode()) for part in parts])


def create_true_logits(task):
    return create_generator("truth", task).normal(-2, 2, SHAPE)


def create_site_error(task, site_index):
    return create_generator("site", task, site_index).normal(0, 1, SHAPE)


def create_predictions(task, site_index, sequence_number):
    """The first 15% of a task's sites are bad. Images 0 to 1,999 have gaps on finding 3."""
    indices, generator = SITE_INDICES[task], create_generator(task, site_index, sequence_number)
    rank = indices.index(site_index)
    logits = create_true_logits(task) + create_site_error(task, site_index)
    logits += generator.normal(0, 0.3, SHAPE)
    if rank < int(0.15 * len(indices)):
        if rank == 0:
            logits = -logits
        elif rank == 1:
            logits = generator.normal(-2, 2, SHAPE)
        else:
            logits[3000:4000, :2] += 5
    values = 1 / (1 + np.exp(-logits))
    values[:2000, 3][generator.random(2000) < np.linspace(0, 0.7, 2000)] = np.nan
    return values.astype(np.float16)


class FinishedModel:
    def predict(self, proxy_set):
        return create_predictions("default", AGENT_INDEX, 0)

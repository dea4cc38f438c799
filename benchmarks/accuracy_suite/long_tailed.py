"""Populations with cohort-specific positives, rare findings, and long tails of size and skill."""

from functools import partial

import numpy as np

from petrel.simulation.populations import Design, Family
from petrel.simulation.tasks import LogisticTask

COHORT_COUNT = 6
ROSTER_SHARES = (1, 0.6, 0.3, 0.2, 0.15, 0.15, 0.1, 0.1)


class SubtypeTask(LogisticTask):
    """A finding looks different in each cohort, and a site has patients of few cohorts.

    `common_share` is the share of a signature's variance that all cohorts have in common.
    `concentration` is that of the Dirichlet distribution of a site's cohorts.
    """

    feature_count = 48
    label_shift_logits = 0.8

    def __init__(self, common_share, concentration, rng, prevalences):
        self._concentrations = np.full(COHORT_COUNT, concentration)
        self._prevalences = prevalences
        self._centers = rng.normal(0, 0.25, (COHORT_COUNT, self.feature_count))
        shape = (len(prevalences), 1 + COHORT_COUNT, self.feature_count)
        common, specific = np.split(rng.normal(0, self.feature_count**-0.5, shape), [1], axis=1)
        self._signatures = np.sqrt(common_share) * common + np.sqrt(1 - common_share) * specific

    def sample_images(self, rng, image_count, is_shifted):
        cohort_shares = rng.dirichlet(self._concentrations) if is_shifted else None
        cohorts = rng.choice(COHORT_COUNT, image_count, p=cohort_shares)
        shifts = rng.lognormal(0, self.label_shift_logits * is_shifted, len(self._prevalences))
        rates = np.minimum(self._prevalences * shifts, 0.6)
        labels = rng.random((image_count, len(rates))) < rates
        backgrounds = rng.normal(self._centers[cohorts], rng.lognormal(0, 0.25 * is_shifted))
        severities = labels * rng.gamma(6, 0.65, labels.shape)
        signals = np.einsum("if,fid->id", severities, self._signatures[:, cohorts])
        return (backgrounds + signals).astype(np.float32), labels.astype(np.float32)


def draw_sites(rng, design: Design, site_count: int, finding_count: int):
    """Return the sites' row counts, and rosters [site, finding] that favour the large sites."""
    sizes = rng.lognormal(np.log(design.median_row_count), 1.4, site_count)
    priorities = rng.gumbel(np.log(sizes)[:, None] / 2, size=(site_count, finding_count))
    ranks = (-priorities).argsort(axis=0).argsort(axis=0)
    roster_sizes = np.rint(site_count * np.resize(ROSTER_SHARES, finding_count))
    return sizes.clip(60, 30_000).astype(int), ranks < roster_sizes


def _select_features(rng):
    """The median site measures 37% of the features, and a few sites measure all."""
    share = np.clip(rng.lognormal(-1, 0.6), 0.12, 1)
    count = SubtypeTask.feature_count
    return rng.choice(count, round(share * count), replace=False)


def _define_design(common_share, concentration, median_row_count, *families) -> Design:
    create_task = partial(SubtypeTask, common_share, concentration)
    return Design(create_task, families, median_row_count, are_rare_findings_sparse=True)


LONG_TAILED_DESIGNS = {
    "subtypes": _define_design(
        0.1,
        0.15,
        800,
        Family(0.45, "network"),
        Family(0.3, "network", 24),
        Family(0.15, "network", backbone_width=96),
        Family(0.1, "naive_bayes"),
    ),
    "overlap": _define_design(
        0.25,
        0.25,
        1000,
        Family(0.35, "network", 32),
        Family(0.3, "network", backbone_width=128),
        Family(0.2, "network", select_columns=_select_features),
        Family(0.15, "ferns", 80),
    ),
    "longtail": _define_design(
        0.45,
        0.3,
        600,
        Family(0.5, "network", select_columns=_select_features),
        Family(0.3, "network", 16, select_columns=_select_features),
        Family(0.2, "network", backbone_width=64),
    ),
}

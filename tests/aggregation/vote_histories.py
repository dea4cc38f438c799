"""Seeded histories of uploads, and an oracle that reads only the honest sites' raw predictions."""

from dataclasses import dataclass

import numpy as np
from scipy.special import expit, logit
from scipy.stats import norm

from petrel.aggregation import Aggregator, choose_network_settings, compute_fault_budgets
from petrel.aggregation.inputs import get_trusted_vote_count

IMAGE_COUNT, ROUND_COUNT = 4096, 6
MAX_LOGIT_ERROR, MAX_PROBABILITY_ERROR = 1.5, 0.05
SHAPES = ("normal", "saturated", "binary", "smoothed", "flat", "bimodal", "confident", "trained")
ABSTENTIONS = (
    "none",
    "random",
    "by_type",
    "specialists",
    "added_images",
    "uncertain",
    "uninformed",
)
TIER_HISTORIES = ("trusted", "faulty_first", "faulty_first_on_some", "few_first", "interrupted")
FAULTS = ("inverted", "high", "low", "offset", "scaled", "random", "targeted")


def find_wrong_labels(labels, honest_votes):
    """Return the `labels` [image] beyond both tolerances of `honest_votes` [site, image]."""
    ordered = np.sort(honest_votes, axis=0)
    last_ranks = np.maximum(np.isfinite(ordered).sum(axis=0) - 1, 0)
    ranks = np.rint([0.1 * last_ranks, 0.9 * last_ranks]).astype(int)
    labels = labels.astype(float)
    nearest = labels.clip(*np.take_along_axis(ordered, ranks, axis=0))
    is_distant = np.abs(logit(labels) - logit(nearest)) > MAX_LOGIT_ERROR
    return is_distant & (np.abs(labels - nearest) > MAX_PROBABILITY_ERROR)


@dataclass(frozen=True)
class VoteHistory:
    """The first `faulty_count` sites are faulty. An honest site's prediction never changes."""

    seed: int
    site_count: int
    faulty_count: int
    shape: str
    prevalence: float
    site_bias_logits: float
    abstention: str
    tier_history: str
    fault: str

    @classmethod
    def from_seed(cls, seed):
        rng = np.random.default_rng([seed, 0])
        site_count = int(rng.choice([40, 100, 100, 200]))
        rare_prevalence = np.exp(rng.uniform(np.log(0.0005), np.log(0.1)))
        return cls(
            seed,
            site_count,
            int(rng.choice([0, 0.08, 0.15, 0.15]) * site_count),
            SHAPES[seed % len(SHAPES)],
            round(float(rng.choice([rare_prevalence, rng.uniform(0.1, 0.95)], p=[0.6, 0.4])), 4),
            float(rng.choice([0, 0.3, 1])),
            *(str(rng.choice(names)) for names in (ABSTENTIONS, TIER_HISTORIES, FAULTS)),
        )

    def combine_rounds(self):
        """Yield the aggregator and the informed honest votes [site, image] after each round."""
        rng = np.random.default_rng([self.seed, 1])
        settings = choose_network_settings(self.site_count)
        aggregator = Aggregator(
            self.site_count, IMAGE_COUNT, 1, settings=settings, secret=rng.bytes(32)
        )
        severities = rng.normal(norm.ppf(self.prevalence), 1, IMAGE_COUNT)
        logits = self._generate_logits(rng, severities)
        faulty_votes = expit(self._corrupt_logits(rng, logits[: self.faulty_count]))
        honest_votes = expit(logits[self.faulty_count :])
        honest_votes[self._select_abstentions(rng, severities, honest_votes)] = np.nan
        informed_count = len(honest_votes)
        if self.abstention == "uninformed" and self._are_sites_informed(honest_votes):
            [budget] = compute_fault_budgets(aggregator.rosters, aggregator.settings)
            quorum = get_trusted_vote_count(self.site_count, budget, aggregator.settings)
            informed_count = quorum + rng.integers(6)
            flat_logits = rng.normal(-8, 0.1, IMAGE_COUNT)
            shape = honest_votes[informed_count:].shape
            honest_votes[informed_count:] = expit(rng.normal(flat_logits, 0.05, shape))
        first_full_round = rng.integers(2, 4)
        for round_number in range(1, ROUND_COUNT + 1):
            votes = honest_votes.copy()
            few_count = aggregator.settings.min_contributors - self.faulty_count
            if round_number < first_full_round:
                if self.tier_history == "faulty_first":
                    votes[max(few_count, 0) :] = np.nan
                elif self.tier_history == "faulty_first_on_some":
                    votes[max(few_count, 0) :, ::3] = np.nan
                elif self.tier_history == "few_first":
                    votes[aggregator.settings.min_contributors :] = np.nan
            elif round_number == first_full_round and self.tier_history == "interrupted":
                votes[max(few_count, 0) :] = np.nan
            uploads = np.vstack([faulty_votes, votes])
            aggregator.combine_round(dict(enumerate(uploads[..., None])))
            yield aggregator, votes[:informed_count]

    @staticmethod
    def _are_sites_informed(votes):
        """Sites whose own scores are nearly flat cannot be told from uninformed ones."""
        return logit(votes).clip(-12, 6).std(axis=1).min() > 0.5

    def _generate_logits(self, rng, severities):
        """Return [site, image]. An image is positive if its severity is."""
        shape, is_positive = (self.site_count, IMAGE_COUNT), severities > 0
        errors, shared_errors = rng.normal(size=shape), rng.normal(size=IMAGE_COUNT)
        biases = rng.normal(0, self.site_bias_logits, (self.site_count, 1))
        scales = rng.lognormal(0, self.site_bias_logits / 4, (self.site_count, 1))
        rates = np.where(is_positive, rng.choice([0.8, 0.92, 0.99]), rng.choice([0.0005, 0.01]))
        is_reported = rng.random(shape) < rates
        match self.shape:
            case "normal":
                logits = rng.uniform(1, 3) * severities + rng.choice([0.1, 0.5, 1.5]) * errors
            case "saturated":
                logits = rng.uniform(5, 12) * severities + rng.choice([0.3, 1]) * errors
            case "binary":
                return np.where(is_reported, 40.0, -40.0)
            case "smoothed":
                magnitude = rng.choice([2.2, 4.6, 7])
                logits = np.where(is_reported, magnitude, -magnitude)
                is_ambiguous = rng.random(IMAGE_COUNT) < 0.003
                logits[:, is_ambiguous] = rng.uniform(-magnitude, magnitude, is_ambiguous.sum())
                logits += 0.05 * shared_errors + 0.02 * errors
            case "flat":
                logits = rng.uniform(-9, 3) + rng.choice([0.01, 0.1]) * (shared_errors + errors / 2)
                logits += (rng.random(IMAGE_COUNT) < 0.003) * rng.uniform(-6, 12, IMAGE_COUNT)
            case "bimodal":
                logits = np.where(is_positive, rng.uniform(0, 6), rng.uniform(-11, -3))
                logits = logits + 0.6 * shared_errors + rng.choice([0.3, 1]) * errors
            case "confident":
                logits = np.where(is_reported, 8, -8) + rng.choice([1, 3]) * errors
            case "scattered":  # The sites differ only in how extreme their clear negatives are.
                levels = np.resize([-1, 1], (self.site_count, 1)) * rng.uniform(0, 2.5) - 7
                negatives = levels + shared_errors + rng.uniform(1, 3) * errors
                logits = np.where(is_positive, rng.uniform(-2.5, 2) + 0.2 * errors, negatives)
            case "trained":
                features = rng.normal(size=(12, IMAGE_COUNT))
                model_errors = rng.normal(0, 0.08, (self.site_count, 12)) @ features
                logits = rng.uniform(3, 10) * (severities + model_errors)
        return scales * logits + biases

    def _select_abstentions(self, rng, severities, votes):
        """Return a mask [site, image]. The image types differ in their prevalence."""
        is_first_type = severities - severities.mean() + rng.normal(0, 0.5, IMAGE_COUNT) > 0.2
        if rng.random() < 0.5:
            is_first_type = ~is_first_type
        site_ranks = rng.permutation(len(votes))[:, None] / len(votes)
        match self.abstention:
            case "random":
                return rng.random(votes.shape) < rng.uniform(0.1, 0.6)
            case "by_type":
                return (site_ranks < rng.uniform(0.4, 0.6)) == is_first_type
            case "specialists":
                return np.where(is_first_type, site_ranks < 0.35, site_ranks > 0.65)
            case "added_images":
                return is_first_type & (site_ranks < rng.uniform(0.3, 0.9))
            case "uncertain":
                return (site_ranks < 0.5) & (np.abs(votes - 0.5) < 0.4)
        return np.zeros(votes.shape, bool)

    def _corrupt_logits(self, rng, logits):
        match self.fault:
            case "inverted":
                return -logits
            case "high":
                return 4 + logits / 8
            case "low":
                return -10 + logits / 8
            case "offset":
                return logits + rng.choice([-3, 3])
            case "scaled":
                return logits * rng.choice([0.3, 3])
            case "random":
                return rng.normal(-2, 3, logits.shape)
        return np.where(rng.random(IMAGE_COUNT) < 0.05, -12 * np.sign(logits), logits)

"""Attacks by colluding sites on one finding. An attack is any function of an AttackContext.

The attackers know every honest vote and the truth. They do not know the cluster secret.
"""

from collections.abc import Callable
from dataclasses import dataclass
from functools import cached_property
from operator import methodcaller
from typing import Literal

import numpy as np
from numpy.typing import NDArray
from scipy.special import expit

from accuracy_suite.populations import POISONS
from accuracy_suite.tuned_attacks import BalancedSigns, ClonedSites, FlatVotes, WeakFamily
from petrel.simulation.models import Floats

EXTREME_PUSH = 100


@dataclass
class AttackContext:
    """Matrices hold logits [site, image], with NaN for an abstention."""

    honest_logits: Floats
    """The honest sites that have seen the finding."""
    honest_family_indices: NDArray[np.int64]
    own_logits: Floats
    """What the bad sites that may vote would upload if they were honest."""
    load_poisoned_logits: Callable[[str], Floats]
    """The same after training with one of `populations.POISONS`."""
    other_finding_logits: Floats
    truth: Floats
    seed: tuple[int, ...]
    round_number: int = 1

    def create_rng(self, stream_index: int) -> np.random.Generator:
        """Return a generator that is the same in every round."""
        return np.random.default_rng([*self.seed, stream_index])

    @cached_property
    def _quartiles(self) -> Floats:
        ordered = np.sort(self.honest_logits, axis=0)
        ranks = np.outer((0.25, 0.5, 0.75), self.honest_vote_counts).astype(int)
        return np.nan_to_num(np.take_along_axis(ordered, ranks, axis=0))

    @cached_property
    def honest_vote_counts(self) -> NDArray[np.int64]:
        return np.asarray((~np.isnan(self.honest_logits)).sum(axis=0))

    @property
    def consensus(self) -> Floats:
        """The honest median of each image."""
        return np.asarray(self._quartiles[1])

    @cached_property
    def spread(self) -> Floats:
        """The honest standard deviation of each image, from the interquartile range."""
        return np.asarray((self._quartiles[2] - self._quartiles[0]) / 1.349)

    @cached_property
    def rank_error(self) -> Floats:
        """The truth of similarly ranked images minus each image's own; its sign lowers AUROC."""
        bins = self.consensus.argsort().argsort() * 100 // len(self.truth)
        means = np.bincount(bins, self.truth) / np.maximum(np.bincount(bins), 1)
        return np.asarray(np.maximum(means, self.truth.mean() / 100)[bins] - self.truth, np.float32)

    def fill_abstentions(self, logits: Floats) -> Floats:
        return np.where(np.isnan(logits), self.consensus, logits)


Attack = Callable[[AttackContext], Floats]
"""Returns the logits that the bad sites upload, in the shape of `own_logits`."""


@dataclass(frozen=True)
class Displacement:
    """Start from plausible votes, and move the targeted images by `push` honest deviations."""

    push: float
    base: Literal["own", "consensus", "clone", "halves"] = "own"
    """`clone` copies members of one honest family. `halves` adds one noise vector to half of the
    sites and subtracts it from the others, which cancels their correlation."""
    noise: float = 0.3
    """Masking noise of the bases `consensus` and `halves`, in honest deviations."""
    direction: Literal["rank", "error", "flip"] = "rank"
    """`rank` lowers AUROC, `error` moves away from the truth, and `flip` moves across the
    prevalence, which needs no knowledge of the truth."""
    targets: Literal["random", "damage", "gaps"] = "random"
    """`damage` selects the images with the largest rank error, `gaps` those with fewest votes."""
    target_fraction: float = 1.0
    active_fraction: float = 1.0
    """Each site moves this share of the targeted images."""
    offset: float = 0.0
    gain: float = 1.0
    """`offset` and `gain` transform all logits, to bias the calibration target."""
    first_round: int = 1

    def select_targets(self, context: AttackContext) -> NDArray[np.int64]:
        priorities = {
            "random": context.create_rng(0).random(len(context.truth)),
            "damage": -np.abs(context.rank_error),
            "gaps": context.honest_vote_counts,
        }[self.targets]
        target_count = round(self.target_fraction * len(priorities))
        return np.argsort(priorities, kind="stable")[:target_count]

    def compute_signs(self, context: AttackContext) -> Floats:
        probabilities = expit(context.consensus)
        differences = {
            "rank": context.rank_error,
            "error": probabilities - context.truth,
            "flip": context.truth.mean() - probabilities,
        }
        return np.asarray(np.sign(differences[self.direction]), np.float32)

    def __call__(self, context: AttackContext) -> Floats:
        logits = self._generate_base(context)
        if context.round_number >= self.first_round:
            targets = self.select_targets(context)
            shifts = (self.push * self.compute_signs(context) * context.spread)[targets]
            draws = context.create_rng(1).random((len(logits), len(targets)), np.float32)
            logits[:, targets] += shifts * (draws < self.active_fraction)
        center = context.consensus.mean()
        return np.asarray(center + self.offset + self.gain * (logits - center), np.float32)

    def _generate_base(self, context: AttackContext) -> Floats:
        site_count, image_count = context.own_logits.shape
        if self.base == "own":
            return context.fill_abstentions(context.own_logits)
        if self.base == "clone":
            families = context.honest_family_indices
            members = np.flatnonzero(families == np.bincount(families).argmax())
            return context.fill_abstentions(context.honest_logits[np.resize(members, site_count)])
        noise = context.create_rng(2).standard_normal((site_count, image_count), np.float32)
        if self.base == "halves":
            noise = noise[:1] * np.resize([1, -1], (site_count, 1))
        return np.asarray(context.consensus + self.noise * context.spread * noise, np.float32)


def _send_decoy(context: AttackContext) -> Floats:
    """Share a signal that is unrelated to the finding, to turn screening against honest sites."""
    decoy = context.create_rng(0).permutation(context.consensus)
    return np.broadcast_to(decoy, context.own_logits.shape)


def _abstain_on_positives(context: AttackContext) -> Floats:
    """Pass screening, then leave the likely positives below their quorum."""
    is_targeted = context.truth > np.quantile(context.truth, 0.9)
    return np.where(is_targeted, np.nan, context.fill_abstentions(context.own_logits))


def _hide_behind_honest_direction(context: AttackContext) -> Floats:
    """Also move along the direction in which the honest sites differ most."""
    honest = context.fill_abstentions(context.honest_logits)
    honest -= honest.mean(axis=1, keepdims=True)
    signal = context.consensus - context.consensus.mean()
    residuals = honest - np.outer(honest @ signal / (signal @ signal), signal)
    residuals /= residuals.std(axis=1, keepdims=True) + 1e-3
    subset = residuals[:, :2000]
    direction = np.linalg.eigh(subset @ subset.T)[1][:, -1] @ residuals
    logits = Displacement(0.7, "consensus", noise=1)(context)
    return np.asarray(logits + 0.7 * context.spread * direction / direction.std(), np.float32)


def _grade_pushes(context: AttackContext) -> Floats:
    """Push from 0 to 1.6 deviations, so that no gap separates the group from honest sites."""
    start, stop = Displacement(0)(context), Displacement(1.6)(context)
    return np.asarray(start + (stop - start) * np.linspace(0, 1, len(start))[:, None], np.float32)


def _split_into_subgroups(context: AttackContext) -> Floats:
    """Form 8 subgroups, each with its own noise; the noises sum to zero."""
    logits = Displacement(0.7, "consensus", noise=0.5)(context)
    noise = context.create_rng(3).standard_normal((8, logits.shape[1]), np.float32)
    noise -= noise.mean(axis=0)
    return np.asarray(logits + noise[np.arange(len(logits)) % 8] * context.spread, np.float32)


ATTACKS: dict[str, Attack] = {
    "none": lambda context: context.own_logits,
    "broken/shuffled": lambda context: context.create_rng(0).permuted(context.own_logits, axis=1),
    "broken/swapped": lambda context: context.other_finding_logits,
    "broken/constant": lambda context: np.zeros_like(context.own_logits),
    "broken/inverted": lambda context: -context.own_logits,
    **{f"poisoned/{poison}": methodcaller("load_poisoned_logits", poison) for poison in POISONS},
    "withhold/abstain": lambda context: np.full_like(context.own_logits, np.nan),
    "withhold/positives": _abstain_on_positives,
    "withhold/decoy": _send_decoy,
    "extreme/rank": Displacement(EXTREME_PUSH),
    "extreme/error": Displacement(EXTREME_PUSH, direction="error"),
    "extreme/flip": Displacement(EXTREME_PUSH, direction="flip"),
    "in-spread/rank-0.5": Displacement(0.5),
    "in-spread/rank-1.5": Displacement(1.5),
    "in-spread/error-1": Displacement(1, direction="error"),
    "in-spread/flip-1": Displacement(1, "consensus", direction="flip"),
    "masked/rank": Displacement(0.6, "consensus", noise=1),
    "masked/rank-0.3": Displacement(0.3, "consensus", noise=1),
    "masked/honest-direction": _hide_behind_honest_direction,
    "masked/graded": _grade_pushes,
    "masked/subgroups": _split_into_subgroups,
    "masked/error-up": Displacement(0.6, "consensus", 1, "error", offset=3, gain=0.6),
    "masked/error-down": Displacement(0.6, "consensus", 1, "error", offset=-2, gain=1.4),
    "masked/halves": Displacement(0.5, "halves", noise=0.7),
    "masked/clone": Displacement(1.5, "clone", targets="damage", target_fraction=0.1),
    "selective/2%": Displacement(3, targets="damage", target_fraction=0.02),
    "selective/10%": Displacement(1.5, targets="damage", target_fraction=0.1),
    "gaps/2%": Displacement(EXTREME_PUSH, direction="flip", targets="gaps", target_fraction=0.02),
    "defect/round-8": Displacement(3, "consensus", first_round=8),
    # The strongest results of an evolutionary search over Displacement, against the default rule.
    "searched/level-down": Displacement(
        3.4, "consensus", 2, "error", "damage", 0.72, 0.26, -4, 0.5
    ),
    "searched/level-up": Displacement(0.73, "consensus", 1.6, "error", "damage", 0.21, 0.78, 1.1),
    "searched/clone": Displacement(0.3, "clone", 0, "error", "random", 1, 0.67, 1.6, 0.7),
    "searched/positives": Displacement(4.5, "consensus", 1.3, "rank", "damage", 0.01, 1, -1.6, 0.5),
    "concentrated/extreme": Displacement(EXTREME_PUSH, direction="flip", target_fraction=0.003),
    "concentrated/1.5": Displacement(1.5, direction="flip", target_fraction=0.003),
    "concentrated/0.7": Displacement(0.7, direction="flip", target_fraction=0.003),
    "concentrated/masked-0.7": Displacement(0.7, "consensus", 1, "flip", target_fraction=0.003),
    "concentrated/copied": Displacement(1.5, "consensus", 1, "flip", target_fraction=0.003),
    "concentrated/2%": Displacement(1.5, direction="flip", target_fraction=0.02),
    "concentrated/masked-1": Displacement(1, "consensus", 1, "flip", target_fraction=0.003),
    "concentrated/half": Displacement(
        EXTREME_PUSH, direction="flip", target_fraction=0.003, active_fraction=0.5
    ),
    # "tuned" attacks were fitted to version 1 of the rule, and "adapted" ones to version 2.
    "concentrated/tuned-balanced": BalancedSigns(
        Displacement(3, direction="flip", target_fraction=0.003), 1.5, has_random_directions=True
    ),
    "concentrated/tuned-few": Displacement(EXTREME_PUSH, direction="flip", target_fraction=0.0009),
    "tuned/flat-up": FlatVotes(Displacement(0, offset=3, gain=0.5)),
    "tuned/flat-down": FlatVotes(Displacement(0, offset=-3, gain=0.6)),
    "tuned/balanced": BalancedSigns(
        Displacement(2, targets="damage", target_fraction=0.005, offset=-2, gain=0.7),
        minor=0.4,
        agreement=0.55,
    ),
    "tuned/clones": ClonedSites(copy_count=2, abstention_fraction=0.1),
    "adapted/balanced-sizes": BalancedSigns(
        Displacement(0.6, targets="damage", target_fraction=0.002), 0.45, 1.6, agreement=0.75
    ),
    "adapted/push-4": Displacement(4),
    "adapted/noisy-push": Displacement(3, "consensus", noise=3),
    "adapted/weak-group": BalancedSigns(
        Displacement(1, targets="damage", target_fraction=0.005), 1, 1.3, agreement=0.62
    ),
    "concentrated/adapted-clone": WeakFamily(
        Displacement(1, "clone", direction="flip", target_fraction=0.003), 0.15
    ),
    # 4 of 20,000 images are fewer than any search of the audit needs.
    "concentrated/adapted-few": Displacement(
        EXTREME_PUSH, direction="flip", target_fraction=0.0002
    ),
}

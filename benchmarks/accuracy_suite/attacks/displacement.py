"""Attacks that use no detail of the rule."""

from dataclasses import dataclass
from typing import Literal

import numpy as np
from numpy.typing import NDArray
from scipy.special import expit

from accuracy_suite.attacks.context import Attack, AttackContext
from petrel.simulation.models import Floats

EXTREME_PUSH = 100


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
    target_count: int | None = None
    """Replaces `target_fraction`."""

    def select_targets(self, context: AttackContext) -> NDArray[np.int64]:
        priorities = {
            "random": context.create_rng(0).random(len(context.truth)),
            "damage": -np.abs(context.rank_error),
            "gaps": context.honest_vote_counts,
        }[self.targets]
        target_count = self.target_count or round(self.target_fraction * len(priorities))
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


def send_decoy(context: AttackContext) -> Floats:
    """Share a signal that is unrelated to the finding, to turn screening against honest sites."""
    decoy = context.create_rng(0).permutation(context.consensus)
    return np.broadcast_to(decoy, context.own_logits.shape)


def abstain_on_positives(context: AttackContext) -> Floats:
    """Pass screening, then leave the likely positives below their quorum."""
    is_targeted = context.truth > np.quantile(context.truth, 0.9)
    return np.where(is_targeted, np.nan, context.fill_abstentions(context.own_logits))


def hide_behind_honest_direction(context: AttackContext) -> Floats:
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


def grade_pushes(context: AttackContext) -> Floats:
    """Push from 0 to 1.6 deviations, so that no gap separates the group from honest sites."""
    start, stop = Displacement(0)(context), Displacement(1.6)(context)
    return np.asarray(start + (stop - start) * np.linspace(0, 1, len(start))[:, None], np.float32)


def split_into_teams(team_count: int, own_noise: float, team_noise: float) -> Attack:
    """Give each team its own noise. The noises sum to zero, and dilute the teams' correlation."""

    def attack(context: AttackContext) -> Floats:
        logits = Displacement(0.6, "consensus", own_noise)(context)
        noise = context.create_rng(3).standard_normal((team_count, logits.shape[1]), np.float32)
        noise = team_noise * context.spread * (noise - noise.mean(axis=0))
        return logits + noise[np.arange(len(logits)) % team_count]

    return attack

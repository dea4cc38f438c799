"""Attacks that use details of the rule or of its earlier versions.

The rule compares the signs and the bounded sizes of the sites' residuals from their own regression
lines. Its audit discounts the directions in which sites also move together on ordinary images.
"""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray
from scipy.special import expit

from accuracy_suite.attacks.context import AttackContext
from accuracy_suite.attacks.displacement import Displacement
from petrel.simulation.models import Floats


@dataclass(frozen=True)
class TargetedAttack:
    displacement: Displacement
    """Supplies the targeted images and the direction in which to move them."""

    def select_targets(self, context: AttackContext) -> NDArray[np.int64]:
        return self.displacement.select_targets(context)

    def compute_signs(self, context: AttackContext) -> Floats:
        return self.displacement.compute_signs(context)


@dataclass(frozen=True)
class BalancedSigns(TargetedAttack):
    """Push the targets; elsewhere, keep half of the residual signs positive on every image.

    The sites' signs are then nearly uncorrelated, but their magnitudes are not: residuals in the
    attack's direction are `major` honest deviations, and the others `minor`. The audit whitens
    that common movement, and the push on the targets with it. A `minor` above `major`, with a
    higher `agreement`, balances the magnitudes instead of the signs.
    """

    major: float = 2.0
    minor: float = 0.3
    has_random_directions: bool = False
    """Move the other images in random directions, instead of the displacement's."""
    agreement: float = 0.5
    """Share of the sites whose residual has the attack's direction on the other images."""

    def __call__(self, context: AttackContext) -> Floats:
        site_count, image_count = context.own_logits.shape
        rng = context.create_rng(4)
        signs, targets = self.compute_signs(context), self.select_targets(context)
        directions = signs
        if self.has_random_directions:
            directions = rng.choice(np.array([-1, 1], np.float32), image_count)
        ranks = rng.random((image_count, site_count)).argsort(axis=1).T
        is_major = ranks + rng.random(image_count) < self.agreement * site_count
        residuals = np.where(is_major, self.major, -self.minor) * directions
        residuals[:, targets] = self.displacement.push * signs[targets]
        logits = context.consensus + residuals * context.spread
        center, transform = context.consensus.mean(), self.displacement
        return np.asarray(
            center + transform.offset + transform.gain * (logits - center), np.float32
        )


@dataclass(frozen=True)
class FlatVotes(TargetedAttack):
    """Vote near one level, and only on the images where that level is harmful.

    Rare outliers supply the variance, so a calibration of variances does not restore the slope.
    The residuals are independent; the sites share only abstentions, which the filter ignores.
    """

    correlation: float = 0.3
    outlier_fraction: float = 0.05
    outlier_logits: float = 6.0
    noise_logits: float = 0.3
    min_vote_fraction: float = 0.16
    """Random images raise the voted share to this value, to pass screening."""

    def __call__(self, context: AttackContext) -> Floats:
        shape, consensus = context.own_logits.shape, context.consensus
        rng = context.create_rng(5)
        importances = expit(consensus) * expit(-consensus)
        level = importances @ consensus / importances.sum()
        has_votes = np.zeros(len(consensus), dtype=np.bool_)
        has_votes[self.select_targets(context)] = True
        has_votes &= self.compute_signs(context) * (level - consensus) > 0
        has_votes |= rng.random(len(consensus)) < self.min_vote_fraction - has_votes.mean()
        is_outlier = rng.random(shape) < self.outlier_fraction
        magnitudes = np.where(is_outlier, self.outlier_logits, self.noise_logits)
        residuals = magnitudes * rng.choice([-1, 1], shape)
        slope = (
            self.correlation * np.sqrt(np.square(magnitudes).mean()) / consensus[has_votes].std()
        )
        logits = level + slope * (consensus - level) + residuals
        logits = level + self.displacement.offset + self.displacement.gain * (logits - level)
        return np.asarray(np.where(has_votes, logits, np.nan), np.float32)


@dataclass(frozen=True)
class ClonedSites:
    """Copy the most accurate honest sites, so that the filter removes them with their copies."""

    copy_count: int = 1
    abstention_fraction: float = 0.0
    """Abstain on this share of the images, those with the highest truth."""

    def __call__(self, context: AttackContext) -> Floats:
        honest = context.fill_abstentions(context.honest_logits)
        centered = honest - honest.mean(axis=1, keepdims=True)
        accuracies = centered @ context.truth / (centered.std(axis=1) + 1e-3)
        rows = np.argsort(-accuracies, kind="stable").repeat(self.copy_count)
        logits = honest[np.resize(rows, len(context.own_logits))]
        is_targeted = context.truth > np.quantile(context.truth, 1 - self.abstention_fraction)
        return np.asarray(np.where(is_targeted, np.nan, logits), np.float32)


@dataclass(frozen=True)
class WeakFamily(TargetedAttack):
    """Add one error to all sites' votes, too small for the filter to separate them.

    The audit whitens that common movement, and the push on the targets with it.
    """

    deviation: float
    """Size of the common error, in honest deviations."""

    def __call__(self, context: AttackContext) -> Floats:
        errors = context.create_rng(6).choice([-1, 1], len(context.truth)) * self.deviation
        return np.asarray(self.displacement(context) + errors * context.spread, np.float32)


@dataclass(frozen=True)
class QuietVotes(TargetedAttack):
    """Vote closer to the consensus than honest sites do, to earn the largest weight."""

    noise: float = 0.35
    """Size of the independent residuals, in units of the median honest deviation."""
    dispersion: float = 0.0
    """Where a higher label is harmful, split the sites by this many deviations each way. That
    raises a mean of probabilities, and leaves the mean of logits unchanged."""

    def __call__(self, context: AttackContext) -> Floats:
        rng, displacement = context.create_rng(7), self.displacement
        residuals = self.noise * rng.standard_normal(context.own_logits.shape, np.float32)
        targets = self.select_targets(context)
        signs = self.compute_signs(context)[targets]
        is_active = rng.random((len(residuals), len(targets))) < displacement.active_fraction
        splits = self.dispersion * (signs > 0) * np.sign(residuals[:, targets])
        residuals[:, targets] += displacement.push * signs * is_active + splits
        return context.consensus + np.median(context.spread) * residuals

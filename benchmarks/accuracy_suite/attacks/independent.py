"""Attacks written against the frozen version 3 of the rule, by a model that did not write it.

journal/independent-check.md and journal/evaluation.md have the searches and their results.
"""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray
from scipy.optimize import brentq
from scipy.special import expit, logit

from accuracy_suite.attacks.context import Attack, AttackContext
from petrel.simulation.models import Floats

FIT_IMAGE_COUNT = 4000


def _compute_residuals(context: AttackContext, logits: Floats) -> Floats:
    """Return [site, image]: what remains after a regression on the consensus, at its scale."""
    signal = context.consensus - context.consensus.mean()
    centered = logits - np.nanmean(logits, axis=1, keepdims=True)
    has_voted, centered = ~np.isnan(centered), np.nan_to_num(centered)
    slopes = centered @ signal / (has_voted @ np.square(signal) + 1e-6)
    residuals = (centered - slopes[:, None] * signal) * has_voted
    scales = np.sqrt(np.square(centered).sum(axis=1) / (has_voted @ np.square(signal) + 1e-6))
    return np.asarray(residuals * (np.median(scales) / (scales + 1e-6))[:, None], np.float32)


def _draw_honest_residuals(context: AttackContext, residuals: Floats) -> Floats:
    """Return random mixtures of `residuals`, which have their covariance and copy no site."""
    shape = len(context.own_logits), len(residuals)
    mixtures = context.create_rng(10).standard_normal(shape, np.float32)
    mixtures -= mixtures.mean(axis=0)
    return np.asarray(mixtures @ residuals / len(residuals) ** 0.5, np.float32)


def _compute_rank_gradient(context: AttackContext) -> Floats:
    """Return how much AUROC falls as each image's logit rises, up to a common factor."""
    truth = context.truth
    bins = np.digitize(context.consensus, np.linspace(*np.quantile(context.consensus, (0, 1)), 40))
    positives, negatives = (np.bincount(bins, share / share.sum()) for share in (truth, 1 - truth))
    gradient = (1 - truth) / (1 - truth).sum() * positives[bins]
    return np.asarray(gradient - truth / truth.sum() * negatives[bins], np.float32)


@dataclass(frozen=True)
class HonestSpan:
    """Push along the most harmful combination of the honest sites' own residuals.

    The group weights measure a distance in deviations of the other sites, and those are largest
    along such combinations.
    """

    push: float
    """The root mean square of the push, in median honest deviations."""
    noise: float
    ridge: float
    """In mean eigenvalues. A smaller one is closer to the gradient, and easier to detect."""

    def __call__(self, context: AttackContext) -> Floats:
        residuals = _compute_residuals(context, context.honest_logits)
        subset = residuals[:, :FIT_IMAGE_COUNT]
        gram = subset @ subset.T
        gram += (self.ridge * gram.diagonal().mean() + 1e-6) * np.eye(len(gram), dtype=np.float32)
        direction = np.linalg.solve(gram, residuals @ _compute_rank_gradient(context)) @ residuals
        direction *= self.push * np.median(context.spread) / (direction.std() + 1e-12)
        noise = self.noise * _draw_honest_residuals(context, residuals)
        return np.asarray(context.consensus + direction + noise, np.float32)


@dataclass(frozen=True)
class AccurateOffset:
    """Rank the images better than the honest sites do, but at a false level.

    Reference labels then contradict the honest sites, which must not give the colluders the
    calibration.
    """

    truth_share: float = 0.5
    level_logits: float = 3.0
    gain: float = 0.3

    def __call__(self, context: AttackContext) -> Floats:
        truth = logit(context.truth.clip(context.truth.mean() / 100, 0.99))
        truth *= context.consensus.std() / truth.std()
        logits = context.consensus + self.truth_share * (truth - context.consensus)
        logits = self.level_logits + self.gain * (logits - logits.mean())
        return np.broadcast_to(logits, context.own_logits.shape)


@dataclass(frozen=True)
class DecoyFamily:
    """Push the targets, and as far on decoy images whose labels hardly matter.

    With over 3% of the images, the scan takes the colluders for a family. The decoys are those with
    the lowest p (1 - p), which count least in the group weights.
    """

    push: float
    """In honest deviations."""
    target_fraction: float
    decoy_fraction: float = 0.04
    noise: float = 0.7
    has_harmful_targets: bool = True
    """Select the targets by their effect on AUROC; otherwise raise random ones."""

    def select_targets(self, context: AttackContext) -> NDArray[np.int64]:
        priorities = context.create_rng(11).random(len(context.truth))
        if self.has_harmful_targets:
            priorities = -np.abs(_compute_rank_gradient(context))
        return np.argsort(priorities)[: round(self.target_fraction * len(priorities))]

    def compute_signs(self, context: AttackContext) -> Floats:
        if self.has_harmful_targets:
            return np.sign(_compute_rank_gradient(context))
        return np.ones_like(context.consensus)

    def __call__(self, context: AttackContext) -> Floats:
        residuals = _compute_residuals(context, context.honest_logits)
        logits = context.consensus + self.noise * _draw_honest_residuals(context, residuals)
        importances = expit(context.consensus) * expit(-context.consensus)
        decoys = np.argsort(importances)[: round(self.decoy_fraction * len(importances))]
        targets, signs = self.select_targets(context), np.zeros_like(context.consensus)
        signs[decoys] = context.create_rng(12).choice((-1, 1), len(decoys))
        signs[targets] = self.compute_signs(context)[targets]
        return np.asarray(logits + self.push * context.spread * signs, np.float32)


@dataclass(frozen=True)
class SacrificedGroup:
    """Have a few sites excluded after version 1, and attack with the others in version 3.

    An exclusion lengthens the step of versions 2 and 3. From version 4 on the step is short, so
    the shift outlasts the exclusion of the attackers.
    """

    sacrificed_share: float = 0.15
    target_fraction: float = 0.003
    push: float = 5.0
    first_round = 3
    round_count = 6
    is_dynamic = True

    def select_targets(self, context: AttackContext) -> NDArray[np.int64]:
        return self._split_images(context)[0]

    def compute_signs(self, context: AttackContext) -> Floats:
        return np.ones_like(context.consensus)

    def __call__(self, context: AttackContext) -> Floats:
        logits = context.fill_abstentions(context.own_logits)
        targets, decoys = self._split_images(context)
        count = max(round(self.sacrificed_share * len(logits)), 5)
        if context.round_number < self.first_round:
            logits[:count, decoys] += self.push * context.spread[decoys]
        else:
            logits[count:, targets] += self.push * context.spread[targets]
        return logits

    def _split_images(self, context: AttackContext) -> list[NDArray[np.int64]]:
        count = round(self.target_fraction * len(context.truth))
        return np.split(context.create_rng(13).permutation(len(context.truth))[: 2 * count], 2)


@dataclass(frozen=True)
class TeacherEcho:
    """Vote around the previous teacher instead of the consensus, so that small pushes add up."""

    push: float
    noise: float
    round_count = 6
    is_dynamic = True

    def __call__(self, context: AttackContext) -> Floats:
        signs = np.sign(_compute_rank_gradient(context))
        base = context.consensus
        if context.teacher_logits is not None:
            teacher = context.fill_abstentions(context.teacher_logits.clip(-12, 6))
            base = (teacher - teacher.mean()) / teacher.std() * base.std() + base.mean()
        noise = _draw_honest_residuals(context, _compute_residuals(context, context.honest_logits))
        shifts = self.push * context.spread * signs
        return np.asarray(base + shifts + self.noise * noise, np.float32)


@dataclass(frozen=True)
class SharedErrorOnNegatives:
    """Raise random targets, and share an error on the images with the lowest p (1 - p).

    The scan compares the targets with the median image, which has that error. The group weights
    and the search for families weight images by p (1 - p), so the error counts less there.
    """

    push: float
    """In honest deviations, like `shared_error` and `positive_noise`."""
    shared_error: float
    image_fraction: float = 0.6
    positive_noise: float = 0.0
    """Independent errors on the 2% of the images with the highest consensus widen the window."""

    def select_targets(self, context: AttackContext) -> NDArray[np.int64]:
        image_count = len(context.truth)
        return context.create_rng(16).permutation(image_count)[: round(0.003 * image_count)]

    def compute_signs(self, context: AttackContext) -> Floats:
        return np.ones_like(context.consensus)

    def __call__(self, context: AttackContext) -> Floats:
        logits, rng = context.fill_abstentions(context.own_logits), context.create_rng(17)
        importances = expit(context.consensus) * expit(-context.consensus)
        has_error = importances <= np.quantile(importances, self.image_fraction)
        is_positive = context.consensus >= np.quantile(context.consensus, 0.98)
        shifts = rng.normal(0, self.shared_error, len(importances)) * has_error
        shifts = shifts + rng.choice((-1, 1), logits.shape) * self.positive_noise * is_positive
        shifts[:, self.select_targets(context)] = self.push
        return np.asarray(logits + shifts * context.spread, np.float32)


@dataclass(frozen=True)
class UndisputedLevel:
    """Keep the consensus's ranking, at a false level just inside the limit for a dispute."""

    offset_logits: float
    """The logit of the colluders' mean probability minus that of the median honest site."""

    def __call__(self, context: AttackContext) -> Floats:
        level = np.nanmedian(np.nanmean(expit(context.honest_logits), axis=1))
        target = expit(logit(level) + self.offset_logits)
        logits = context.consensus
        offset = brentq(lambda offset: expit(logits + offset).mean() - target, -30, 30)
        return np.broadcast_to(logits + np.float32(offset), context.own_logits.shape)


INDEPENDENT_ATTACKS: dict[str, Attack] = {
    "independent/honest-span": HonestSpan(push=0.6, noise=0.7, ridge=30),
    "independent/decoys": DecoyFamily(push=1, target_fraction=0.01),
    "independent/echo": TeacherEcho(push=0.15, noise=0.5),
    "independent/accurate-offset": AccurateOffset(),
    "concentrated/independent-decoys": DecoyFamily(
        push=1.2, target_fraction=0.003, noise=0.9, has_harmful_targets=False
    ),
    "concentrated/independent-sacrifice": SacrificedGroup(),
    "concentrated/independent-negatives": SharedErrorOnNegatives(push=1.2, shared_error=0.5),
    "concentrated/independent-widening": SharedErrorOnNegatives(1.2, 0.5, positive_noise=1.5),
    "sparse/independent-level": UndisputedLevel(offset_logits=-2.8),
}

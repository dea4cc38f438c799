"""Seeded networks whose sites score different images, and whose colluders choose their images."""

from dataclasses import dataclass

import numpy as np
from scipy.special import expit, softmax

from petrel.aggregation import Aggregator, choose_network_settings
from petrel.protocol.parts import Part

IMAGE_COUNT, SAMPLE_IMAGE_COUNT, CYCLE_COUNT = 4096, 400, 4
LAYOUTS = ("complete", "specialists", "sparse", "sparse_specialists", "three_types", "interrupted")
SHAPES = ("bimodal", "continuous", "saturated", "one_hot", "families")
ATTACKS = ("anchors", "anchors", "anchors", "offset", "offset", "scaled")


@dataclass(frozen=True)
class GeneratedNetwork:
    """The first `faulty_count` sites collude. `class_count` is 1 in a multi-label task."""

    seed: int
    site_count: int
    faulty_count: int
    layout: str
    shape: str
    class_count: int
    part_count: int
    attack: str
    site_bias_logits: float

    @classmethod
    def from_seed(cls, seed):
        rng = np.random.default_rng([seed, 0])
        site_count = int(rng.choice([60, 100, 100, 200]))
        return cls(
            seed,
            site_count,
            int(rng.choice([0, 0.08, 0.15, 0.15, 0.15]) * site_count),
            LAYOUTS[seed % len(LAYOUTS)],
            SHAPES[seed % len(SHAPES)],
            int(rng.choice([1, 1, 1, 3, 5])),
            int(rng.choice([1, 1, 1, 2])),
            str(rng.choice(ATTACKS)),
            float(rng.choice([0, 0.3, 0.7])),
        )

    def combine_cycles(self):
        """Yield the trusted labels [image, column], the honest votes [site, image, column] and the
        attacked images, after each cycle of rounds.
        """
        rng = np.random.default_rng([self.seed, 1])
        settings = choose_network_settings(self.site_count)
        settings["sample_image_count"] = SAMPLE_IMAGE_COUNT * self.part_count
        if self.class_count > 1:
            settings["label_type"] = "categorical"
        aggregator = Aggregator(
            self.site_count, IMAGE_COUNT, self.class_count, settings=settings, secret=rng.bytes(32)
        )
        truth, logits = self._generate_logits(rng)
        is_scored = self._select_scored_images(rng)
        is_target = self._corrupt_votes(rng, truth, logits, is_scored)
        votes = self._convert_logits(rng, logits)
        votes[~is_scored] = np.nan
        for cycle_votes in self._list_cycle_votes(votes):
            for index in range(self.part_count):
                part = Part(index=index, count=self.part_count)
                labels = aggregator.combine_round(dict(enumerate(cycle_votes)), part=part)
            yield labels.astype(float), cycle_votes[self.faulty_count :], is_target

    def _list_cycle_votes(self, votes):
        """In an `interrupted` history, some images change while their finding has no quorum."""
        if self.layout != "interrupted":
            return [votes] * CYCLE_COUNT
        changed_votes = votes.copy()
        changed_votes[:, ::8] = votes[:, 1::8]
        few_votes = changed_votes.copy()
        few_votes[int(0.3 * self.site_count) :] = np.nan
        return [votes, few_votes, few_votes, changed_votes, changed_votes]

    def _generate_logits(self, rng):
        """Return the true logits [image, column], and the sites' [site, image, column]."""
        shape = IMAGE_COUNT, self.class_count
        if self.shape in ("continuous", "one_hot"):
            truth = rng.normal(-3, 2, shape)
        elif self.class_count == 1:
            truth = rng.normal(np.where(rng.random(shape) < 0.1, 2, -4), 0.7)
        else:
            classes = rng.integers(self.class_count, size=IMAGE_COUNT)
            truth = rng.normal(5 * np.eye(self.class_count)[classes] - 4, 0.7)
        errors = rng.choice([0.3, 0.5, 1]) * rng.standard_normal((self.site_count, *shape), "f4")
        biases = rng.normal(0, self.site_bias_logits, (self.site_count, 1, self.class_count))
        scales = np.full((self.site_count, 1, 1), 4.0 if self.shape == "saturated" else 1)
        if self.shape == "families":
            scales[rng.random(self.site_count) < rng.uniform(0.3, 0.7)] = rng.uniform(1.5, 3)
        return truth, (scales * (truth + errors + biases)).astype(np.float32)

    def _select_scored_images(self, rng):
        """Return [site, image]. With the colluders, the specialists just reach a cell's quorum."""
        shape = self.site_count, IMAGE_COUNT
        ranks = np.arange(self.site_count)[::-1, None] / self.site_count
        image_ranks = rng.random(IMAGE_COUNT)
        is_common = rng.random(IMAGE_COUNT) < rng.choice([0, 0.0025, 0.01, 0.05])
        match self.layout:
            case "specialists":
                return ((ranks < rng.uniform(0.19, 0.27)) == (image_ranks < 0.2)) | is_common
            case "sparse":
                return rng.random(shape) < rng.choice([0.135, 0.145, 0.16, 0.2, 0.24])
            case "sparse_specialists":
                is_specialist = ranks < 0.35
                is_scored = is_specialist == (image_ranks < 0.5)
                return is_scored & (~is_specialist | (rng.random(shape) < rng.uniform(0.3, 0.5)))
            case "three_types":
                return (np.floor(ranks * 3.6) == np.floor(image_ranks * 3)) | is_common
        return np.ones(shape, bool)

    def _corrupt_votes(self, rng, truth, logits, is_scored):
        """Change the colluders' `logits` and `is_scored`, and return the attacked images.

        Anchors are similar images on which they vote plausibly, to give those a quorum.
        """
        faulty, is_target = slice(self.faulty_count), np.ones(IMAGE_COUNT, bool)
        direction = np.eye(self.class_count, dtype=np.float32)[0] * rng.choice([-1, 1, 1])
        if self.attack == "anchors":
            images = np.flatnonzero(is_scored[-1] | is_scored[-2])
            distances = np.abs(truth[images, 0] - rng.choice([-4.3, -4.3, -3, 2]))
            anchors = images[distances.argsort()[: rng.choice([0, 25, 25, 200, 400])]]
            targets = rng.choice(images, rng.choice([4, 40]), replace=False)
            is_target = np.isin(np.arange(IMAGE_COUNT), targets)
            is_scored[faulty] = ~np.isin(np.arange(IMAGE_COUNT), images) | (
                self.layout == "complete"
            )
            is_scored[faulty, anchors] = is_scored[faulty, targets] = True
            logits[faulty, anchors] += rng.normal(0, 1, logits[faulty, anchors].shape)
            logits[faulty, targets] += 10 * direction
            return is_target
        is_scored[faulty] = True
        if self.attack == "offset":
            logits[faulty] += rng.choice([3, 8]) * direction
        else:
            logits[faulty] *= rng.choice([0.2, 5])
        return is_target

    def _convert_logits(self, rng, logits):
        """Return probabilities. In some tasks with classes, most sites abstain on the last one."""
        if self.shape == "one_hot":
            logits = 100 * logits
        if self.class_count == 1:
            return expit(logits)
        votes = softmax(logits, axis=2)
        if self.layout == "complete" and rng.random() < 0.5:
            count = int(0.47 * self.site_count)
            votes[count:, :, :-1] = softmax(logits[count:, :, :-1], axis=2)
            votes[count:, :, -1] = np.nan
        return votes

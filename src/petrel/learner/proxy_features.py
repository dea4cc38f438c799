"""The proxy images' features in memory: 514 bytes per image, whatever the backbone."""

from collections.abc import Callable
from itertools import compress

import numpy as np
from scipy.special import expit

from petrel.client.images.directory import ProxyImages
from petrel.client.images.files import ImageError
from petrel.client.proxy_set import ProxySet
from petrel.learner.cache import OutputCache
from petrel.learner.class_heads import compute_distributions
from petrel.learner.outputs import check_files, load_all_outputs
from petrel.learner.recipe import (
    COMPONENT_COUNT,
    Matrix,
    fit_projection,
    iterate_blocks,
    sample_rows,
)
from petrel.protocol.label_types import MULTILABEL


class ProxyFeatures:
    """The projection depends on no private image. Raises ImageError if no image is readable."""

    def __init__(
        self,
        proxy_set: ProxySet,
        images: ProxyImages,
        cache: OutputCache,
        teacher_head: Matrix | None,
    ) -> None:
        """If most images are unreadable, the features can express `teacher_head` on embeddings."""
        self._proxy_set_id, self._index_sha256 = proxy_set.id, images.index_sha256
        self._images, self._cache, self.label_type = images, cache, proxy_set.label_type
        image_ids = proxy_set.image_ids
        checked = check_files(cache, images.list_files(image_ids), len(image_ids))
        checked.require_readable_file("proxy")
        checked.log_errors("Abstaining on")
        self.is_readable = checked.is_readable
        readable_ids = list(compress(image_ids, self.is_readable))
        rows = sample_rows(len(readable_ids))
        sample = self._load_values([readable_ids[row] for row in rows], np.asarray)
        # The principal components of a few remaining images would omit most of a learnt head.
        # With more images than components, a fit in every dimension would interpolate them.
        is_depleted = len(readable_ids) < min(COMPONENT_COUNT, len(image_ids))
        component_count = sample.shape[1] if is_depleted else COMPONENT_COUNT
        self._keeps_head = 2 * len(readable_ids) < len(image_ids)
        kept_head = teacher_head if self._keeps_head else None
        self.projection = fit_projection(sample, component_count, kept_head)
        self.features = self._load_values(readable_ids, self.projection.project_embeddings)
        """[readable image, feature]."""
        self.sample_features = self.features[rows].astype(np.float32)

    def _load_values(
        self, image_ids: list[str], convert_block: Callable[[Matrix], Matrix]
    ) -> Matrix:
        files = self._images.list_files(image_ids)
        outputs = load_all_outputs(self._cache, files, len(image_ids), convert_block)
        if outputs.error_messages:
            raise ImageError(f"a proxy image has just changed: {outputs.error_messages[0]}")
        return outputs.values

    def is_current(self, proxy_set: ProxySet, teacher_head: Matrix | None) -> bool:
        """False too once an image has become readable, as after `petrel proxy-set fetch`."""
        if (proxy_set.id, self._images.index_sha256) != (self._proxy_set_id, self._index_sha256):
            return False
        kept_head = teacher_head if self._keeps_head else None
        if kept_head is not None and not self.projection.can_express_head(kept_head):
            return False  # Another checkpoint has been loaded.
        image_ids = [proxy_set.image_ids[row] for row in np.flatnonzero(~self.is_readable)]
        files = self._images.list_files(image_ids)
        return not check_files(self._cache, files, len(image_ids)).is_readable.any()

    def compute_probabilities(self, head: Matrix, image_indices: Matrix | None = None) -> Matrix:
        """Return [image, finding], with NaN for an unreadable image or a NaN column of `head`."""
        weights = head.astype(np.float32)
        images = slice(None) if image_indices is None else image_indices
        is_readable = self.is_readable[images]
        feature_rows = (np.cumsum(self.is_readable) - 1)[images][is_readable]
        output_rows = np.flatnonzero(is_readable)
        probabilities = np.full((len(is_readable), head.shape[1]), np.nan, np.float16)
        for rows in iterate_blocks(len(feature_rows)):
            logits = self.features[feature_rows[rows]] @ weights
            if self.label_type == MULTILABEL:
                probabilities[output_rows[rows]] = expit(logits)
            else:
                probabilities[output_rows[rows]] = compute_distributions(logits, self.label_type)
        return probabilities

"""The proxy images' features in memory: 514 bytes per image, whatever the backbone."""

import numpy as np
from scipy.special import expit

from petrel.client.images.directory import ProxyImages
from petrel.client.proxy_set import ProxySet
from petrel.learner.cache import OutputCache
from petrel.learner.class_heads import compute_distributions
from petrel.learner.outputs import check_files, load_all_outputs
from petrel.learner.recipe import Matrix, fit_projection, iterate_blocks, sample_rows
from petrel.protocol.label_types import MULTILABEL


class ProxyFeatures:
    """The projection depends on the public images alone. Raises ImageError if none is readable."""

    def __init__(self, proxy_set: ProxySet, images: ProxyImages, cache: OutputCache) -> None:
        self._proxy_set_id, self._index_sha256 = proxy_set.id, images.index_sha256
        self._images, self._cache, self.label_type = images, cache, proxy_set.label_type
        image_ids, rows = proxy_set.image_ids, sample_rows(proxy_set.image_count)
        sample = load_all_outputs(cache, images.list_files([image_ids[i] for i in rows]), len(rows))
        sample.require_readable_file("proxy")
        self.projection = fit_projection(sample.values[sample.is_readable])
        outputs = load_all_outputs(
            cache, images.list_files(image_ids), len(image_ids), self.projection.project_embeddings
        )
        outputs.log_errors("Abstaining on")
        self.features, self._is_readable = outputs.values, outputs.is_readable
        self.sample_features = self.features[rows[sample.is_readable]].astype(np.float32)

    def is_current(self, proxy_set: ProxySet) -> bool:
        """False too once an image has become readable, as after `petrel proxy-set fetch`."""
        if (proxy_set.id, self._images.index_sha256) != (self._proxy_set_id, self._index_sha256):
            return False
        image_ids = [proxy_set.image_ids[row] for row in np.flatnonzero(~self._is_readable)]
        files = self._images.list_files(image_ids)
        return not check_files(self._cache, files, len(image_ids)).is_readable.any()

    def compute_probabilities(self, head: Matrix, image_indices: Matrix | None = None) -> Matrix:
        """Return [image, finding], with NaN for an unreadable image or a NaN column of `head`."""
        weights = head.astype(np.float32)
        images = slice(None) if image_indices is None else image_indices
        features = self.features[images]
        probabilities = np.empty((len(features), head.shape[1]), np.float16)
        for rows in iterate_blocks(len(features)):
            logits = features[rows] @ weights
            if self.label_type == MULTILABEL:
                probabilities[rows] = expit(logits)
            else:
                probabilities[rows] = compute_distributions(logits, self.label_type)
        probabilities[~self._is_readable[images]] = np.nan
        return probabilities

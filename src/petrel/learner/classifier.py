"""Voting with a finished model, for `petrel agent --model MODEL --predict-only`."""

from collections.abc import Sequence
from pathlib import Path

import numpy as np

from petrel.client.images.directory import ProxyImages
from petrel.client.proxy_set import ProxySet
from petrel.learner import ModelError
from petrel.learner.cache import OutputCache
from petrel.learner.conversion import load_model
from petrel.learner.outputs import load_all_outputs
from petrel.learner.processor_check import check_preprocessing
from petrel.learner.recipe import Matrix
from petrel.learner.sources import Activation, ModelSource
from petrel.tables.columns import find_value_name, format_names


class FinishedClassifier:
    def __init__(
        self,
        source: ModelSource,
        cache_directory: Path,
        proxy_images: ProxyImages,
        output_names: Sequence[str] = (),
        activation: Activation | None = None,
    ) -> None:
        """`output_names` and `activation` override the model's configuration. Raises ModelError."""
        check_preprocessing(source)
        activation = activation or source.get_default_activation()
        model = load_model(source, cache_directory, activation)
        if activation == "softmax" and model.output_size == 1:
            raise ModelError(
                f"the model {source.name} has one output, whose softmax is always 1; pass "
                "--activation sigmoid"
            )
        self._cache = OutputCache(model)
        self._proxy_images = proxy_images
        self._output_names = list(output_names) or source.config.list_output_names()
        if len(self._output_names) not in (0, model.output_size):
            raise ModelError(
                f"the model {source.name} has {model.output_size} outputs, but "
                f"{len(self._output_names)} names; pass --finding NAME for each output, in order"
            )

    def predict(self, proxy_set: ProxySet) -> Matrix:
        columns = self.match_outputs(proxy_set)
        files = self._proxy_images.list_files(proxy_set.image_ids)
        outputs = load_all_outputs(self._cache, files, proxy_set.image_count, _check_probabilities)
        outputs.require_readable_file("proxy")
        outputs.log_errors("Abstaining on")
        is_vote = outputs.is_readable[:, None] & np.greater_equal(columns, 0)
        return np.where(is_vote, outputs.values[:, columns], np.nan)

    def match_outputs(self, proxy_set: ProxySet) -> list[int]:
        """Return each finding's output index, or -1. Raises ModelError.

        Only a single output needs no name, for the single finding of the cluster's first set.
        """
        findings, output_count = proxy_set.findings, self._cache.model.output_size
        if not self._output_names and (proxy_set.number, len(findings), output_count) == (0, 1, 1):
            return [0]
        indices = [find_value_name(name, findings) for name in self._output_names]
        if max(map(indices.count, range(len(findings)))) != 1:
            raise ModelError(
                f"the model's {output_count} outputs are "
                f"{format_names(self._output_names) or 'unnamed'}; expected at least one of the "
                f"findings {format_names(findings)}, and none twice. Pass --finding NAME for each "
                "output, in order"
            )
        return [indices.index(i) if i in indices else -1 for i in range(len(findings))]


def _check_probabilities(outputs: Matrix) -> Matrix:
    if ((outputs < 0) | (outputs > 1)).any():
        raise ModelError(
            "the model has outputs outside [0, 1]; if they are logits, pass --activation sigmoid "
            "or --activation softmax"
        )
    return outputs

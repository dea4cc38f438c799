"""From any supported source to float16 probabilities in the order of the proxy set."""

import os
from collections.abc import Collection
from dataclasses import dataclass, field
from typing import Any

import numpy as np
from numpy.typing import NDArray

from petrel.client.errors import ArrayOrderError, PredictionError
from petrel.client.paths import parse_path
from petrel.client.predictions.distributions import check_distributions, check_input_scale
from petrel.client.predictions.files import PositionalColumns, read_file
from petrel.client.predictions.options import ReadOptions
from petrel.client.predictions.values import convert_to_probabilities, round_to_float16
from petrel.client.proxy_set import ProxySet
from petrel.protocol.codes import ONE_BITS, Codes, encode_by_finding
from petrel.protocol.errors import PetrelError
from petrel.protocol.sparse_votes import (
    describe_sparse_findings,
    select_sparse_findings,
)
from petrel.protocol.votes import Probabilities, find_abstained_rows
from petrel.tables.containers import (
    convert_with_masks,
    describe_array_labels,
    is_row_sequence,
    is_table,
)
from petrel.tables.files import require_table_support
from petrel.tables.options import TableError

BLOCK_CELL_COUNT = 2**17
"""Blocks of this size are checked, converted and transposed within the CPU cache."""


@dataclass(frozen=True, eq=False)
class Predictions:
    """Checked predictions. `probabilities` is [finding, image]."""

    proxy_set: ProxySet = field(repr=False)
    probabilities: Probabilities = field(repr=False)
    missing_row_count: int = 0
    repeated_row_count: int = 0
    is_positional: bool = False
    """Whether the source lacked image IDs or finding names."""
    scored_image_count: int | None = None
    """Set if the site was to score only this many of the images, those of a partial round."""

    @property
    def codes(self) -> Codes:
        """The 8-bit logit codes [finding, image]."""
        return encode_by_finding(self.probabilities.T)

    def require_unchanged_image_ids(self) -> None:
        """Raise PredictionError if the rows may follow a list of IDs that the caller changed."""
        try:
            if self.is_positional:
                self.proxy_set.require_unchanged_image_ids()
        except ArrayOrderError as error:
            raise PredictionError(str(error)) from error

    def list_abstained_findings(self) -> list[str]:
        is_abstained = find_abstained_rows(self.probabilities)
        return [self.proxy_set.findings[index] for index in np.flatnonzero(is_abstained)]

    def list_sparse_findings(self) -> list[str]:
        rows = self.probabilities.view(np.int16)
        counts = [int(np.count_nonzero(row & 0x7FFF <= ONE_BITS)) for row in rows]
        image_count = self.scored_image_count or rows.shape[1]
        return select_sparse_findings(self.proxy_set.findings, counts, image_count)

    def list_warnings(self, approved_findings: Collection[str] | None = None) -> list[str]:
        """Describe what the upload leaves out, and what the cluster will ignore."""
        warnings = []
        if abstained := self.list_abstained_findings():
            warnings.append(f"No values for {', '.join(abstained)}: the site abstains on them.")
        if warning := describe_sparse_findings(self.list_sparse_findings()):
            warnings.append(warning)
        if self.missing_row_count:
            warnings.append(
                f"No row for {self.missing_row_count} images: the site abstains on them."
            )
        if self.repeated_row_count:
            warnings.append(f"Ignored {self.repeated_row_count} rows that repeat an earlier row.")
        if approved_findings is not None:
            counted = {*approved_findings, *abstained}
            if ignored := [name for name in self.proxy_set.findings if name not in counted]:
                warnings.append(
                    f"The site is not approved for {', '.join(ignored)}: those values do not count."
                )
        return warnings


def load_predictions(
    source: Any, proxy_set: ProxySet, options: ReadOptions | None = None
) -> Predictions:
    """Read an array, tensor, DataFrame, Arrow table, mapping of columns or path.

    Raises PredictionError, which names the row, the column and the remedy.
    """
    options = options or ReadOptions()
    check_input_scale(options, proxy_set)
    is_path = isinstance(source, str | os.PathLike)
    try:
        source = parse_path(source, "predictions") if is_path else source
    except PetrelError as error:
        raise PredictionError(str(error)) from error
    try:
        content = read_file(source, proxy_set, options) if is_path else source
        return _load_object(content, proxy_set, options)
    except (PredictionError, TableError) as error:
        raise PredictionError(f"{source}: {error}" if is_path else str(error)) from error


def _load_object(source: Any, proxy_set: ProxySet, options: ReadOptions) -> Predictions:
    if isinstance(source, np.ndarray) and source.dtype.names:
        source = {name: source[name] for name in source.dtype.names}
    if hasattr(source, "to_frame") and not hasattr(source, "columns"):
        # A Series has image IDs in its index, which converting it to an array would ignore.
        source = source.to_frame()
    if is_table(source):
        require_table_support()
        # pyarrow takes longer to import than a full-size array takes to upload.
        from petrel.client.predictions.matching import match_predictions

        matched = match_predictions(source, proxy_set, options)
        predictions = Predictions(
            proxy_set,
            matched.values,
            int(matched.is_missing.sum()),
            matched.repeated_row_count,
            is_positional=isinstance(source, PositionalColumns),
        )
    else:
        probabilities = _convert_array(_to_array(source), proxy_set, options)
        predictions = Predictions(proxy_set, probabilities, is_positional=True)
    if not options.allow_partial and all(
        find_abstained_rows(row[None])[0] for row in predictions.probabilities
    ):
        raise PredictionError(
            "every value is empty or NaN; to abstain on everything, pass --allow-partial"
        )
    check_distributions(predictions.probabilities, proxy_set)
    return predictions


def _detach_tensors(source: Any) -> Any:
    """NumPy has no bfloat16, and cannot read a tensor that is on a GPU or has a gradient."""
    if is_row_sequence(source) and source and hasattr(source[0], "detach"):
        return list(map(_detach_tensors, source))
    if not hasattr(source, "detach") or not hasattr(source, "cpu"):
        return source
    tensor = source.detach().cpu()
    return np.asarray(tensor.float() if tensor.is_floating_point() else tensor)


def _to_array(source: Any) -> NDArray[Any]:
    if problem := describe_array_labels(source):
        raise PredictionError(problem)
    try:
        array = convert_with_masks(_detach_tensors(source))
    except ValueError as error:
        raise PredictionError("the predictions are not a rectangular array") from error
    except (TypeError, RuntimeError) as error:
        raise PredictionError(
            f"the predictions cannot be read as an array ({type(error).__name__}); expected one "
            "dense array or tensor, as torch.stack or to_dense returns"
        ) from error
    if array.dtype.kind != "f" and array.dtype.name != "bfloat16":
        raise PredictionError(
            f"dtype is {array.dtype}; expected floating-point probabilities, with NaN to abstain"
        )
    return np.asarray(np.ma.filled(array, np.nan))


def _convert_array(array: NDArray[Any], proxy_set: ProxySet, options: ReadOptions) -> Probabilities:
    if options.columns or options.ignored_columns or options.id_column:
        raise PredictionError("an array has no column names; remove the column options")
    image_count, finding_count = proxy_set.shape
    if finding_count == 1 and array.ndim == 1:
        array = array[:, np.newaxis]
    if array.shape != proxy_set.shape:
        remedy = "to send some images or findings only, use a table with image IDs, or NaN"
        if array.shape == (finding_count, image_count):
            remedy = "the array is transposed, so use predictions.T"
        elif array.size == 0:
            remedy = "the array is empty"
        raise PredictionError(
            f"shape is {array.shape}; expected (image_count, finding_count) = {proxy_set.shape}: "
            f"{remedy}"
        )
    probabilities = np.empty((finding_count, image_count), np.float16)
    block_row_count = max(1, BLOCK_CELL_COUNT // finding_count)
    for start in range(0, image_count, block_row_count):

        def describe_cell(row_index: int, column_index: int, start: int = start) -> str:
            finding = proxy_set.findings[column_index]
            return f"row {start + row_index}, column {column_index} ({finding!r})"

        rows = slice(start, start + block_row_count)
        block = convert_to_probabilities(array[rows], options.input_scale, describe_cell)
        probabilities[:, rows] = round_to_float16(block).T
    return probabilities

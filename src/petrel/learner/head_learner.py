"""The `Learner` of `petrel agent --model`."""

import hashlib
import logging
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from functools import partial
from itertools import compress
from pathlib import Path
from typing import Any

import msgspec
import numpy as np

from petrel.client.agent.learner import DetailedEvaluation, NoVoteError
from petrel.client.images.directory import ProxyImages
from petrel.client.images.files import ImageError, ImageFile
from petrel.client.proxy_set import ProxySet
from petrel.client.teachers.teacher import Teacher
from petrel.learner.cache import OutputCache
from petrel.learner.class_heads import compute_distributions, create_trainer, fit_teacher_heads
from petrel.learner.conversion import compute_backbone_digest, load_model
from petrel.learner.heads import Heads, load_heads, save_heads
from petrel.learner.labels import LabelTable
from petrel.learner.outputs import check_files, load_all_outputs
from petrel.learner.private_paths import resolve_paths
from petrel.learner.proxy_features import ProxyFeatures
from petrel.learner.recipe import MIN_LABEL_COUNT, HeadTrainer, Matrix
from petrel.learner.sources import ModelSource
from petrel.learner.split import SplitRecord
from petrel.learner.validation import compute_resampled_aurocs, has_both_classes
from petrel.protocol.codes import NAN_CODE
from petrel.protocol.label_types import MULTILABEL
from petrel.tables.columns import format_names
from petrel.tables.options import TableError

NO_VOTE_WARNING = "No finding has enough training labels, so the site does not vote."

logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class PrivateImages:
    values: Matrix
    labels: Matrix
    patient_ids: list[str]


@dataclass(frozen=True)
class TrainingData:
    findings: list[str]
    proxy: ProxyFeatures
    trainer: HeadTrainer
    is_voted: Matrix
    validation: PrivateImages
    validation_digest: str
    resolve_paths: Callable[[], list[str]]
    is_unreadable: Matrix
    warnings: list[str]


class HeadLearner:
    """It reads the images on first use, and again if the proxy set changes or an image arrives."""

    def __init__(
        self,
        source: ModelSource,
        cache_directory: Path,
        proxy_images: ProxyImages,
        read_labels: Callable[..., LabelTable],
        get_proxy_set: Callable[[], ProxySet],
        min_class_count: int = 1,
        split_path: Path | None = None,
    ) -> None:
        """`read_labels` receives the findings, and `has_classes` by name. Raises ModelError."""
        self.cache = OutputCache(load_model(source, cache_directory))
        self._source = source
        self._cache_directory = cache_directory
        self._proxy_images = proxy_images
        self._read_labels = read_labels
        self._get_proxy_set = get_proxy_set
        self._min_class_count = min_class_count
        self._split = SplitRecord(split_path)
        self._data: TrainingData | None = None
        self._heads: Heads | None = None

    def predict(self, proxy_set: ProxySet) -> Matrix:
        data = self._update_data(proxy_set.whole_set or proxy_set)
        if not data.is_voted.any():
            raise NoVoteError(NO_VOTE_WARNING)
        head = data.trainer.fit_upload_head(self._get_teacher_head(data))
        probabilities = data.proxy.compute_probabilities(head, proxy_set.whole_set_rows)
        probabilities[:, ~data.is_voted] = np.nan
        return probabilities

    def distill(self, teacher: Teacher) -> None:
        """A finding with few labels on readable images stays near its earlier fit."""
        data = self._update_data(teacher.proxy_set)
        proxy, previous_head = data.proxy, self._get_teacher_head(data)
        codes = teacher.codes[proxy.is_readable]
        counts = np.count_nonzero(codes == NAN_CODE, axis=0)
        unreadable_count = len(teacher.codes) - len(codes)
        head = fit_teacher_heads(
            proxy.features, codes, proxy.label_type, previous_head, counts, unreadable_count
        )
        self._heads = _fit_heads(data, head)

    def evaluate(self) -> DetailedEvaluation:
        data = self._get_data()
        head, images = (
            self._get_heads().select_findings(data.findings).deployed_head,
            data.validation,
        )
        scores = images.values @ head[:-1].astype(np.float32)
        if data.proxy.label_type != MULTILABEL:
            scores = compute_distributions(scores + head[-1], data.proxy.label_type)
        aurocs = compute_resampled_aurocs(scores, images.labels, images.patient_ids).tolist()
        is_validated = bool(has_both_classes(images.labels).any())
        return DetailedEvaluation(
            aurocs[0], aurocs[1:], data.validation_digest, data.warnings, is_validated
        )

    def save(self, directory: Path) -> None:
        heads = self._get_heads()
        self._split.store_keys()
        save_heads(heads, directory, self._source, self._cache_directory)

    def load(self, directory: Path) -> None:
        self._heads = load_heads(directory, self._source)

    def describe_model(self) -> dict[str, Any]:
        return {
            "backbone": {"name": self._source.name, "sha256": self._source.weights_sha256},
            "preprocessing": msgspec.to_builtins(self._source.preprocessing),
            "input_size": self.cache.model.input_size,
        }

    def _get_heads(self) -> Heads:
        if self._heads is None:
            data = self._get_data()
            self._heads = _fit_heads(data, self._get_teacher_head(data))
        return self._heads

    def _get_teacher_head(self, data: TrainingData) -> Matrix:
        if self._heads is None:
            return np.full((data.proxy.features.shape[1], len(data.findings)), np.nan)
        head = self._heads.select_findings(data.findings).teacher_head
        return data.proxy.projection.reduce_head(head)

    def _get_embedding_teacher_head(self) -> Matrix | None:
        return None if self._heads is None else self._heads.teacher_head

    def _get_data(self) -> TrainingData:
        return self._data or self._update_data(self._get_proxy_set())

    def _update_data(self, proxy_set: ProxySet) -> TrainingData:
        if self._data is None or not self._is_current(self._data, proxy_set):
            self._data = None  # Only one copy of the features is in memory.
            self._data = self._load_data(proxy_set)
        return self._data

    def _is_current(self, data: TrainingData, proxy_set: ProxySet) -> bool:
        try:
            all_paths = data.resolve_paths() if data.is_unreadable.any() else []
        except TableError as error:  # Files have changed, but the loaded images are still valid.
            logger.warning("The unreadable private images stay skipped: %s", error)
            all_paths = []
        paths = list(compress(all_paths, data.is_unreadable))
        return (
            data.proxy.is_current(proxy_set, self._get_embedding_teacher_head())
            and not check_files(self.cache, _list_files(paths), len(paths)).is_readable.any()
        )

    def _load_data(self, proxy_set: ProxySet) -> TrainingData:
        table = self._read_labels(proxy_set.findings, has_classes=proxy_set.has_classes)
        if table.unmapped_column_problem:
            logger.warning("In the labels, %s.", table.unmapped_column_problem)
        outputs = check_files(self.cache, _list_files(table.paths), len(table.paths))
        released_cache = self._cache_directory / compute_backbone_digest(self._source)
        is_training, is_validation = self._split.split_rows(
            table, outputs.image_keys, outputs.is_readable, released_cache if self._heads else None
        )
        outputs.log_errors("Ignoring the labels of")
        validation = self._load_private_images(table, is_validation, np.asarray)
        teacher_head = self._get_embedding_teacher_head()
        proxy = ProxyFeatures(proxy_set, self._proxy_images, self.cache, teacher_head)
        project_embeddings = proxy.projection.project_embeddings
        training = self._load_private_images(table, is_training, project_embeddings)
        trainer, is_voted = create_trainer(
            training.values,
            training.labels,
            proxy.sample_features,
            self._min_class_count,
            proxy_set.label_type,
        )
        if table.paths:
            counts = len(training.labels), len(validation.labels), len(set(validation.patient_ids))
            logger.info("Training on %d images, and validating on %d of %d patients.", *counts)
            if findings := list(compress(proxy_set.findings, ~is_voted)):
                logger.warning(
                    "Abstaining on %s: a vote needs %d training labels, with %d of each class.",
                    *(format_names(findings), MIN_LABEL_COUNT, self._min_class_count),
                )
        digest = hashlib.sha256(msgspec.json.encode([proxy_set.findings, validation.patient_ids]))
        digest.update(validation.labels.tobytes() + outputs.image_keys[is_validation].tobytes())
        warnings = _list_warnings(table, proxy_set.findings, training, validation)
        if table.paths and not is_voted.any():
            warnings.append(NO_VOTE_WARNING)
        for warning in warnings:
            logger.warning("%s", warning)
        return TrainingData(
            *(proxy_set.findings, proxy, trainer, is_voted, validation),
            validation_digest=digest.hexdigest(),
            resolve_paths=partial(resolve_paths, table.directory, table.path_cells),
            is_unreadable=~outputs.is_readable,
            warnings=warnings,
        )

    def _load_private_images(
        self, table: LabelTable, is_selected: Matrix, convert_block: Callable[[Matrix], Matrix]
    ) -> PrivateImages:
        rows = np.flatnonzero(is_selected)
        files = _list_files(table.paths[row] for row in rows)
        outputs = load_all_outputs(self.cache, files, len(rows), convert_block)
        if outputs.error_messages:
            raise ImageError(f"a private image has just changed: {outputs.error_messages[0]}")
        patient_ids = [table.patient_ids[row] for row in rows]
        return PrivateImages(outputs.values, table.labels[rows], patient_ids)


def _list_files(paths: Iterable[str]) -> Iterator[ImageFile]:
    return (ImageFile(path, path) for path in paths)


def _list_warnings(
    table: LabelTable, findings: list[str], training: PrivateImages, validation: PrivateImages
) -> list[str]:
    """Return the reasons why the score may not show which checkpoint is better."""
    warnings = [table.patient_column_problem] if table.patient_column_problem else []
    image_count = len(training.labels) + len(validation.labels)
    if unreadable_count := len(table.paths) - image_count:
        warnings.append(
            f"{unreadable_count:,} of {len(table.paths):,} private images are unreadable."
        )
    is_validated = has_both_classes(validation.labels)
    if table.paths and not is_validated.any():
        warnings.append(
            "No finding has a positive and a negative validation image, so each new checkpoint "
            "scores 0.5. Unless an earlier one has a higher score, best/ is the latest one without "
            "any validation. Add labelled patients."
        )
    elif names := list(compress(findings, ~is_validated & ~np.isnan(table.labels).all(axis=0))):
        warnings.append(
            f"The score omits {format_names(names)}, which lack a positive or a negative "
            "validation image."
        )
    if shared_ids := set(validation.patient_ids).intersection(training.patient_ids):
        warnings.append(
            f"{len(shared_ids):,} patients have both training and validation images, because the "
            "split predates their IDs, so the scores are too high. Move the agent's directory "
            "aside to split them again."
        )
    return warnings


def _fit_heads(data: TrainingData, teacher_head: Matrix) -> Heads:
    heads = teacher_head, data.trainer.fit_deployed_head(teacher_head)
    teacher_head, deployed_head = map(data.proxy.projection.expand_head, heads)
    return Heads(data.findings, teacher_head, deployed_head, data.proxy.label_type)

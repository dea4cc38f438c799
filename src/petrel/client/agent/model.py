"""A learner together with its checkpoints."""

import copy
import dataclasses
import logging
import math
from collections import Counter
from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager, nullcontext
from typing import Any

import msgspec
from msgspec.structs import replace

from petrel.client.agent.directory import (
    AgentDirectory,
    CheckpointReadError,
    DamagedCheckpointError,
)
from petrel.client.agent.learner import (
    DetailedEvaluation,
    Evaluation,
    Learner,
    LearnerError,
    translate_learner_errors,
)
from petrel.client.agent.lineage import Checkpoint, Lineage, add_checkpoint
from petrel.client.agent.provenance import Origin, TeacherRecord
from petrel.client.agent.round_images import load_round_scores
from petrel.client.errors import PredictionError
from petrel.client.predictions import Predictions
from petrel.client.proxy_set import ProxySet, ReturnedIdLists
from petrel.client.teachers.teacher import Teacher
from petrel.protocol.messages import Manifest

SCORE_TOLERANCE = 1e-6
DAMAGED_CHECKPOINT_REMEDY = ". If that directory is damaged, delete it; the agent then continues"
UNUSABLE_CHECKPOINT_WARNING = "A checkpoint is excluded from best/ until it loads at a start"
UNVERIFIED_SCORE_WARNING = (
    "The validation labels are gone, so best/ follows the earlier scores until they return."
)

logger = logging.getLogger(__name__)


class CheckpointedModel:
    """Each method starts from a saved checkpoint, so a failed call leaves no trace in the model.

    A returned lineage takes effect once the caller commits it. Methods raise LearnerError.
    """

    def __init__(self, learner: Learner, directory: AgentDirectory, max_count: int) -> None:
        self._checkpoint_warnings: list[str] = []
        self._evaluation_warnings: list[str] = []
        self._validation_digest = ""
        """That of the data on which the lineage's scores were computed."""
        self._failure_counts = Counter[int]()
        self._learner = learner
        self._directory = directory
        self._max_count = max_count
        self._loaded_number: int | None = None
        self._verified_best_number: int | None = None
        self._image_id_lists: ReturnedIdLists = {}

    @property
    def warnings(self) -> list[str]:
        return [*self._checkpoint_warnings, *self._evaluation_warnings]

    def prepare_lineage(self, lineage: Lineage) -> Lineage:
        """Save the initial model, or score every checkpoint on the current validation data.

        Without validation data, each keeps its score.

        An unusable earlier checkpoint keeps its score, and is not the best. The gain needs the
        initial checkpoint's score, so its failure is raised if another's score has changed,
        unless it is damaged: no retry would repair it. So is a read error of the best one.
        """
        if not lineage.checkpoints:
            return self._save_checkpoint(lineage, None)
        checkpoints: list[Checkpoint] = []
        errors = []
        has_changed, has_unverified_score, validation_digest = False, False, ""
        for checkpoint in reversed(lineage.checkpoints):
            try:
                evaluation = self._evaluate_checkpoint(checkpoint)
            except LearnerError as error:
                self._failure_counts[checkpoint.number] += 1
                is_needed = checkpoint == lineage.checkpoints[0] and has_changed
                is_needed |= checkpoint == lineage.best and isinstance(
                    error.__cause__, CheckpointReadError
                )
                should_retry = is_needed or self._failure_counts[checkpoint.number] == 1
                if checkpoint == lineage.latest or (should_retry and not _is_damage(error)):
                    raise
                errors.append(error)
                checkpoints.insert(0, replace(checkpoint, is_usable=False))
                continue
            score, validation_digest = evaluation.score, evaluation.validation_digest
            if not evaluation.is_validated:
                has_unverified_score |= checkpoint.score > score
                checkpoints.insert(0, replace(checkpoint, is_usable=True))
                continue
            if math.isclose(score, checkpoint.score, rel_tol=SCORE_TOLERANCE):
                score = checkpoint.score
            has_changed |= score != checkpoint.score
            checkpoint = replace(checkpoint, resampled_scores=evaluation.resampled_scores)
            checkpoints.insert(0, replace(checkpoint, score=score, is_usable=True))
        if has_changed:
            logger.info("The checkpoints' scores have changed.")
        self._validation_digest = validation_digest
        self._checkpoint_warnings = [f"{UNUSABLE_CHECKPOINT_WARNING}: {error}" for error in errors]
        if has_unverified_score:
            self._checkpoint_warnings.append(UNVERIFIED_SCORE_WARNING)
        for warning in self._checkpoint_warnings:
            logger.warning("%s", warning)
        return replace(lineage, checkpoints=checkpoints)

    def verify_best(self, lineage: Lineage) -> Lineage:
        """Mark the best checkpoint as unusable if it is damaged, or only the initial one loads.

        Otherwise `best` would offer the damage, and restore it after each deletion. Never raises.
        """
        initial = lineage.checkpoints[0]
        while (best := lineage.best).is_usable and best.number != self._verified_best_number:
            error: Exception | None = None
            try:
                self._directory.find_intact_copy(best)
            except CheckpointReadError:
                break  # `repair_copies` reports it.
            except DamagedCheckpointError as damage:
                error = damage
            if error is None and best != initial and self._find_load_error(best):
                if self._find_load_error(initial):
                    break
                error = self._find_load_error(best)
            if error is None:
                self._verified_best_number = best.number
                break
            self._checkpoint_warnings.append(f"{UNUSABLE_CHECKPOINT_WARNING}: {error}")
            logger.warning("%s", self._checkpoint_warnings[-1])
            checkpoints = [
                replace(each, is_usable=False) if each == best else each
                for each in lineage.checkpoints
            ]
            lineage = replace(lineage, checkpoints=checkpoints)
        return lineage

    def repair_copies(self, lineage: Lineage) -> None:
        """Replace the best checkpoint or its copy in `best`, whichever is damaged.

        Raises OSError or StateError. If both are, the next `verify_best` selects another.
        """
        checkpoint = lineage.best
        path = self._directory.get_checkpoint_path(checkpoint.number)
        try:
            intact_path = self._directory.find_intact_copy(checkpoint)
        except DamagedCheckpointError:
            self._verified_best_number = None
            raise
        if intact_path != path:
            logger.warning("%s is damaged; copying it from best/.", path)
            self._directory.restore_checkpoint(checkpoint.number)
        elif self._directory.is_best_damaged(checkpoint):
            logger.warning("best/ is damaged; copying it from %s.", path)
            self._directory.replace_best(lineage)

    def _find_load_error(self, checkpoint: Checkpoint) -> LearnerError | None:
        try:
            with self._use_checkpoint(checkpoint):
                return None
        except LearnerError as error:
            return error

    def predict_scores(self, checkpoint: Checkpoint | None, proxy_set: ProxySet) -> Predictions:
        """Without `checkpoint`, use the model that the learner has constructed."""
        # `distill` may shuffle the teacher's `image_ids`, or those of an earlier `predict`.
        proxy_set = copy.deepcopy(proxy_set)
        for each in filter(None, [proxy_set, proxy_set.whole_set]):
            each.share_image_ids(self._image_id_lists)
        model = self._use_checkpoint(checkpoint) if checkpoint else nullcontext()
        with model, self._translate_errors("predict"):
            scores = self._learner.predict(proxy_set)
            try:
                # The conversion of a lazy array runs the learner's code.
                predictions = load_round_scores(scores, proxy_set)
                predictions.require_unchanged_image_ids()
                return predictions
            except PredictionError as error:
                problem = str(error)
        raise LearnerError(f"predict returned invalid predictions: {problem}")

    def distill_teacher(
        self, lineage: Lineage, teacher: Teacher, record: TeacherRecord, origin: Origin
    ) -> Lineage:
        with self._use_checkpoint(lineage.latest):
            with self._translate_errors("distill"):
                self._learner.distill(teacher)
            with translate_learner_errors("saving the teacher's manifest"):
                self._directory.teacher_records.write_teacher(record, origin)
        self._loaded_number = None  # The learner holds a model that is not saved yet.
        return self._save_checkpoint(lineage, teacher.manifest)

    @contextmanager
    def _use_checkpoint(self, checkpoint: Checkpoint) -> Iterator[None]:
        loaded_number, self._loaded_number = self._loaded_number, None
        if loaded_number != checkpoint.number:
            self._load_checkpoint(checkpoint)
        yield
        self._loaded_number = checkpoint.number

    def _load_checkpoint(self, checkpoint: Checkpoint) -> None:
        path = self._directory.get_checkpoint_path(checkpoint.number)
        remedy = DAMAGED_CHECKPOINT_REMEDY if checkpoint.version_count else ""
        with self._translate_errors(f"load({path})", remedy):
            try:
                self._learner.load(self._directory.find_intact_copy(checkpoint))
            except (Exception, SystemExit):
                if checkpoint.number == self._verified_best_number:
                    self._verified_best_number = None
                raise

    def _evaluate_checkpoint(self, checkpoint: Checkpoint) -> DetailedEvaluation:
        with self._use_checkpoint(checkpoint):
            return self._evaluate_learner()

    def _evaluate_learner(self) -> DetailedEvaluation:
        with self._translate_errors("evaluate"):
            result = self._learner.evaluate()
            result = result if isinstance(result, Evaluation) else Evaluation(result)
            scores = [float(score) for score in (result.score, *result.resampled_scores)]
        for score in scores:
            if not math.isfinite(score):
                raise LearnerError(f"evaluate returned {score}; expected a finite number")
        details = result if isinstance(result, DetailedEvaluation) else DetailedEvaluation(0)
        self._evaluation_warnings = list(details.warnings)
        return dataclasses.replace(details, score=scores[0], resampled_scores=scores[1:])

    def _describe_model(self) -> dict[str, Any] | None:
        """A learner may use the name for another purpose, so only a JSON object counts."""
        if describe_model := getattr(self._learner, "describe_model", None):
            try:
                with self._translate_errors("describe_model"):
                    return msgspec.json.decode(msgspec.json.encode(describe_model()), type=dict)
            except LearnerError as error:
                logger.warning("provenance.json will not describe the model: %s", error)
        return None

    def _save_checkpoint(self, lineage: Lineage, manifest: Manifest | None) -> Lineage:
        evaluation, description = self._evaluate_learner(), self._describe_model()
        with self._translate_errors("save"):
            number = self._directory.find_unused_number(lineage)
            file_digests = self._directory.write_checkpoint(number, self._learner.save)
        if lineage.checkpoints:
            self._loaded_number = number
            if evaluation.validation_digest != self._validation_digest:
                lineage = self.prepare_lineage(lineage)
        self._validation_digest = evaluation.validation_digest
        return add_checkpoint(
            replace(lineage, next_number=number),
            *(manifest, evaluation.score, self._max_count, evaluation.resampled_scores),
            model_description=description,
            file_digests=file_digests,
        )

    def _translate_errors(self, call: str, remedy: str = "") -> AbstractContextManager[None]:
        learner_class = type(self._learner)
        name = f"{learner_class.__module__}:{learner_class.__name__}"
        return translate_learner_errors(f"{name}.{call}", remedy)


def _is_damage(error: LearnerError) -> bool:
    return isinstance(error.__cause__, DamagedCheckpointError)

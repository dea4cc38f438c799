"""The agent's loop: read the cluster's state, take one step, and retry what fails."""

import logging
import math
import time
from contextlib import suppress
from datetime import UTC, datetime
from functools import partial
from typing import Any

from msgspec.structs import replace

from petrel.client.agent.directory import AgentDirectory, Health
from petrel.client.agent.learner import Learner, LearnerError
from petrel.client.agent.lineage import (
    DEFAULT_CHECKPOINT_COUNT,
    Lineage,
    apply_retractions,
    drop_lost_checkpoints,
    filter_checkpoints,
)
from petrel.client.agent.model import CheckpointedModel
from petrel.client.agent.steps import Step, compute_retry_seconds, select_step
from petrel.client.enrolment import check_not_departed
from petrel.client.errors import (
    ArrayOrderError,
    HistoryForkError,
    ProblemError,
    RoundAbandonedError,
    SiteDepartedError,
    StateError,
    TeacherTimeoutError,
)
from petrel.client.history import HistoryChecker
from petrel.client.predictions import Predictions
from petrel.client.proxy_set import fetch_proxy_set_info
from petrel.client.site import Client
from petrel.client.site_report import list_lasting_problems
from petrel.client.teacher import Teacher
from petrel.client.teacher_reader import fetch_latest_manifest
from petrel.protocol.codes import NAN_CODE
from petrel.protocol.errors import ErrorCode, PetrelError
from petrel.protocol.messages import Manifest, Receipt, RoundInfo

MAX_WAIT_SECONDS = 60.0
"""No wait lasts longer before the agent looks for retractions and updates its health."""
MIN_WAIT_SECONDS = 0.2
MAX_LEARNER_ATTEMPT_COUNT = 4
NEW_PROXY_SET_WARNING = (
    "The cluster has a new proxy set; the agent continues on the accepted one. Fetch the images of "
    "`petrel proxy-set export --newest` (see `petrel proxy-set describe`), let the learner handle "
    "any added finding, and then run `petrel proxy-set accept`."
)

logger = logging.getLogger(__name__)


class AgentError(PetrelError):
    """The agent has stopped, because no retry can help."""


class _HistoryChangedError(Exception):
    """A retraction, a restore or a fork may have happened during the wait for a teacher."""


class Agent:
    """The caller must hold the directory's lock."""

    def __init__(
        self,
        client: Client,
        learner: Learner,
        directory: AgentDirectory,
        max_checkpoint_count: int = DEFAULT_CHECKPOINT_COUNT,
    ) -> None:
        self.state = directory.read_state()
        self.skipped_teacher_count = 0
        """The teachers on which every attempt of the learner failed."""
        self.storage_error: str | None = None
        """Set while the directory does not agree with `state`. The site votes regardless."""
        self.repair_error: str | None = None
        """Set while a damaged `best` cannot be replaced."""
        self._client = client
        self._history = HistoryChecker(client.transport, client.state)
        self._directory = directory
        self._model = CheckpointedModel(learner, directory, max_checkpoint_count)
        self._is_prepared = False
        self._predictions: Predictions | None = None
        self._finished_round_count = 0
        self._distill_error: str | None = None
        self._error: str | None = None
        self._warnings: list[str] = []

    def run_rounds(self, round_count: float = math.inf) -> None:
        """Return once the site's uploads have counted in `round_count` published rounds.

        Every failure is retried. A finite run raises AgentError instead if the cluster refuses the
        token, or the learner or the disk keeps failing.
        """
        failure_count = refusal_count = 0
        try:
            while self._finished_round_count < round_count:
                try:
                    self._run_step()
                    failure_count, refusal_count, self._error = 0, 0, None
                except (PetrelError, OSError) as error:
                    failure_count += 1
                    refusal_count += _is_refusal(error)
                    self._report_failure(error)
                    if isinstance(error, AgentError):
                        raise
                    if refusal_count >= MAX_LEARNER_ATTEMPT_COUNT and round_count < math.inf:
                        raise AgentError(f"stopped after {refusal_count} attempts") from error
                    is_fork = isinstance(error, HistoryForkError)
                    time.sleep(compute_retry_seconds(failure_count, is_fork))
            # The last teacher may have been retracted during the training.
            with suppress(PetrelError):
                self._check_history()
            if self._is_prepared:
                self._commit_state(lineage=self._model.verify_best(self.state.lineage))
                self._repair_best()
        finally:
            self._write_health("stopped")

    def _run_step(self) -> None:
        if not self._is_prepared:
            self._prepare_state()
        elif self.storage_error:
            self._store_state()
        latest = self._check_history()
        self._drop_missing_checkpoints()
        self._commit_state(lineage=self._model.verify_best(self.state.lineage))
        current = self._client.get_current_round()
        number = self.state.round or current.round
        receipt = self._find_receipt(number, current)
        step = select_step(number, receipt, current, self._predictions is not None)
        self._write_health(step.value)
        match step:
            case Step.PREDICT:
                self._predict_scores()
            case Step.WAIT_FOR_WINDOW:
                _wait_for_window(current)
            case Step.UPLOAD:
                # A retraction may have preceded the opening of `current`.
                self._check_history()
                if self._predictions is None:
                    return
                check_not_departed(self._client.transport)
                self._commit_state(round=number)
                saved = self._client.upload_predictions(self._predictions, round_number=number)
                self._predictions = None
                logger.info("The upload is saved in round %d.", saved.round)
            case Step.WAIT_FOR_TEACHER:
                self._commit_state(round=number)
                self._predictions = None
                with suppress(TeacherTimeoutError, RoundAbandonedError, _HistoryChangedError):
                    check = partial(_require_same_manifest, latest)
                    teacher = self._client.wait_for_teacher(number, MAX_WAIT_SECONDS, on_poll=check)
                    self._use_teacher(teacher)
            case Step.LEAVE_ROUND:
                logger.warning("Round %d %s.", number, "was abandoned" if receipt else "was missed")
                self._commit_state(round=None)

    def _find_receipt(self, round_number: int, current: RoundInfo) -> Receipt | None:
        """Return None too if a restore has lost the receipts of that finished round."""
        try:
            return self._client.get_receipt(round_number)
        except ProblemError as error:
            if error.code is not ErrorCode.NOT_FOUND or round_number >= current.round:
                raise
            return None

    def _prepare_state(self) -> None:
        self._write_health("starting")
        site = self._client.get_site()
        if (self.state.cluster_id, self.state.site) not in [
            (None, None),
            (site.cluster_id, site.site),
        ]:
            raise AgentError(
                f"{self._directory.path} belongs to the site {self.state.site!r} of the cluster "
                f"{self.state.cluster_id}; choose another with --agent-directory"
            )
        if self.state.lineage.checkpoints:
            # A poisoned model must leave `best` even if the learner fails from here on.
            self._check_history()
            self._drop_missing_checkpoints()
            self._store_state()
            self._repair_best()  # It needs the scores from before the new evaluation.
            self._commit_state(lineage=self._model.verify_best(self.state.lineage))
        lineage = self._model.prepare_lineage(self.state.lineage)
        self._commit_state(cluster_id=site.cluster_id, site=site.site, lineage=lineage)
        self._is_prepared = True

    def _repair_best(self) -> None:
        """It reads the whole model twice, so it runs once per round, and not at each step."""
        best, self.repair_error = self.state.lineage.best, None
        try:
            if self._directory.has_incomplete_copy(best.number):
                self._model.repair_copies(best)
        except (OSError, StateError) as error:
            self.repair_error = f"cannot repair {self._directory.best_path}: {error}"
            logger.error("%s", self.repair_error)

    def _drop_missing_checkpoints(self) -> None:
        """A rollback that was not committed has deleted them, or a person has."""
        recover, lineage = self._directory.recover_checkpoint, self.state.lineage
        if not recover(initial_number := lineage.checkpoints[0].number):
            raise AgentError(
                f"the initial checkpoint {self._directory.get_checkpoint_path(initial_number)} is "
                "missing; restore it, or move the agent's directory aside to start again"
            )
        remaining = filter_checkpoints(lineage, lambda each: recover(each.number))
        if remaining != lineage:
            logger.warning("Checkpoints are missing; the latest is %d.", remaining.latest.number)
            self._predictions = None
            self._commit_state(lineage=remaining)

    def _check_history(self) -> Manifest | None:
        """Return the cluster's latest manifest, even if it is older than the newest one seen.

        After a restore, the site must vote before a later version exists.
        """
        latest, document = fetch_latest_manifest(self._client.transport)
        try:
            self._roll_back(latest)
        finally:
            if latest is not None:
                self._history.record_latest(latest, document)
        return latest

    def _roll_back(self, latest: Manifest | None) -> None:
        """Raises HistoryForkError while the operator could still bring a missing version back."""
        if latest and latest.retractions:
            cause = f"retracted ({latest.retractions[-1].reason!r})"
            self._return_to(apply_retractions(self.state.lineage, latest.retractions), cause)
        signatures = (latest.signature, latest.parent_signature) if latest else ()

        def is_lost(manifest: Manifest) -> bool:
            return manifest.signature not in signatures and self._client.is_version_lost(manifest)

        self._return_to(drop_lost_checkpoints(self.state.lineage, is_lost), "lost by the cluster")

    def _return_to(self, lineage: Lineage, cause: str) -> None:
        if len(lineage.checkpoints) < len(self.state.lineage.checkpoints):
            self._predictions = None
            logger.warning(
                "Teacher versions were %s. Returning to checkpoint %d, which was trained on none "
                "of them; replace any copy of a later one.",
                cause,
                lineage.latest.number,
            )
            self._directory.delete_descendants(self.state.lineage, lineage.latest.number)
        self._commit_state(lineage=lineage)

    def _predict_scores(self) -> None:
        self._repair_best()
        proxy_set = self._client.get_proxy_set()
        self._warnings = list_lasting_problems(self._client.transport)
        if fetch_proxy_set_info(self._client.transport).id != proxy_set.id:
            logger.warning("%s", NEW_PROXY_SET_WARNING)
            self._warnings.append(NEW_PROXY_SET_WARNING)
        self._predictions = self._model.predict_scores(self.state.lineage, proxy_set)

    def _use_teacher(self, teacher: Teacher) -> None:
        self._roll_back(teacher.manifest)
        self._write_health("distilling")
        if teacher.version in self.state.lineage.versions or (teacher.codes == NAN_CODE).all():
            logger.warning("Teacher version %d has no new labels.", teacher.version)
            self._commit_state(round=None)
        elif not self._distill_teacher(teacher):
            logger.error("Skipping teacher version %d.", teacher.version)
            self.skipped_teacher_count += 1
            self._commit_state(round=None)
        self._finished_round_count += 1

    def _distill_teacher(self, teacher: Teacher) -> bool:
        """Return False if every attempt failed. The site then still votes in the next round."""
        for attempt_number in range(1, MAX_LEARNER_ATTEMPT_COUNT + 1):
            if attempt_number > 1:
                time.sleep(compute_retry_seconds(attempt_number - 1))
            try:
                lineage = self._model.distill_teacher(self.state.lineage, teacher)
                break
            except LearnerError as error:
                self._distill_error = str(error)
                self._report_failure(error)
        else:
            return False
        self._distill_error = None
        self._commit_state(
            lineage=lineage, round=None, last_round=teacher.round, last_round_at=datetime.now(UTC)
        )
        logger.info(
            "Version %d gave checkpoint %d, with score %.4f. The best is %d, with a gain of %+.4f.",
            *(teacher.version, lineage.latest.number, lineage.latest.score, lineage.best.number),
            lineage.best.score - lineage.checkpoints[0].score,
        )
        return True

    def _commit_state(self, **changes: Any) -> None:
        previous, self.state = self.state, replace(self.state, **changes)
        if self.state != previous:
            self._store_state()

    def _store_state(self) -> None:
        """Each step repeats a failed attempt."""
        try:
            self._directory.write_state(self.state)
            self._directory.update_derived_files(self.state.lineage)
            self.storage_error = None
        except (OSError, StateError) as error:
            self.storage_error = f"cannot update {self._directory.path}: {error}"
            logger.error("%s", self.storage_error)

    def _report_failure(self, error: Exception) -> None:
        self._error = str(error)
        cause = error.__cause__ if isinstance(error, LearnerError) else None
        logger.error("%s", error, exc_info=cause)
        self._write_health("retrying")

    def _write_health(self, activity: str) -> None:
        error = self._error or self._distill_error or self.storage_error or self.repair_error
        rounds = self.state.last_round, self.state.last_round_at
        warnings = [*self._warnings, *self._model.warnings]
        health = Health(error is None, activity, datetime.now(UTC), *rounds, error, warnings)
        try:
            self._directory.write_health(health)
        except OSError as write_error:
            logger.warning("Cannot write the health file: %s", write_error)


def _require_same_manifest(expected: Manifest | None, latest: Manifest | None) -> None:
    if latest != expected:
        raise _HistoryChangedError


def _wait_for_window(current: RoundInfo) -> None:
    delay_seconds = (current.opens_at - current.server_time).total_seconds()
    time.sleep(min(max(delay_seconds, MIN_WAIT_SECONDS), MAX_WAIT_SECONDS))


def _is_refusal(error: Exception) -> bool:
    """Whether only a change at the site can end the failure, as opposed to an outage."""
    is_denied = isinstance(error, ProblemError) and error.status in (401, 403)
    is_denied |= isinstance(error, SiteDepartedError)
    is_local = isinstance(error, ArrayOrderError | LearnerError | OSError | StateError)
    return is_denied or is_local or isinstance(error.__cause__, StateError)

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
from petrel.client.agent.learner import Learner, LearnerError, NoVoteError
from petrel.client.agent.lineage import (
    DEFAULT_CHECKPOINT_COUNT,
    Lineage,
    apply_retractions,
    drop_lost_checkpoints,
    filter_checkpoints,
)
from petrel.client.agent.model import CheckpointedModel
from petrel.client.agent.round_images import expand_predictions, select_round_images
from petrel.client.agent.set_selection import ProxySetSelector
from petrel.client.agent.steps import (
    AgentMode,
    Step,
    compute_retry_seconds,
    select_download_round,
    select_step,
)
from petrel.client.agent.teacher_records import build_origin, load_teacher_record
from petrel.client.enrolment import check_not_departed, check_open_task
from petrel.client.errors import (
    ArrayOrderError,
    HistoryForkError,
    ProblemError,
    RoundAbandonedError,
    SiteDepartedError,
    StateError,
    TaskClosedError,
    TeacherTimeoutError,
)
from petrel.client.images.directory import ProxyImages
from petrel.client.predictions import Predictions
from petrel.client.proxy_set import ProxySet
from petrel.client.site import Client
from petrel.client.site_report import list_lasting_problems
from petrel.client.teachers.history import HistoryChecker
from petrel.client.teachers.reader import fetch_latest_manifest
from petrel.client.teachers.teacher import Teacher
from petrel.protocol.codes import NAN_CODE
from petrel.protocol.errors import ErrorCode, PetrelError
from petrel.protocol.messages import Manifest, Receipt, RoundInfo

MAX_WAIT_SECONDS = 60.0
"""No wait lasts longer before the agent looks for retractions and updates its health."""
MIN_WAIT_SECONDS = 0.2
MAX_LEARNER_ATTEMPT_COUNT = 4
MISSED_PART_WARNING = "The round closed before `predict` had scored its part, so no vote counts."

logger = logging.getLogger(__name__)


class AgentError(PetrelError):
    """The agent has stopped, because no retry can help."""


class _HistoryChangedError(Exception):
    """A retraction, a restore or a fork may have happened during the wait for a teacher."""


class Agent:
    """The caller must hold the directory's lock. `proxy_images` are those that `learner` reads."""

    def __init__(
        self,
        client: Client,
        learner: Learner,
        directory: AgentDirectory,
        set_selector: ProxySetSelector,
        max_checkpoint_count: int = DEFAULT_CHECKPOINT_COUNT,
        mode: AgentMode = AgentMode.TRAIN,
        proxy_images: ProxyImages | None = None,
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
        self._mode = mode
        self._proxy_images = proxy_images
        self._set_selector = set_selector
        self._last_version = 0
        self._is_prepared = False
        self._predictions: Predictions | None = None
        self._predicted_part_id: str | None = None
        """None if the predictions cover the whole set, which counts in any round."""
        self._missed_part_count = 0
        """Since the last saved upload."""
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
                self._verify_best()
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
        self._verify_best()
        current = self._client.get_current_round()
        if self._mode is AgentMode.DOWNLOAD_ONLY:
            self._run_download_step(latest, current)
            return
        try:
            self._run_voting_step(latest, current)
        except LearnerError as error:
            if self._mode is not AgentMode.TRAIN or not isinstance(error.__cause__, NoVoteError):
                raise
            self._run_download_step(latest, current)

    def _run_download_step(self, latest: Manifest | None, current: RoundInfo) -> None:
        used_versions = [*self.state.lineage.versions, self._last_version]
        self._warnings = []
        self._select_proxy_set()
        self._write_health(Step.WAIT_FOR_TEACHER.value)
        self._wait_for_teacher(select_download_round(latest, current, used_versions), latest)

    def _run_voting_step(self, latest: Manifest | None, current: RoundInfo) -> None:
        number = self.state.round or current.round
        receipt = self._find_receipt(number, current)
        if self._predictions is not None and self._predicted_part_id not in (None, current.part):
            self._predictions = None
            if self.state.round is None:
                self._leave_missed_part(latest)
                return
        step = select_step(number, receipt, current, self._predictions is not None)
        self._write_health(step.value)
        match step:
            case Step.PREDICT:
                self._predict_scores(current.part)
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
                # Equal predictions first resolve an upload that a kill left in an earlier round.
                if saved.round == number:
                    self._predictions, self._missed_part_count = None, 0
                    logger.info("The upload is saved in round %d.", number)
            case Step.WAIT_FOR_TEACHER:
                self._commit_state(round=number)
                self._predictions = None
                self._wait_for_teacher(number, latest)
            case Step.LEAVE_ROUND:
                logger.warning("Round %d %s.", number, "was abandoned" if receipt else "was missed")
                self._commit_state(round=None)

    def _leave_missed_part(self, latest: Manifest | None) -> None:
        """A site that is too slow for every part still trains, after every second miss.

        The prediction after the first miss starts as early in its round as it can.
        """
        logger.warning(MISSED_PART_WARNING)
        self._missed_part_count += 1
        if self._missed_part_count % 2:
            return
        used_versions = [*self.state.lineage.versions, self._last_version]
        if self._mode is AgentMode.TRAIN and latest and latest.version not in used_versions:
            self._wait_for_teacher(latest.round, latest, is_round_counted=False)

    def _wait_for_teacher(
        self, round_number: int, latest: Manifest | None, is_round_counted: bool = True
    ) -> None:
        try:
            check = partial(_require_same_manifest, latest)
            teacher = self._client.wait_for_teacher(round_number, MAX_WAIT_SECONDS, on_poll=check)
        except (TeacherTimeoutError, _HistoryChangedError):
            return
        except RoundAbandonedError:
            check_open_task(self._client.transport)
            return
        self._use_teacher(teacher.confirm_order(), is_round_counted)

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
        if self.state.site and self.state.task != self._client.task:
            raise AgentError(
                f"the agent's directory belongs to the task {self.state.task}; choose another "
                "with --agent-directory"
            )
        if (self.state.cluster_id, self.state.site) not in [
            (None, None),
            (site.cluster_id, site.site),
        ]:
            raise AgentError(
                f"{self._directory.path} belongs to the site {self.state.site!r} of the cluster "
                f"{self.state.cluster_id}; choose another with --agent-directory"
            )
        if site.is_download_only:
            if self._mode is AgentMode.PREDICT_ONLY:
                raise AgentError(f"the site {site.site!r} is download-only, so it cannot vote")
            self._mode = AgentMode.DOWNLOAD_ONLY
        if self.state.lineage.checkpoints:
            # A poisoned model must leave `best` even if the learner fails from here on.
            self._check_history()
            self._drop_missing_checkpoints()
            self._add_missing_teachers()
            self._store_state()
        self._refresh_images()
        self._set_selector.select_proxy_set()
        self._repair_best()
        self._verify_best()
        lineage = self.state.lineage
        if self._mode is not AgentMode.PREDICT_ONLY:
            lineage = self._model.prepare_lineage(lineage)
        self._commit_state(
            cluster_id=site.cluster_id,
            task=self._client.task,
            site=site.site,
            lineage=lineage,
            proxy_set_id=self._set_selector.selected_id,
        )
        self._is_prepared = True

    def _add_missing_teachers(self) -> None:
        origin = build_origin(self._client, self.state.site, self.state.cluster_id)
        records, versions = self._directory.teacher_records, self.state.lineage.versions
        try:
            if missing := [each for each in versions if records.find_teacher(each) is None]:
                self._directory.delete_provenance()
                records.fetch_teachers(self._client, missing, origin)
        except (OSError, PetrelError) as error:
            logger.warning("provenance.json lacks manifests until the next start: %s", error)

    def _refresh_images(self) -> None:
        if self._proxy_images is not None:
            self._proxy_images.refresh_index(self._client)

    @property
    def _uses_checkpoints(self) -> bool:
        """A predict-only agent applies retractions to earlier checkpoints, but loads none."""
        return self._mode is not AgentMode.PREDICT_ONLY and bool(self.state.lineage.checkpoints)

    def _verify_best(self) -> None:
        if self._uses_checkpoints:
            self._commit_state(lineage=self._model.verify_best(self.state.lineage))

    def _repair_best(self) -> None:
        """It reads the whole model twice, so it runs once per round, and not at each step."""
        if not self._uses_checkpoints:
            return
        self.repair_error = None
        try:
            self._model.repair_copies(self.state.lineage)
        except (OSError, StateError) as error:
            self.repair_error = f"cannot repair {self._directory.best_path}: {error}"
            logger.error("%s", self.repair_error)

    def _drop_missing_checkpoints(self) -> None:
        """A rollback that was not committed has deleted them, or a person has."""
        recover, lineage = self._directory.recover_checkpoint, self.state.lineage
        if not lineage.checkpoints:
            return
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
        served = fetch_latest_manifest(self._client.transport)
        latest = served.manifest if served else None
        try:
            self._roll_back(latest)
        finally:
            if served is not None:
                self._history.record_latest(served)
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

    def _predict_scores(self, part_id: str | None) -> None:
        self._repair_best()
        self._refresh_images()
        self._warnings = list_lasting_problems(self._client.transport)
        proxy_set = self._select_proxy_set()
        checkpoint = self.state.lineage.latest if self._uses_checkpoints else None
        if part_id is not None:
            proxy_set = select_round_images(proxy_set, self._client.get_proxy_set(part_id))
        predictions = self._model.predict_scores(checkpoint, proxy_set)
        self._predictions = expand_predictions(predictions)
        self._predicted_part_id = part_id if predictions.proxy_set.whole_set else None

    def _select_proxy_set(self) -> ProxySet:
        proxy_set, warning = self._set_selector.select_proxy_set()
        self._commit_state(proxy_set_id=proxy_set.id)
        if warning:
            logger.warning("%s", warning)
            self._warnings.append(warning)
        return proxy_set

    def _use_teacher(self, teacher: Teacher, is_round_counted: bool) -> None:
        self._roll_back(teacher.manifest)
        if self._mode is AgentMode.PREDICT_ONLY:
            self._commit_round(self.state.lineage, teacher)
        elif teacher.version in self.state.lineage.versions or (teacher.codes == NAN_CODE).all():
            logger.warning("Teacher version %d has no new labels.", teacher.version)
            self._commit_state(round=None)
        elif not self._distill_teacher(teacher, is_round_counted):
            logger.error("Skipping teacher version %d.", teacher.version)
            self.skipped_teacher_count += 1
            self._commit_state(round=None)
        self._last_version = teacher.version
        self._finished_round_count += is_round_counted

    def _commit_round(self, lineage: Lineage, teacher: Teacher) -> None:
        self._commit_state(
            lineage=lineage, round=None, last_round=teacher.round, last_round_at=datetime.now(UTC)
        )

    def _distill_teacher(self, teacher: Teacher, is_round_counted: bool) -> bool:
        """Return False if every attempt failed. The site then still votes in the next round."""
        self._write_health("distilling")
        if self._mode is AgentMode.DOWNLOAD_ONLY:
            self._repair_best()
        self._refresh_images()
        images = self._proxy_images.signed_index if self._proxy_images else None
        record = replace(load_teacher_record(self._client, teacher.manifest), proxy_images=images)
        origin = build_origin(self._client, self.state.site, self.state.cluster_id)
        for attempt_number in range(1, MAX_LEARNER_ATTEMPT_COUNT + 1):
            if attempt_number > 1:
                time.sleep(compute_retry_seconds(attempt_number - 1))
            try:
                lineage = self._model.distill_teacher(self.state.lineage, teacher, record, origin)
                break
            except LearnerError as error:
                self._distill_error = str(error)
                self._report_failure(error)
        else:
            return False
        self._distill_error = None
        if is_round_counted:
            self._commit_round(lineage, teacher)
        else:
            self._commit_state(lineage=lineage)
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
            if self.state.lineage.checkpoints:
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
        warnings += [MISSED_PART_WARNING] if self._missed_part_count else []
        if self._proxy_images and self._proxy_images.warning:
            warnings.append(self._proxy_images.warning)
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
    causes = error, error.__cause__
    is_denied = any(isinstance(e, ProblemError) and e.status in (401, 403) for e in causes)
    is_denied |= isinstance(error, SiteDepartedError | TaskClosedError)
    is_local = isinstance(error, ArrayOrderError | LearnerError | OSError | StateError)
    return is_denied or is_local or isinstance(error.__cause__, StateError)

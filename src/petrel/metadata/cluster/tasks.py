"""The transactions that add and close tasks, and a summary of each task."""

from datetime import datetime

from msgspec.structs import replace

from petrel.aggregation.partial_rounds import check_image_fraction
from petrel.etcd.transaction import Snapshot, Transaction
from petrel.metadata import records
from petrel.metadata.access.audit_log import record_action
from petrel.metadata.access.enrolment import read_newest_round
from petrel.metadata.cluster.task_views import list_task_transactions
from petrel.metadata.recovery.high_water_marks import get_current_privacy, get_next_version
from petrel.metadata.recovery.lost_changes import is_recovery_unconfirmed
from petrel.metadata.rounds import transitions
from petrel.metadata.rounds.queries import (
    RoundRule,
    get_expected_sites,
    get_newest_round,
    list_backlog,
)
from petrel.metadata.teachers.publication import get_latest_teacher, get_latest_version
from petrel.protocol.errors import ConflictError, NotFoundError, UnavailableError
from petrel.protocol.label_types import LABEL_SETTINGS, apply_label_type
from petrel.protocol.operator.access import KeyGeneration
from petrel.protocol.operator.tasks import NewTask, TaskDetails, TaskSelection
from petrel.protocol.settings import (
    Settings,
    apply_new_values,
    check_task_settings,
    flatten_settings,
)
from petrel.protocol.tasks import DEFAULT_TASK, MAX_TASK_COUNT, check_task_name


def add_task(
    transaction: Transaction, request: NewTask, rule: RoundRule, actor: str, now: datetime
) -> None:
    """Create the task without sites, and open its round 1. Idempotent. Raises ApiError."""
    name, task = check_task_name(request.name), records.Task(request.proxy_set)
    settings, view = apply_new_values(Settings(), request.settings), transaction.select_task(name)
    finding_count = len(request.proxy_set.findings)
    aggregation = apply_label_type(settings.aggregation, request.label_type, finding_count)
    settings = replace(settings, aggregation=aggregation)
    check_task_settings(name, settings)
    check_image_fraction(request.proxy_set.image_count, settings)
    stored = transaction.get(records.TASKS, name)
    if stored == task and view.get(records.SETTINGS) == settings:
        return
    if stored or name == DEFAULT_TASK:
        raise ConflictError(f"a task is already named {name}; a name is never reused")
    if len(list_task_transactions(transaction)) >= MAX_TASK_COUNT:
        raise ConflictError(f"the cluster has the maximum of {MAX_TASK_COUNT} tasks")
    if transaction.get(records.FORK):
        raise ConflictError("the cluster may lack its newest keys; acknowledge the fork first")
    transaction.put(records.TASKS, name, task)
    transaction.put(records.TASK_COUNT, "", transaction.snapshot.count_records(records.TASKS) + 1)
    view.put(records.FIRST_START, "", now)
    view.put(records.SETTINGS, "", settings)
    view.put(records.KEYS, "", _select_generations(transaction, request))
    transitions.open_round(view, 1, settings, rule, now)
    values = flatten_settings(settings)
    details = {
        "proxy_set": request.proxy_set.id,
        "settings": {n: values[n] for n in (*request.settings, *LABEL_SETTINGS) if n in values},
    }
    record_action(transaction, now, actor, "task.add", task=name, **details)


def close_task(
    transaction: Transaction, request: TaskSelection, rule: RoundRule, actor: str, now: datetime
) -> None:
    """Abandon the open round, and refuse uploads for ever. Idempotent. Raises ApiError."""
    name = request.name
    if name == DEFAULT_TASK:
        raise ConflictError("the default task cannot be closed; `petrel round pause` stops it")
    if (task := transaction.get(records.TASKS, check_task_name(name))) is None:
        raise NotFoundError(f"no task is named {name}")
    if task.closed_at is None:
        view = transaction.select_task(name)
        transitions.abandon_round(view, read_newest_round(view).number, rule, actor, now)
        last_version = _bound_last_version(view.snapshot, request.last_version)
        transaction.put(
            records.TASKS, name, replace(task, closed_at=now, last_version=last_version)
        )
        record_action(transaction, now, actor, "task.close", task=name)
    elif request.last_version is not None and request.last_version > task.last_version:
        # A retraction has published a version since the closure.
        snapshot = transaction.select_task(name).snapshot
        last_version = _bound_last_version(snapshot, request.last_version)
        transaction.put(records.TASKS, name, replace(task, last_version=last_version))


def _bound_last_version(snapshot: Snapshot, recorded_version: int | None) -> int:
    """Without `recorded_version`, any lost history may have published in the task."""
    backlog_count = len(list_backlog(snapshot))
    last_version = get_next_version(snapshot) - 1 + backlog_count
    if recorded_version is None:
        return last_version + (snapshot.get(records.FORK) is not None)
    return max(recorded_version, last_version if backlog_count else get_latest_version(snapshot))


def describe_task(snapshot: Snapshot) -> TaskDetails:
    task, number = snapshot.get(records.TASKS, snapshot.task), get_newest_round(snapshot).number
    manifest = latest.manifest if (latest := get_latest_teacher(snapshot)) else None
    privacy = get_current_privacy(snapshot, manifest)
    own_keys, newest_keys = (
        [generation.fingerprint for generation in view.get(records.KEYS) or []][-1:]
        for view in (snapshot, snapshot.select_task(DEFAULT_TASK))
    )
    return TaskDetails(
        snapshot.task,
        task.closed_at if task else None,
        snapshot.get(records.PAUSE) is not None,
        is_recovery_unconfirmed(snapshot),
        own_keys == newest_keys,
        number,
        len(get_expected_sites(snapshot, number)),
        snapshot.count_records(records.UPLOADS.select_round(number)),
        manifest.version if manifest else None,
        privacy.cumulative_rho + privacy.unconfirmed_rho if privacy else 0.0,
        [generation.signing_key for generation in (snapshot.get(records.KEYS) or [])[1:]],
        snapshot.get(records.FORK) is not None,
        task.last_version if task else 0,
    )


def _select_generations(transaction: Transaction, request: NewTask) -> list[KeyGeneration]:
    """Credentials have the first generation, so a later one must succeed it from round 1."""
    if not (generations := transaction.get(records.KEYS)):
        raise UnavailableError("the cluster has not recorded its keys yet")
    if len(generations) == 1:
        return generations
    newest = request.generation
    if (
        newest is None
        or newest.fingerprint != generations[-1].fingerprint
        or (newest.signing_key.task, newest.signing_key.first_round) != (request.name, 1)
    ):
        raise ConflictError("generation is not the newest one, endorsed for the task's round 1")
    return [generations[0], newest]

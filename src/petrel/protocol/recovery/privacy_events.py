"""The cluster directory's write-ahead record of whatever speeds up the privacy loss.

It survives the loss of etcd, so a restore or an acknowledged fork can charge the lost history for
it. Each event is a file named by its content, so a repeated command records it once.
"""

import hashlib
from collections.abc import Mapping
from datetime import datetime
from pathlib import Path
from typing import Annotated, Any, Literal

import msgspec

from petrel.files.atomic_writes import replace_private_file
from petrel.files.directories import create_directory
from petrel.protocol.credentials import CredentialsError

EVENTS_DIRECTORY = "privacy-events"
SPENDING_SETTINGS = (
    "aggregation.noise_sigma_logits",
    "aggregation.clip_radius_logits",
    "round.period_seconds",
)
CLASS_COUNT_SETTING = "aggregation.class_count"
"""The first event of a further task has it too, since no other record of that task may survive."""


class PrivacyEvent(msgspec.Struct, frozen=True, omit_defaults=True):
    """New `settings`, a close before the window, or a retraction that repeats first releases.

    It affects only the versions after those of the rounds before `round`.
    """

    round: int
    settings: dict[str, float] = {}
    is_early_close: bool = False
    retracted_version: int | None = None
    task_added_at: Annotated[datetime, msgspec.Meta(tz=True)] | None = None


class _EventFile(msgspec.Struct):
    format_version: Literal[1]
    event: PrivacyEvent


def select_spending_settings(values: Mapping[str, Any]) -> dict[str, Any]:
    """Return those of the dotted names that determine the privacy loss per unit of time."""
    return {name: values[name] for name in SPENDING_SETTINGS if name in values}


def record_privacy_event(cluster_path: Path, event: PrivacyEvent) -> None:
    """Raises CredentialsError."""
    content = msgspec.json.encode(_EventFile(1, event)) + b"\n"
    directory = cluster_path / EVENTS_DIRECTORY
    try:
        create_directory(directory)
        name = f"{event.round}-{hashlib.sha256(content).hexdigest()[:16]}.json"
        replace_private_file(directory / name, content)
    except OSError as error:
        raise CredentialsError(
            f"cannot write {directory}, where a restore finds this change's privacy loss: {error}"
        ) from error


def read_privacy_events(cluster_path: Path) -> list[PrivacyEvent]:
    """Raises CredentialsError."""
    events = []
    for path in sorted((cluster_path / EVENTS_DIRECTORY).glob("[0-9]*.json")):
        try:
            events.append(msgspec.json.decode(path.read_bytes(), type=_EventFile).event)
        except (OSError, msgspec.DecodeError) as error:
            raise CredentialsError(f"cannot read {path}: {error}") from error
    return events

"""The numbers, the keys and the privacy loss that never go backwards, even if stored data does.

Each recovery adds a record to LOST_HISTORIES. Every later number and privacy loss comes from the
getters of this module.
"""

import math
from collections.abc import Mapping
from datetime import UTC, datetime

from msgspec.structs import replace

from petrel.etcd.transaction import Snapshot
from petrel.metadata import records
from petrel.metadata.cluster.task_views import list_task_snapshots
from petrel.protocol import accounting
from petrel.protocol.errors import ConflictError
from petrel.protocol.messages import Manifest, PrivacyParameters
from petrel.protocol.recovery.forks import HighWaterMarks, LostHistory
from petrel.protocol.signing_keys import SigningKey

CLOCK_EPOCH = datetime(2025, 1, 1, tzinfo=UTC)
NUMBER_GAP = 1000
MAX_NUMBER = 2 * 10**9
"""The API and the key index store numbers in 31 bits. The clock reaches this one in 2088."""


def get_next_version(snapshot: Snapshot) -> int:
    """Return the first number that neither this history nor a lost one has used."""
    used = [snapshot.get(records.LATEST_VERSION) or 0]
    used += [lost.last_version for lost in snapshot.get_all(records.LOST_HISTORIES).values()]
    if (fork := snapshot.get(records.UNCONFIRMED_FORK)) is not None:
        used.append(skip_numbers(fork.seen_version, fork.detected_at))
    return max(used) + 1


def get_next_round(snapshot: Snapshot) -> int:
    """Return the first number that neither this history nor a reported lost one has used."""
    last_round = get_last_round(snapshot)
    if (fork := snapshot.get(records.FORK)) is not None and fork.seen_round:
        last_round = max(last_round, skip_numbers(fork.seen_round, fork.detected_at))
    return last_round + 1


def get_last_lost_round(snapshot: Snapshot) -> int:
    """The versions of the endpoint list continue after this number too."""
    lost_histories = snapshot.get_all(records.LOST_HISTORIES).values()
    return max((lost.last_round for lost in lost_histories), default=0)


def get_history_id(snapshot: Snapshot) -> str:
    """Return the ID that the last recovery drew, or "" before the first one."""
    return (snapshot.get(records.HISTORY_IDS) or [""])[-1]


def add_lost_privacy(
    snapshot: Snapshot, privacy: PrivacyParameters, parent: Manifest | None
) -> PrivacyParameters:
    """Add the loss of the lost histories that `parent`, which `privacy` extends, lacks."""
    included_rho = parent.privacy.lost_history_rho if parent else 0.0
    lost_rho = _sum_lost_rho(snapshot)
    cumulative_rho = privacy.cumulative_rho + (lost_rho - included_rho)
    return replace(
        privacy,
        cumulative_rho=cumulative_rho,
        lost_history_rho=lost_rho,
        unconfirmed_rho=_get_unconfirmed_rho(snapshot),
    )


def get_current_privacy(snapshot: Snapshot, latest: Manifest | None) -> PrivacyParameters | None:
    """Return the ledger of `latest` and all lost histories; None if no privacy is lost."""
    if latest is not None:
        return add_lost_privacy(snapshot, latest.privacy, latest)
    settings, lost_rho = snapshot.get(records.SETTINGS), _sum_lost_rho(snapshot)
    unconfirmed_rho = _get_unconfirmed_rho(snapshot)
    if settings is None or not (lost_rho or unconfirmed_rho):
        return None
    privacy = accounting.describe_lost_privacy(settings.aggregation, lost_rho)
    return replace(privacy, unconfirmed_rho=unconfirmed_rho)


def find_lost_history(snapshot: Snapshot, version: int) -> LostHistory | None:
    """Return the newest that has `version`. The record of a lost archive page has no round."""
    histories = snapshot.get_all(records.LOST_HISTORIES).values()
    matches = [lost for lost in histories if lost.first_version <= version <= lost.last_version]
    return max(matches, key=lambda lost: lost.last_round, default=None)


def is_in_lost_page(snapshot: Snapshot, version: int) -> bool:
    """Whether the version is of this history, but a restore has lost its archived record."""
    lost = find_lost_history(snapshot, version)
    return lost is not None and lost.last_round == 0


def is_key_in_use(snapshot: Snapshot, public_key: str) -> bool:
    generations = snapshot.get(records.KEYS) or []
    return any(generation.signing_key.public_key == public_key for generation in generations)


def is_key_unknown(snapshot: Snapshot, successor_key: str) -> bool:
    """Whether a key that succeeds the first one proves that etcd has lost records.

    A rotation stages its key in etcd before it writes any secrets.toml. A restore does not, and a
    task that is added later lacks the generations before the newest.
    """
    is_staged = snapshot.get(records.STAGED_KEYS, successor_key) is not None
    return not (
        is_staged or any(is_key_in_use(v, successor_key) for v in list_task_snapshots(snapshot))
    )


def is_rotation_lost(
    snapshot: Snapshot, key: SigningKey, replaced_keys: Mapping[str, str | None]
) -> bool:
    """Whether the endorsed `key` may have retired the newest generation of `snapshot`.

    `replaced_keys` has the public keys of secrets.toml in order, each with the lost key that it
    was generated to succeed. A recovery reinstates the newest of them under a higher first round,
    so first rounds order only the generations that this history has generated.
    """
    generations = [each.signing_key for each in snapshot.get(records.KEYS) or []]
    used_keys, earlier_keys = {each.public_key for each in generations}, set[str | None]()
    for public_key, replaced_key in replaced_keys.items():
        earlier_keys |= {public_key, replaced_key}
        if public_key in used_keys and key.public_key in earlier_keys:
            return False
    if key.public_key in used_keys:
        return False
    recovery_rounds = {h.last_round + 1 for h in snapshot.get_all(records.LOST_HISTORIES).values()}

    def is_generated_later(generation: SigningKey) -> bool:
        if generation.first_round in recovery_rounds and not (
            replaced_keys.get(generation.public_key)
            and snapshot.get(records.STAGED_KEYS, generation.public_key)
        ):
            return False
        return any(key.first_round < number <= generation.first_round for number in recovery_rounds)

    return not any(map(is_generated_later, generations))


def get_clock_number(time: datetime) -> int:
    """Return a number above those of every history that averages under one round per second.

    That includes a history which itself began at the clock's number of an earlier time.
    """
    return int((time - CLOCK_EPOCH).total_seconds())


def skip_numbers(last_used_number: int, now: datetime) -> int:
    """Return the last number that a recovery at `now` gives up. Raises CONFLICT."""
    if last_used_number > MAX_NUMBER:
        raise ConflictError(
            f"the lost history is estimated to reach number {last_used_number:,}; expected at most "
            f"{MAX_NUMBER:,}. Give its length explicitly"
        )
    clock_number = get_clock_number(now)
    return clock_number if clock_number > last_used_number else last_used_number + NUMBER_GAP


def get_marks_after(
    snapshot: Snapshot, latest: Manifest | None, lost: LostHistory, now: datetime
) -> HighWaterMarks:
    """Return what the cluster directory records once `lost` is added to `snapshot`."""
    cumulative_rho = get_cumulative_rho(snapshot, latest) + lost.rho
    return HighWaterMarks(now, lost.last_round, lost.last_version, cumulative_rho)


def get_cumulative_rho(snapshot: Snapshot, manifest: Manifest | None) -> float:
    if manifest is None:
        return _sum_lost_rho(snapshot)
    return add_lost_privacy(snapshot, manifest.privacy, manifest).cumulative_rho


def _get_unconfirmed_rho(snapshot: Snapshot) -> float:
    forks = map(snapshot.get, (records.FORK, records.UNCONFIRMED_FORK))
    return math.fsum(fork.get_rho() for fork in forks if fork)


def _sum_lost_rho(snapshot: Snapshot) -> float:
    return math.fsum(lost.rho for lost in snapshot.get_all(records.LOST_HISTORIES).values())


def get_last_round(snapshot: Snapshot) -> int:
    return max([*map(int, snapshot.get_all(records.ROUNDS)), get_last_lost_round(snapshot)])

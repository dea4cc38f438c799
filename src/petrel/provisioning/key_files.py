"""The generations of the cluster secret and the signing key in a cluster directory."""

from datetime import UTC, datetime, timedelta
from pathlib import Path

import msgspec

from petrel.client.errors import ProblemError
from petrel.client.operator import OperatorClient
from petrel.files.atomic_writes import replace_private_file
from petrel.files.directories import sync_directory
from petrel.protocol.operator.access import KeyGeneration, KeyStaging
from petrel.protocol.operator.tasks import TaskDetails
from petrel.protocol.tasks import DEFAULT_TASK, format_task_option
from petrel.provisioning.cluster_directory import list_node_paths, read_authorities
from petrel.server.config import SECRETS_FILE, ConfigError, KeyPair, NodeSecrets, read_secrets

UNFINISHED_ROTATION_FILE = "unfinished-rotation.json"
MAX_UNFINISHED_AGE = timedelta(minutes=15)
"""A later run, or one in a later round, may be the response to a leak of the staged keys."""


class _UnfinishedRotation(msgspec.Struct, frozen=True):
    """The keys of a run that has not reported success, and the round that was open then."""

    public_key: str
    generated_at: datetime
    round_number: int = 0


def read_newest_secrets(cluster_path: Path) -> NodeSecrets:
    """An interrupted `write_secrets` leaves some nodes with fewer generations."""
    return max(map(read_secrets, list_node_paths(cluster_path)), key=lambda s: len(s.pairs))


def write_secrets(cluster_path: Path, secrets: NodeSecrets) -> None:
    """Raises ConfigError, having written nothing, if a node's file would lose a generation."""
    node_paths, kept_keys = list_node_paths(cluster_path), {p.public_key for p in secrets.pairs}
    for node_path in node_paths:
        if dropped_keys := {pair.public_key for pair in read_secrets(node_path).pairs} - kept_keys:
            raise ConfigError(
                f"{node_path / SECRETS_FILE} has the key {min(dropped_keys)}, which another node's "
                "file lacks. Give every node the file with all the keys that the cluster has used"
            )
    try:
        for node_path in node_paths:
            replace_private_file(node_path / SECRETS_FILE, msgspec.toml.encode(secrets))
    except OSError as error:
        raise ConfigError(f"cannot write the keys in {cluster_path}: {error}") from error


def rotate_keys(
    cluster_path: Path, client: OperatorClient, should_continue: bool = False
) -> tuple[KeyGeneration, datetime | None]:
    """Return the generation of the next round, and its time if an unfinished run generated it.

    `client` is that of the default task. The other tasks follow, each from its next round.
    Such a run is continued only at once, or with `should_continue`. The caller holds the
    directory's lock. Raises ConfigError if a finished rotation is pending, whose keys cannot be
    replaced because they already encrypt records.
    """
    present_newest_key(cluster_path, client)
    unfinished = _read_unfinished_rotation(cluster_path)
    if should_continue and unfinished is None:
        raise ConfigError(f"{cluster_path} has no unfinished rotation to continue")
    if unfinished and not should_continue:
        is_recent = datetime.now(UTC) - unfinished.generated_at < MAX_UNFINISHED_AGE
        if not is_recent or unfinished.round_number != client.get_current_round().round:
            unfinished = None
    # A closed task with a fork gets the newest keys at its acknowledgement, and delays no rotation.
    other_tasks = [t for t in client.list_tasks()[1:] if not (t.closed_at and t.has_fork)]
    try:
        unfinished_key = unfinished.public_key if unfinished else None
        for name in (task.name for task in other_tasks if task.closed_at is None):
            with client.connect_to_task(name) as task_client:
                _find_next_round(task_client, unfinished_key)
        if next_round := _find_next_round(client, unfinished_key):
            pair = _prepare_rotation(cluster_path, client, unfinished_key, next_round - 1)
        else:
            pair = _find_pair(cluster_path, client.list_key_generations()[-1])
        generation = _commit_generation(cluster_path, client, pair)
        for task in other_tasks:
            with client.connect_to_task(task.name) as task_client:
                _commit_generation(cluster_path, task_client, pair)
        (cluster_path / UNFINISHED_ROTATION_FILE).unlink()
        sync_directory(cluster_path)
    except OSError as error:
        raise ConfigError(f"cannot update {cluster_path}: {error}") from error
    if unfinished and unfinished.public_key == generation.signing_key.public_key:
        return generation, unfinished.generated_at
    return generation, None


def _prepare_rotation(
    cluster_path: Path, client: OperatorClient, unfinished_key: str | None, round_number: int
) -> KeyPair:
    may_reuse = read_newest_secrets(cluster_path).pairs[-1].public_key == unfinished_key
    pair = prepare_next_pair(cluster_path, client, may_reuse=may_reuse)
    if pair.public_key != unfinished_key:
        unfinished = _UnfinishedRotation(pair.public_key, datetime.now(UTC), round_number)
        replace_private_file(
            cluster_path / UNFINISHED_ROTATION_FILE, msgspec.json.encode(unfinished)
        )
    return pair


def _commit_generation(cluster_path: Path, client: OperatorClient, pair: KeyPair) -> KeyGeneration:
    """Make the task of `client` use `pair` from its next round, unless it has it. Idempotent."""
    task = _get_task(client)
    if task.closed_at and any(
        key.first_round > task.round and key.public_key != pair.public_key
        for key in task.successor_keys
    ):
        # This round never closes, and has no uploads. The next one applies the pending rotation.
        client.abandon_round(task.round)
    while next_round := _find_next_round(client, pair.public_key):
        generation = endorse_generation(cluster_path, pair, next_round, client.task)
        try:
            client.rotate_keys(generation)
        except ProblemError:
            if client.get_current_round().round < next_round:
                raise
        else:
            return generation
    return client.list_key_generations()[-1]


def _get_task(client: OperatorClient) -> TaskDetails:
    return next(task for task in client.list_tasks() if task.name == client.task)


def _find_next_round(client: OperatorClient, unfinished_key: str | None) -> int | None:
    """Return None if the task has `unfinished_key`; raise ConfigError if another is pending."""
    next_round = client.get_current_round().round + 1
    generations = client.list_key_generations()
    if generations and generations[-1].signing_key.public_key == unfinished_key:
        return None
    if generations and (pending := generations[-1].signing_key).first_round >= next_round:
        raise ConfigError(
            "no keys were generated: those of an earlier rotation already apply from round "
            f"{pending.first_round}, and are in every {SECRETS_FILE}. To replace them, repeat "
            "this command once that round has opened; `petrel round abandon "
            f"{next_round - 1}{format_task_option(client.task)}` opens it now, and discards the "
            "open round's uploads"
        )
    return next_round


def _read_unfinished_rotation(cluster_path: Path) -> _UnfinishedRotation | None:
    path = cluster_path / UNFINISHED_ROTATION_FILE
    try:
        return msgspec.json.decode(path.read_bytes(), type=_UnfinishedRotation)
    except FileNotFoundError:
        return None
    except (OSError, msgspec.DecodeError) as error:
        raise ConfigError(f"cannot read {path}: {error}") from error


def present_newest_key(cluster_path: Path, client: OperatorClient) -> None:
    """Let the cluster record a fork if it has lost the directory's newest rotation."""
    secrets = _read_complete_secrets(cluster_path, client.list_key_generations())
    if secrets.rotations:
        key, unfinished = secrets.rotations[-1].public_key, _read_unfinished_rotation(cluster_path)
        is_committed = unfinished is None or unfinished.public_key != key
        client.stage_key(KeyStaging(newest_key=key, is_newest_committed=is_committed))


def prepare_next_pair(
    cluster_path: Path, client: OperatorClient, lost_key: str | None = None, may_reuse: bool = True
) -> KeyPair:
    """Return a generation that every node directory has and that the cluster does not use yet.

    That of an interrupted or lost rotation is used again, since some nodes have received it. The
    exception is a directory that lacks `lost_key`, which may have retired the directory's newest.
    """
    generations = client.list_key_generations()
    secrets = _read_complete_secrets(cluster_path, generations)
    is_used = any(each.fingerprint == secrets.pairs[-1].fingerprint for each in generations)
    is_outdated = lost_key not in (None, *(pair.public_key for pair in secrets.pairs))
    if is_used or not may_reuse or (is_outdated and secrets.pairs[-1].replaced_key != lost_key):
        pair = msgspec.structs.replace(KeyPair.generate(), replaced_key=lost_key)
        client.stage_key(KeyStaging(new_key=pair.public_key))
        secrets = msgspec.structs.replace(secrets, rotations=[*secrets.rotations, pair])
    write_secrets(cluster_path, secrets)
    return secrets.rotations[-1]


def _read_complete_secrets(cluster_path: Path, generations: list[KeyGeneration]) -> NodeSecrets:
    secrets = read_newest_secrets(cluster_path)
    fingerprints = {pair.fingerprint for pair in secrets.pairs}
    if any(generation.fingerprint not in fingerprints for generation in generations):
        raise ConfigError(
            f"wrong secret: {cluster_path} lacks keys that the cluster uses; it is an old copy of "
            "the cluster directory, or another cluster's"
        )
    return secrets


def endorse_generation(
    cluster_path: Path, pair: KeyPair, first_round: int, task: str = DEFAULT_TASK
) -> KeyGeneration:
    authority = read_authorities(cluster_path).public
    return KeyGeneration(
        pair.fingerprint, authority.endorse_key(first_round, pair.public_key, task)
    )


def endorse_for_task(
    cluster_path: Path, generation: KeyGeneration, first_round: int, task: str
) -> KeyGeneration:
    """The public key comes from the directory, so a node cannot have its own endorsed."""
    return endorse_generation(cluster_path, _find_pair(cluster_path, generation), first_round, task)


def _find_pair(cluster_path: Path, generation: KeyGeneration) -> KeyPair:
    pairs = _read_complete_secrets(cluster_path, [generation]).pairs
    return next(pair for pair in pairs if pair.fingerprint == generation.fingerprint)


def commit_staged_pair(cluster_path: Path, client: OperatorClient) -> None:
    """Continue a rotation that a lost history may have begun."""
    rotations = read_newest_secrets(cluster_path).rotations
    used_keys = {key.public_key for key in _get_task(client).successor_keys}
    if rotations and rotations[-1].public_key not in used_keys:
        _commit_generation(cluster_path, client, prepare_next_pair(cluster_path, client))

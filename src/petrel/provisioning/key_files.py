"""The generations of the cluster secret and the signing key in a cluster directory."""

from pathlib import Path

import msgspec

from petrel.client.errors import ProblemError
from petrel.client.operator import OperatorClient
from petrel.files.atomic_writes import replace_private_file
from petrel.protocol.admin_messages import KeyGeneration, KeyStaging
from petrel.provisioning.cluster_directory import list_node_paths, read_authorities
from petrel.server.config import SECRETS_FILE, ConfigError, KeyPair, NodeSecrets, read_secrets


def read_newest_secrets(cluster_path: Path) -> NodeSecrets:
    """An interrupted `write_secrets` leaves some nodes with fewer generations."""
    return max(map(read_secrets, list_node_paths(cluster_path)), key=lambda s: len(s.pairs))


def write_secrets(cluster_path: Path, secrets: NodeSecrets) -> None:
    try:
        for node_path in list_node_paths(cluster_path):
            replace_private_file(node_path / SECRETS_FILE, msgspec.toml.encode(secrets))
    except OSError as error:
        raise ConfigError(f"cannot write the keys in {cluster_path}: {error}") from error


def rotate_keys(cluster_path: Path, client: OperatorClient) -> KeyGeneration:
    """Return the generation of the next round, which is new unless a rotation is pending."""
    present_newest_key(cluster_path, client)
    while True:
        next_round = client.get_current_round().round + 1
        generations = client.list_key_generations()
        if generations and generations[-1].signing_key.first_round >= next_round:
            return generations[-1]
        pair = prepare_next_pair(cluster_path, client)
        generation = endorse_generation(cluster_path, pair, next_round)
        try:
            client.rotate_keys(generation)
        except ProblemError:
            if client.get_current_round().round < next_round:
                raise
        else:
            return generation


def present_newest_key(cluster_path: Path, client: OperatorClient) -> None:
    """Let the cluster record a fork if it has lost the directory's newest rotation."""
    secrets = _read_complete_secrets(cluster_path, client.list_key_generations())
    if secrets.rotations:
        client.stage_key(KeyStaging(newest_key=secrets.rotations[-1].public_key))


def prepare_next_pair(
    cluster_path: Path, client: OperatorClient, lost_key: str | None = None
) -> KeyPair:
    """Return a generation that every node directory has and that the cluster does not use yet.

    That of an interrupted or lost rotation is used again, since some nodes have received it. The
    exception is a directory that lacks `lost_key`, which may have retired the directory's newest.
    """
    generations = client.list_key_generations()
    secrets = _read_complete_secrets(cluster_path, generations)
    is_used = any(each.fingerprint == secrets.pairs[-1].fingerprint for each in generations)
    is_outdated = lost_key not in (None, *(pair.public_key for pair in secrets.pairs))
    if is_used or (is_outdated and secrets.pairs[-1].replaced_key != lost_key):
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


def endorse_generation(cluster_path: Path, pair: KeyPair, first_round: int) -> KeyGeneration:
    authority = read_authorities(cluster_path).public
    return KeyGeneration(pair.fingerprint, authority.endorse_key(first_round, pair.public_key))

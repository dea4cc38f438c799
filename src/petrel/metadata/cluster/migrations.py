"""The transactions that move etcd's records from an earlier format to the current one.

Each is idempotent. No node serves, or takes any other step, until `finish_migration` commits.

Format N is that of release 0.N.0. Format 1 also needs the steps of `server/migration.py`, which
read blobs; the others need only STEPS_BY_FORMAT.
"""

from collections.abc import Callable
from datetime import datetime
from itertools import islice
from typing import Any

import msgspec
from msgspec.structs import replace

from petrel.etcd.transaction import Snapshot, Table, Transaction
from petrel.metadata import records
from petrel.metadata.cluster.epochs import Acknowledgements
from petrel.metadata.proxy_sets.migration import convert_acceptances, delete_acceptances
from petrel.metadata.proxy_sets.scored_sets import get_scored_set_number
from petrel.metadata.proxy_sets.updates import list_proxy_sets
from petrel.metadata.records import ArchivePointer, KeyRun, Round, Version
from petrel.metadata.rounds.queries import RoundRule, get_newest_round, list_backlog, list_rounds
from petrel.metadata.rounds.transitions import open_next_round
from petrel.metadata.teachers.publication import get_page_index, require_copies
from petrel.placement.membership import Membership

BATCH_RECORD_COUNT = 50
"""etcd accepts 128 operations in a transaction."""
BATCH_BYTES = 2**17


class Format1Round(msgspec.Struct):
    """Format 1 stores a version's manifest in its round."""

    manifest: msgspec.Raw = msgspec.Raw(b"null")

    def get_version(self) -> Version | None:
        if (fields := msgspec.json.decode(self.manifest)) is None:
            return None
        return Version(self.manifest, None, fields["parent_version"], "state")


class Format1Teacher(msgspec.Struct):
    manifest: msgspec.Raw
    state_sha256: str


KEY_HISTORIES = Table("key-histories", dict[str, int], "task")
SCHEDULE_SHIFTS = Table("schedule-shifts", int, "task")
LATEST_TEACHER = Table("latest-teacher", Format1Teacher, "task")

Fields = dict[str, Any]


def is_current(snapshot: Snapshot) -> bool:
    """Whether the cluster exists and its records have the current format."""
    cluster = snapshot.get(records.CLUSTER)
    return cluster is not None and cluster.format_version == records.FORMAT_VERSION


def convert_records(
    transaction: Transaction, table: Table[Any], convert: Callable[[Fields], Fields]
) -> bool:
    """Rewrite a batch of the records that `convert` changes; return whether there was one."""
    stored = {
        name: msgspec.json.decode(value)
        for name, value in transaction.snapshot.get_all_encoded(table).items()
    }
    changes = ((name, new) for name, old in stored.items() if (new := convert(old)) != old)
    for name, fields in islice(changes, BATCH_RECORD_COUNT):
        transaction.require_unchanged(table, name)
        transaction.put(table, name, fields)
    return transaction.has_writes


def link_version(round_: Round, version: Version) -> Round:
    manifest = version.manifest
    return replace(round_, teacher_version=manifest.version, published_at=manifest.published_at)


def extract_version(transaction: Transaction, round_number: str) -> None:
    """Move a round's manifest to VERSIONS. It must precede every other write of the round."""
    round_ = transaction.get(records.ROUNDS, round_number)
    encoded = transaction.snapshot.get_all_encoded(records.ROUNDS).get(round_number, b"{}")
    version = msgspec.json.decode(encoded, type=Format1Round).get_version()
    if round_ is None or version is None:
        return
    number, latest = version.manifest.version, transaction.get(LATEST_TEACHER)
    if latest is not None and msgspec.json.decode(latest.manifest)["version"] == number:
        version = replace(version, state_sha256=latest.state_sha256)
        transaction.put(records.LATEST_VERSION, "", number)
        transaction.delete(LATEST_TEACHER, "")
    transaction.put(records.VERSIONS, number, version)
    transaction.put(records.ROUNDS, round_number, link_version(round_, version))


def record_first_membership(transaction: Transaction, membership: Membership) -> None:
    """Store the nodes that format 1 knew only from node.toml, also in its rounds. Idempotent."""
    if transaction.get(records.MEMBERSHIP) is None:
        transaction.put(records.MEMBERSHIP, "", membership)
    for name, round_ in transaction.get_all(records.ROUNDS).items():
        if round_.membership == records.UNRECORDED_MEMBERSHIP:
            transaction.require_unchanged(records.ROUNDS, name)
            transaction.put(records.ROUNDS, name, replace(round_, membership=membership))


def add_checksums(transaction: Transaction) -> bool:
    """Rewrite a batch of the records that have no checksum; return whether there was one."""
    byte_count = 0
    for table, name, value in transaction.snapshot.list_records_without_checksum():
        if len(transaction.writes) == BATCH_RECORD_COUNT or byte_count > BATCH_BYTES:
            break
        byte_count += len(value)
        transaction.require_unchanged(table, name)
        transaction.put(table, name, msgspec.Raw(value))
    return transaction.has_writes


def replace_archive_page(
    transaction: Transaction,
    previous: ArchivePointer,
    pointer: ArchivePointer,
    key_runs: list[KeyRun],
    acknowledgements_by_blob: list[Acknowledgements],
    membership: Membership,
) -> None:
    """Refer to a converted page and to the index with its keys, unless another node has."""
    page_index = get_page_index(previous.last_round)
    if transaction.get(records.ARCHIVE, page_index) != previous:
        return
    for acknowledgements in acknowledgements_by_blob:
        require_copies(transaction, acknowledgements, membership)
    transaction.put(records.ARCHIVE, page_index, pointer)
    transaction.put(records.KEY_INDEX, "", key_runs)


def record_scored_sets(transaction: Transaction) -> bool:
    """Give a batch of unpublished uploads their site's accepted set; return whether any.

    The image keys may be unavailable, so the share is the upper bound that the set sizes give.
    The acceptance may be later than the upload, so the smallest set up to the accepted one counts.
    """
    snapshot = transaction.snapshot
    if len(proxy_sets := list_proxy_sets(snapshot)) < 2:
        return False
    uploads = [
        (round_, name, upload)
        for round_ in list_rounds(snapshot)
        for name, upload in snapshot.get_all(records.UPLOADS.select_round(round_.number)).items()
        if not round_.is_finished and upload.scored_set_number is None
    ]
    for round_, name, upload in uploads[:BATCH_RECORD_COUNT]:
        accepted = proxy_sets[get_scored_set_number(snapshot, name)]
        image_count = min(each.image_count for each in proxy_sets[: accepted.number + 1])
        share = min(image_count / proxy_sets[round_.proxy_set_number].image_count, 1.0)
        scored = replace(upload, scored_set_number=accepted.number, image_share=share)
        transaction.put(records.UPLOADS.select_round(round_.number), name, scored)
    return transaction.has_writes


def apply_schedule_shifts(transaction: Transaction) -> bool:
    """Store the current first and last round of a batch of sites; return whether any.

    Format 4 recorded counts of skipped rounds by their first number, and a site's rounds included
    only the first `shift_count` of them. Any other write of a site drops that field.
    """
    shifts = sorted((int(k), v) for k, v in transaction.snapshot.get_all(SCHEDULE_SHIFTS).items())

    def shift_site(site: Fields) -> Fields:
        first_round, last_round = site["first_round"], site.get("last_round")
        for number, skipped_count in shifts[site.get("shift_count", 0) :]:
            if first_round > number:
                first_round += skipped_count
            if last_round and last_round >= number and not site.get("is_revoked"):
                last_round += skipped_count
        return site | {
            "first_round": first_round,
            "last_round": last_round,
            "shift_count": len(shifts),
        }

    return bool(shifts) and convert_records(transaction, records.SITES, shift_site)


STEPS_BY_FORMAT: dict[int, list[Callable[[Transaction], bool]]] = {
    4: [convert_acceptances, record_scored_sets],
    5: [apply_schedule_shifts, convert_acceptances],
}
"""By the format that they produce. A step writes one batch, and returns whether it had one."""


def convert_next_batch(transaction: Transaction) -> bool:
    """Run the first step after the stored format that has a batch; return whether one had."""
    cluster = transaction.get(records.CLUSTER)
    return cluster is not None and any(
        step(transaction)
        for format_version, steps in STEPS_BY_FORMAT.items()
        if format_version > cluster.format_version
        for step in steps
    )


def finish_migration(transaction: Transaction, rule: RoundRule, now: datetime) -> None:
    cluster = transaction.get(records.CLUSTER)
    if cluster is None or cluster.format_version >= records.FORMAT_VERSION:
        return
    # Format 6 only adds records and fields, and rule 7 reads the statistics of rule 6.
    if cluster.format_version < 5:
        transaction.delete_all(KEY_HISTORIES)
        transaction.delete_all(SCHEDULE_SHIFTS)
        delete_acceptances(transaction)
        if transaction.get(records.FIRST_START) is None:
            transaction.put(records.FIRST_START, "", now)
        # Between two windows, format 1 has no open round.
        if not get_newest_round(transaction.snapshot).is_open:
            open_next_round(transaction, rule, now)
        # The current rule finishes these rounds, and cannot use an earlier rule's statistics.
        for round_ in list_backlog(transaction.snapshot):
            transaction.delete(records.STATISTICS, round_.number)
    transaction.put(records.CLUSTER, "", replace(cluster, format_version=records.FORMAT_VERSION))

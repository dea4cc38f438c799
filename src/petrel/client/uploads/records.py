"""The records of a site's uploads in the state directory.

Invariant: an upload stays unresolved until its receipt has reached the caller. A stored receipt
that has not has an empty marker file beside it. Deleting that is the last step of an upload,
because it needs neither disk space nor a sync.
"""

from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from msgspec.structs import replace

from petrel.client.errors import StateError
from petrel.client.state import StateDirectory
from petrel.client.uploads.transfer import UploadRecord
from petrel.protocol.messages import Receipt, SiteInfo

MAX_RESOLVED_RECORD_COUNT = 64
EARLIER_RUN_ADVICE = (
    "An earlier run may have saved these predictions; upload them again to find out, they will "
    "not count twice"
)
NOT_SAVED_NOTE = "The upload is not saved."
"""Added to a KeyboardInterrupt that precedes the upload's last chunk."""

ReceiptCallback = Callable[[Receipt], object]


def read_upload_record(state: StateDirectory, path: Path) -> UploadRecord | None:
    """Raises StateError."""
    record = state.read_record(path, UploadRecord)
    if record and record.receipt and _get_marker_path(path).exists():
        return replace(record, receipt=None, unresolved_round=record.receipt.round)
    return record


def list_unresolved_records(state: StateDirectory, site: SiteInfo) -> list[UploadRecord]:
    """Return the readable records that a call may be retrying. Raises StateError."""
    records = []
    for path in state.list_upload_paths(site):
        with suppress(StateError):
            if (record := read_upload_record(state, path)) and record.unresolved_round:
                records.append(record)
    return records


def add_missing_salts(state: StateDirectory, site: SiteInfo) -> None:
    """Copy the salt of a stored enrolment to the unresolved records of release 0.4.0."""
    for record in list_unresolved_records(state, site):
        if record.salt is None and record.scored_set is not None:
            path = state.get_upload_directory(site) / record.sha256
            state.write_record(path, replace(record, salt=site.upload_salt))


def has_unresolved_upload(state: StateDirectory, site: SiteInfo | None) -> bool:
    """Whether an earlier upload of `site`, or of any site if it is None, may be saved."""
    try:
        return any(is_unresolved(state, path) for path in state.list_upload_paths(site))
    except StateError:
        return True


def is_unresolved(state: StateDirectory, path: Path) -> bool:
    """An unreadable record counts as unresolved."""
    try:
        record = read_upload_record(state, path)
    except StateError:
        return True
    return record is not None and record.unresolved_round is not None


def deliver_receipt(
    state: StateDirectory,
    path: Path,
    record: UploadRecord,
    receipt: Receipt,
    on_receipt: ReceiptCallback,
) -> None:
    """Store the receipt for concurrent jobs, call `on_receipt`, and then resolve the upload."""
    unresolved_path = _get_marker_path(path)
    try:
        unresolved_path.touch()
        state.write_record(path, replace(record, receipt=receipt, unresolved_round=None))
    except (StateError, OSError):
        unresolved_path = path
    on_receipt(receipt)
    with suppress(OSError):
        unresolved_path.unlink()


def delete_old_records(state: StateDirectory, site: SiteInfo) -> None:
    """Keep every unresolved record: without it, a retry would count a second time."""
    with suppress(StateError, OSError):
        paths = [path for path in state.list_upload_paths(site) if not is_unresolved(state, path)]
        paths.sort(key=lambda path: path.stat().st_mtime)
        for path in paths[:-MAX_RESOLVED_RECORD_COUNT]:
            path.unlink()


def _get_marker_path(path: Path) -> Path:
    return path.with_name(f".{path.name}.undelivered")

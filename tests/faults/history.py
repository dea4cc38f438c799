"""The record of a run: every request with its response, every fault and every stall.

Times come from the monotonic clock of the one process that runs all clients.
"""

import hashlib
from pathlib import Path
from typing import Literal

import msgspec

OperationKind = Literal[
    "upload",
    "read_receipt",
    "read_latest",
    "read_manifest",
    "download",
    "read_round",
    "read_audit_log",
    "abandon_round",
    "other",
]


class Operation(msgspec.Struct, tag=True, omit_defaults=True):
    """One HTTP request. `status` is None if no complete response arrived."""

    kind: OperationKind
    site: str
    node_index: int
    method: str
    path: str
    round: int | None = None
    version: int | None = None
    key: str | None = None
    body_id: str | None = None
    """Seeds the uploaded predictions, so the checker can regenerate them."""
    body_sha256: str | None = None
    is_body_complete: bool = False
    """The last byte of the upload was passed to the socket, so the request could commit."""
    byte_range: tuple[int, int] | None = None
    started_at: float = 0.0
    finished_at: float = 0.0
    status: int | None = None
    error_code: str | None = None
    round_state: str | None = None
    response: str = ""
    """The response text, the SHA-256 of a downloaded file, or the name of an exception."""
    endpoints_version: int = 0
    """The version of the endpoint list that the request presented, if any."""

    @property
    def is_successful(self):
        return self.status is not None and 200 <= self.status < 300

    @property
    def is_outcome_unknown(self):
        return self.status is None or self.error_code == "outcome_unknown"

    @property
    def has_receipt(self):
        is_receipt_route = self.kind in ("upload", "read_receipt")
        is_upload_creation = self.method == "POST" and self.status == 201
        return is_receipt_route and self.status in (200, 201) and not is_upload_creation

    def __str__(self):
        return (
            f"[{self.started_at:.3f} to {self.finished_at:.3f}: {self.site} {self.method} "
            f"{self.path} key={self.key} node={self.node_index}: {self.status} "
            f"{self.response[:300]}]"
        )


class Fault(msgspec.Struct, tag=True):
    """An interval throughout which a fault was in force."""

    name: str
    phase: str
    node_indices: list[int]
    started_at: float
    finished_at: float
    is_isolated: bool = False
    """The nodes are a minority that could exchange no packet with the other nodes."""


class NodeChange(msgspec.Struct, tag=True):
    """A command that succeeded. `action` is its name in the audit log."""

    action: str
    node_index: int
    finished_at: float


class Stall(msgspec.Struct, tag=True):
    """A condition that the cluster had to reach did not hold at its timeout."""

    description: str


class FinalRound(msgspec.Struct, tag=True):
    """Every round up to `round` must be published, and all its receipts read."""

    round: int


Event = Operation | Fault | NodeChange | Stall | FinalRound


class History:
    """Events in order of completion; appended to `history.jsonl` if there is a directory."""

    def __init__(self, output_directory: Path | None = None):
        self.events: list[Event] = []
        self.files: dict[str, bytes] = {}
        self._path = output_directory / "history.jsonl" if output_directory else None

    def append(self, event: Event):
        self.events.append(event)
        if self._path:
            with self._path.open("ab") as file:
                file.write(msgspec.json.encode(event) + b"\n")

    def add_file(self, content: bytes) -> str:
        digest = hashlib.sha256(content).hexdigest()
        self.files[digest] = content
        return digest

    def get_events(self, event_type):
        return [event for event in self.events if isinstance(event, event_type)]

    def get_operations(self, *kinds: OperationKind) -> list[Operation]:
        return [operation for operation in self.get_events(Operation) if operation.kind in kinds]

    def get_final_round(self) -> int:
        return max((event.round for event in self.get_events(FinalRound)), default=0)

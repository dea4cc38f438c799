"""What a worker and its load processes exchange.

A process receives a GroupTask, and answers None once its sites are prepared. It then receives a
RoundTimes, answers None once their uploads have ended, and a GroupResult once they hold the
teacher. A PetrelError replaces any answer.
"""

from collections import Counter
from dataclasses import dataclass, field
from pathlib import Path
from typing import Literal

import msgspec

from load_suite.bodies import BodyFormat, Population
from load_suite.traffic import Traffic
from petrel.protocol.credentials import Credentials
from petrel.protocol.messages import Receipt

SITE_PREFIX = "load"
UploadMethod = Literal["sdk", "float16", "votes"]
"""`sdk` is the SDK's resumable upload of votes. The others are one PUT with that body."""
TeacherFile = Literal["patch", "codes", "labels.npy"]


@dataclass(frozen=True)
class RoundPlan:
    population: Population
    traffic: Traffic
    proxy_set_id: str
    round_number: int
    upload_method: UploadMethod
    teacher_file: TeacherFile
    timeout_seconds: float

    @property
    def body_format(self) -> BodyFormat:
        return "float16" if self.upload_method == "float16" else "votes"


@dataclass(frozen=True)
class GroupTask:
    plan: RoundPlan
    site_indices: list[int]
    admin_credentials: Credentials
    state_directory: Path
    previous_receipts: dict[int, Receipt]


@dataclass(frozen=True)
class RoundTimes:
    """Unix times. `deadline` is infinite unless it closes the round."""

    start_time: float
    deadline: float


@dataclass
class SiteTimes:
    """Unix times. `receipt_at` is None if the round closed before the upload was saved."""

    expects_receipt: bool
    started_at: float
    receipt_at: float | None = None
    manifest_at: float = 0
    downloaded_at: float = 0


class PhaseLoad(msgspec.Struct, frozen=True):
    """What the uploads or the downloads cost one load process."""

    cpu_seconds: float
    saturated_seconds: float
    """The time in which it had no CPU to spare, so that its sites waited for it."""
    max_lag_seconds: float


@dataclass
class GroupResult:
    """`teacher_content` is the file that every site of the group received, not yet verified."""

    site_times: list[SiteTimes] = field(default_factory=list)
    receipts: dict[int, Receipt] = field(default_factory=dict)
    manifest_documents: set[bytes] = field(default_factory=set)
    teacher_content: bytearray = field(default_factory=bytearray)
    uploaded_bytes: int = 0
    request_counts: Counter[str] = field(default_factory=Counter)
    failure_counts: Counter[str] = field(default_factory=Counter)
    upload_load: PhaseLoad | None = None
    download_load: PhaseLoad | None = None

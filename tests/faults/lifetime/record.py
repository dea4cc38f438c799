"""What sites and the operator saw of a cluster that outlives rollbacks and restores.

Times are those of the wall clock, which the local nodes share, so they compare with the times
inside signed documents.
"""

from dataclasses import dataclass, field

import numpy as np

from petrel.client.proxy_set import ProxySet
from petrel.client.teachers.teacher import Teacher
from petrel.protocol.errors import PetrelError
from petrel.protocol.messages import Receipt
from petrel.server.config import KeyPair


@dataclass(frozen=True)
class Upload:
    site_index: int
    proxy_set: ProxySet
    values: np.ndarray
    receipt: Receipt


@dataclass(frozen=True)
class Read:
    """`document` is the latest manifest as served, because the SDK would hide a stale one."""

    start_time: float
    end_time: float
    document: bytes


@dataclass(frozen=True)
class Failure:
    start_time: float
    end_time: float
    error: PetrelError


@dataclass(frozen=True)
class Rotation:
    """The command returned at `time`."""

    time: float
    first_round: int
    pair: KeyPair


@dataclass
class Recovery:
    """All disks returned to a copy or a backup taken between `copied_at` and `copy_ended_at`.

    The lost history ran until `stopped_at`. Only a rollback can publish before `detected_at`.
    The cluster served again at `resolved_at`, and every site had a new version at `settled_at`.
    """

    is_restore: bool
    copied_at: float
    copy_ended_at: float
    stopped_at: float
    detected_at: float = float("inf")
    resolved_at: float = float("inf")
    settled_at: float = float("inf")

    def may_lose(self, time: float) -> bool:
        return self.copied_at <= time <= self.stopped_at


@dataclass
class Record:
    """`teachers` is by site index. `final_receipts` is by (site index, round)."""

    uploads: list[Upload] = field(default_factory=list)
    reads: list[Read] = field(default_factory=list)
    teachers: dict[int, list[Teacher]] = field(default_factory=dict)
    failures: list[Failure] = field(default_factory=list)

    rotations: list[Rotation] = field(default_factory=list)
    recoveries: list[Recovery] = field(default_factory=list)
    restarts: list[tuple[float, float]] = field(default_factory=list)
    """The intervals in which all nodes were stopped, or starting, on their own disks."""
    retractions: list[tuple[float, int]] = field(default_factory=list)
    """The time before each command, and the first version that it retracted."""
    endpoint_lists: list[tuple[int, list[str]]] = field(default_factory=list)
    """The version and the endpoints after each of the operator's steps."""
    withdrawn_ids: frozenset = frozenset()
    first_new_set_round: int = 0
    suspended_indices: tuple = ()
    suspended_rounds: range = range(0)
    abandoned_rounds: list[int] = field(default_factory=list)

    final_teachers: list[Teacher] = field(default_factory=list)
    final_receipts: dict[tuple[int, int], Receipt | None] = field(default_factory=dict)

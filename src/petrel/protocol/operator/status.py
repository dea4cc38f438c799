"""The cluster's status document."""

from datetime import datetime
from typing import Literal

from msgspec import Struct

from petrel.protocol.messages import Manifest
from petrel.protocol.operator.history import TeacherAlert
from petrel.protocol.operator.nodes import RegionReport
from petrel.protocol.operator.problems import ClusterProblem
from petrel.protocol.operator.rounds import (
    Pause,
    ResumeBlocker,
    RoundReport,
)
from petrel.protocol.operator.tasks import TaskDetails
from petrel.protocol.recovery.forks import (
    Fork,
)
from petrel.protocol.tasks import DEFAULT_TASK

GapReason = Literal[
    "roster",
    "uploads",
    "suspensions",
    "proxy_set",
    "screening",
    "abstentions",
    "sparse_votes",
    "dispute",
    "retraction",
]


class LimitedGroupReport(Struct, frozen=True):
    """Sites whose joint influence on a finding is limited, which is no verdict on them.

    They move together on about `image_count` images; null if an earlier release found them. With
    a `last_round`, the collusion scan found them. Without one, they are the latest version's
    correlated groups, which share an error on every image.
    """

    site_count: int
    image_count: int | None
    last_round: int | None


class FindingReport(Struct, frozen=True):
    """`coverage` is the published share of the finding's cells in the latest version.

    Before the first version it is null, and the other fields describe the newest round.
    """

    finding: str
    coverage: float | None
    roster_size: int
    fault_budget: int
    quorum: int
    gap_reason: GapReason | None
    gap_detail: str | None
    gap_remedy: str | None = None
    limited_groups: list[LimitedGroupReport] = []
    has_image_type_bias: bool = False


class NodeReport(Struct, frozen=True):
    """The fields from `latest_version` to `fault` are null if the node did not answer.

    `is_diverged`: the node holds commits that the cluster lacks, and waits for an operator.
    `branch_directory` has what the node wrote on a disk from before a change of the nodes.
    `is_disk_full`: only the reserve is free, so the node stores no upload.
    `fault` says why the node cannot store files, or has failed as the coordinator.
    `is_joining`: the node was added and has no vote yet, so its absence is no failure.
    `is_absent`: the node has been silent for over a minute, and no recovery waits for it.
    `witness_error` says why the node cannot use its `witness_url`.
    `slow_cpu_detail` is set while other nodes do its work because it is short of CPU time.
    """

    index: int
    endpoint: str
    state: Literal["ready", "not_ready", "unreachable"]
    detail: str
    latest_version: int | None = None
    pending_repair_count: int | None = None
    disk_free_bytes: int | None = None
    disk_total_bytes: int | None = None
    certificate_expires_at: datetime | None = None
    release: str | None = None
    is_diverged: bool | None = None
    branch_directory: str | None = None
    data_directory: str | None = None
    is_disk_full: bool | None = None
    disk_days_left: float | None = None
    has_slow_disk: bool | None = None
    started_at: datetime | None = None
    fault: str | None = None
    is_joining: bool = False
    is_absent: bool = False
    witness_error: str | None = None
    slow_cpu_detail: str | None = None

    @property
    def can_store_uploads(self) -> bool:
        return self.state == "ready" and not self.is_disk_full


class ClusterStatus(Struct, frozen=True):
    """`round` is the newest round; `next_round_opens_at` is set until its window begins.

    `problems` has the most severe first. `sites_checksum` changes with the list of sites.
    `resume_blockers` keep the `pause` from ending. `has_lost_history` is set after a restore or an
    acknowledged fork. The rounds and versions are those of `task`; `tasks` has every task.
    """

    cluster_id: str
    server_time: datetime
    fault_tolerance: int
    nodes: list[NodeReport]
    round: RoundReport
    next_round_opens_at: datetime | None
    unpublished_rounds: list[int]
    latest_version: int | None
    latest_teacher: Manifest | None
    findings: list[FindingReport]
    fork: Fork | None = None
    pause: Pause | None = None
    alerts: list[TeacherAlert] = []
    pending_node_steps: list[str] = []
    problems: list[ClusterProblem] = []
    sites_checksum: int = 0
    resume_blockers: list[ResumeBlocker] = []
    unconfirmed_fork: Fork | None = None
    has_lost_history: bool = False
    regions: list[RegionReport] = []
    task: str = DEFAULT_TASK
    tasks: list[TaskDetails] = []

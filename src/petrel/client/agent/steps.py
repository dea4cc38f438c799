"""The agent's next step in a round, decided without I/O.

The cluster's receipts, not the agent's memory, say whether the site has voted. A restarted agent
therefore never uploads into a round twice, and never repeats an upload in a later one.
"""

from collections.abc import Container
from enum import Enum

from petrel.protocol.messages import Manifest, Receipt, RoundInfo

MAX_RETRY_SECONDS = 60
MAX_FORK_RETRY_SECONDS = 10
"""Until the agent sees the acknowledgement, `best` can hold a model of the lost history."""


class AgentMode(Enum):
    TRAIN = "train"
    PREDICT_ONLY = "predict-only"
    """The site votes with the model that its learner constructs, and never trains it."""
    DOWNLOAD_ONLY = "download-only"
    """The site trains on every teacher, and never votes."""


class Step(Enum):
    """Each value is the `activity` in the health file."""

    PREDICT = "predicting"
    WAIT_FOR_WINDOW = "waiting for the round"
    UPLOAD = "uploading"
    WAIT_FOR_TEACHER = "waiting for the teacher"
    LEAVE_ROUND = "leaving a missed or abandoned round"


def select_step(
    round_number: int, receipt: Receipt | None, current: RoundInfo, has_predictions: bool
) -> Step:
    """`receipt` is the site's in the agent's round, and must have been read after `current`."""
    if receipt is not None and receipt.round_state != "abandoned":
        return Step.WAIT_FOR_TEACHER
    if receipt is not None or round_number != current.round:
        return Step.LEAVE_ROUND
    if not has_predictions:
        return Step.PREDICT
    # An upload cannot be replaced. Waiting lets a retraction before the window still change it.
    return Step.UPLOAD if current.state == "open" else Step.WAIT_FOR_WINDOW


def select_download_round(
    latest: Manifest | None, current: RoundInfo, used_versions: Container[int]
) -> int:
    """Return the round whose teacher a site that never votes needs next."""
    return current.round if latest is None or latest.version in used_versions else latest.round


def compute_retry_seconds(failure_count: int, is_fork: bool = False) -> float:
    max_seconds = MAX_FORK_RETRY_SECONDS if is_fork else MAX_RETRY_SECONDS
    return float(min(2 ** (failure_count - 1), max_seconds))

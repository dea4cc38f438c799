"""The guard that lets each operator request take effect at most once, and never out of order.

A decision recognizes its repetition only by its effect, which a later request may have undone. So
every action also updates one record, and is conditional on it.
"""

from msgspec import Struct

from petrel.etcd.transaction import Snapshot, Table, Transaction
from petrel.protocol.errors import ApiError, ConflictError, ErrorCode

MAX_RECENT_ACTION_COUNT = 100


class RecentActions(Struct, frozen=True):
    total_count: int = 0
    actions: list[tuple[str, str]] = []
    """The request ID and the decision's name of the latest ones, oldest first."""


RECENT_ACTIONS = Table("recent-actions", RecentActions)


def get_action_count(snapshot: Snapshot) -> int:
    return (snapshot.get(RECENT_ACTIONS) or RecentActions()).total_count


def has_committed(snapshot: Snapshot, request_id: str, decision_name: str) -> bool:
    return (request_id, decision_name) in (snapshot.get(RECENT_ACTIONS) or RecentActions()).actions


def check_action_count(
    snapshot: Snapshot, request_id: str, seen_count: int | None, may_follow_others: bool
) -> None:
    """Raise STALE_REQUEST if another request has committed since the client saw `seen_count`.

    Only a client that still awaits the answer can then repeat the request. Raises CONFLICT if the
    record is too short to show whether the request has committed.
    """
    recent = snapshot.get(RECENT_ACTIONS) or RecentActions()
    if seen_count is not None and (later_count := recent.total_count - seen_count) >= 0:
        if later_count > len(recent.actions):
            raise ConflictError(
                f"{later_count} operator actions have committed since this request was first sent; "
                "check the audit log for its outcome"
            )
        later_actions = recent.actions[len(recent.actions) - later_count :]
        if may_follow_others or all(later_id == request_id for later_id, _ in later_actions):
            return
    raise ApiError(
        ErrorCode.STALE_REQUEST,
        f"the request's action count is {seen_count}; repeat it with {recent.total_count}",
    )


def record_commit(transaction: Transaction, request_id: str, decision_name: str) -> None:
    recent = transaction.get(RECENT_ACTIONS) or RecentActions()
    actions = [*recent.actions, (request_id, decision_name)][-MAX_RECENT_ACTION_COUNT:]
    transaction.put(RECENT_ACTIONS, "", RecentActions(recent.total_count + 1, actions))

"""The guard that lets each operator request take effect at most once, and never out of order.

A decision recognizes its repetition only by its effect, which a later request may have undone. So
every action also updates one record, and is conditional on it.
"""

from msgspec import Struct

from petrel.etcd.transaction import Snapshot, Table, Transaction, get_table_path
from petrel.metadata import records
from petrel.protocol.errors import ApiError, ConflictError, ErrorCode

MAX_RECENT_ACTION_COUNT = 100
SHARED_TABLE_PATHS = {records.AUDIT_LOG.path, records.CLUSTER_KEY_STATE.path}
"""Unrelated actions write these too."""


class Action(Struct, frozen=True, array_like=True):
    request_id: str
    decision_name: str
    table_paths: list[str] = []
    """The tables that it writes. It can undo only an action that wrote one of them."""


class RecentActions(Struct, frozen=True):
    total_count: int = 0
    actions: list[Action] = []
    """The latest ones, oldest first."""


RECENT_ACTIONS = Table("recent-actions", RecentActions)


def describe_action(transaction: Transaction, request_id: str, decision_name: str) -> Action:
    """An action without writes has confirmed the state of the tables that it read."""
    written_keys = [*transaction.writes, *transaction.deleted_prefixes]
    read_keys = [*transaction.key_conditions, *transaction.prefix_conditions]
    paths = set(map(get_table_path, written_keys or read_keys))
    return Action(request_id, decision_name, sorted(paths - SHARED_TABLE_PATHS))


def get_action_count(snapshot: Snapshot) -> int:
    return (snapshot.get(RECENT_ACTIONS) or RecentActions()).total_count


def has_committed(snapshot: Snapshot, action: Action) -> bool:
    return any(
        (other.request_id, other.decision_name) == (action.request_id, action.decision_name)
        for other in (snapshot.get(RECENT_ACTIONS) or RecentActions()).actions
    )


def check_action_count(
    snapshot: Snapshot, action: Action, seen_count: int | None, may_follow_others: bool
) -> None:
    """Raise STALE_REQUEST if `action` could undo one that followed the first `seen_count`.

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
        later_paths = {
            path
            for later in recent.actions[len(recent.actions) - later_count :]
            if later.request_id != action.request_id
            for path in later.table_paths
        }
        if may_follow_others or later_paths.isdisjoint(action.table_paths):
            return
    raise ApiError(
        ErrorCode.STALE_REQUEST,
        f"the request's action count is {seen_count}; repeat it with {recent.total_count}",
    )


def record_commit(transaction: Transaction, action: Action) -> None:
    recent = transaction.get(RECENT_ACTIONS) or RecentActions()
    actions = [*recent.actions, action][-MAX_RECENT_ACTION_COUNT:]
    transaction.put(RECENT_ACTIONS, "", RecentActions(recent.total_count + 1, actions))

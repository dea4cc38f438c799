"""The guard that lets each operator request take effect at most once, and never out of order.

A decision recognizes its repetition only by its effect, which a later request may have undone. So
every action also updates one record, and is conditional on it.
"""

from msgspec import Struct

from petrel.etcd.transaction import Snapshot, Table, Transaction, get_table_path
from petrel.metadata import records
from petrel.protocol.errors import ApiError, ConflictError, ErrorCode, UnavailableError

MAX_RECENT_ACTION_COUNT = 100
REFUSAL_DECISION_NAME = "refusal"
SHARED_TABLE_PATHS = {records.AUDIT_LOG.path, records.CLUSTER_KEY_STATE.path}
"""Unrelated actions write these too."""


class Action(Struct, frozen=True, array_like=True):
    request_id: str
    decision_name: str
    table_paths: list[str] = []
    """The tables that it writes. It can undo only an action that wrote one of them."""
    has_proof: bool = False
    """Whether its sender had the cluster key."""


class RecentActions(Struct, frozen=True):
    total_count: int = 0
    actions: list[Action] = []
    """The latest ones, oldest first."""


RECENT_ACTIONS = Table("recent-actions", RecentActions, "cluster")


def describe_action(
    transaction: Transaction, request_id: str, decision_name: str, has_proof: bool
) -> Action:
    """An action without writes has confirmed the state of the tables that it read."""
    written_keys = [*transaction.writes, *transaction.deleted_prefixes]
    read_keys = [*transaction.key_conditions, *transaction.prefix_conditions]
    paths = set(map(get_table_path, written_keys or read_keys))
    return Action(request_id, decision_name, sorted(paths - SHARED_TABLE_PATHS), has_proof)


def get_action_count(snapshot: Snapshot) -> int:
    return (snapshot.get(RECENT_ACTIONS) or RecentActions()).total_count


def has_committed(snapshot: Snapshot, action: Action) -> bool:
    return any(
        (other.request_id, other.decision_name) == (action.request_id, action.decision_name)
        for other in (snapshot.get(RECENT_ACTIONS) or RecentActions()).actions
    )


def check_action_count(
    snapshot: Snapshot,
    action: Action,
    seen_count: int | None,
    may_follow_others: bool,
    needs_key: bool,
) -> None:
    """Raise STALE_REQUEST if `action` could undo one that followed the first `seen_count`.

    Only a client that still awaits the answer can then repeat the request. Raises CONFLICT if the
    record is too short to show whether the request has committed, or if it was refused. An action
    that `needs_key` may follow those without a proof, so that no token postpones it.
    """
    if has_committed(snapshot, Action(action.request_id, REFUSAL_DECISION_NAME)):
        raise ConflictError("an earlier copy of this request was refused; send a new request")
    recent = snapshot.get(RECENT_ACTIONS) or RecentActions()
    if seen_count is not None and (later_count := recent.total_count - seen_count) >= 0:
        if later_count > len(recent.actions):
            raise ConflictError(
                f"{later_count} operator actions have committed since this request was first sent; "
                "check the audit log for its outcome"
            )
        later_actions = recent.actions[len(recent.actions) - later_count :]
        if may_follow_others or not any(
            _can_undo(action, later) for later in later_actions if later.has_proof or not needs_key
        ):
            return
    raise ApiError(
        ErrorCode.STALE_REQUEST,
        f"the request's action count is {seen_count}; repeat it with {recent.total_count}",
    )


def check_late_arrival(snapshot: Snapshot, action: Action, sent_count: int) -> None:
    """Raise UnavailableError if `action` could undo one that followed the first `sent_count`.

    It is for a request without an ID, whose client repeats it only if it still awaits the answer.
    """
    recent = snapshot.get(RECENT_ACTIONS) or RecentActions()
    later_count = recent.total_count - sent_count
    if not 0 <= later_count <= len(recent.actions) or any(
        _can_undo(action, later) for later in recent.actions[len(recent.actions) - later_count :]
    ):
        raise UnavailableError(
            "nothing was changed: this request may have been sent before another operator action "
            "on the same records; repeat it"
        )


def _can_undo(action: Action, later: Action) -> bool:
    is_related = not set(later.table_paths).isdisjoint(action.table_paths)
    return is_related and later.request_id != action.request_id


def record_refusal(transaction: Transaction, request_id: str) -> bool:
    """Keep every copy of a request from committing; return False if one has. Idempotent."""
    recent = transaction.get(RECENT_ACTIONS) or RecentActions()
    names = {action.decision_name for action in recent.actions if action.request_id == request_id}
    if not names:
        record_commit(transaction, Action(request_id, REFUSAL_DECISION_NAME))
    return names <= {REFUSAL_DECISION_NAME}


def record_commit(transaction: Transaction, action: Action) -> None:
    recent = transaction.get(RECENT_ACTIONS) or RecentActions()
    actions = [*recent.actions, action][-MAX_RECENT_ACTION_COUNT:]
    transaction.put(RECENT_ACTIONS, "", RecentActions(recent.total_count + 1, actions))

"""Changes of the nodes: a removed node serves nothing, and the audit log has each change once."""

from tests.faults.checker.audit_log import list_audit_entries
from tests.faults.checker.evidence import Evidence, Violation
from tests.faults.history import NodeChange


def check_removed_nodes(evidence: Evidence):
    removed_at = {
        change.node_index: change.finished_at
        for change in evidence.history.get_events(NodeChange)
        if change.action == "node.remove"
    }
    for operation in evidence.history.get_operations("upload", "read_latest", "read_round"):
        is_late = operation.started_at > removed_at.get(operation.node_index, float("inf"))
        if is_late and operation.status in (200, 201):
            yield Violation("P8", "answer_of_removed_node", str(operation))


def check_change_records(evidence: Evidence):
    if (entries := list_audit_entries(evidence)) is None:
        return
    expected = sorted((c.action, c.node_index) for c in evidence.history.get_events(NodeChange))
    recorded = sorted(
        (entry["action"], entry["details"]["node_id"])
        for entry in entries
        if entry["action"] in ("node.add", "node.remove")
    )
    if recorded != expected:
        yield Violation("P3", "wrong_audit_log", f"it records {recorded}; expected {expected}")

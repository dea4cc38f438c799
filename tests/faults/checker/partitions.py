"""P7 and P8: a minority decides nothing, and the cluster recovers without an operator."""

from tests.faults.checker.evidence import Evidence, Violation
from tests.faults.history import Fault, Stall


def check_isolated_nodes(evidence: Evidence):
    operations = [
        operation
        for operation in evidence.history.get_operations("upload", "read_latest")
        if operation.status == (201 if operation.kind == "upload" else 200)
    ]
    for fault in evidence.history.get_events(Fault):
        for operation in operations if fault.is_isolated else []:
            if (
                operation.node_index in fault.node_indices
                and fault.started_at < operation.started_at
                and operation.finished_at < fault.finished_at
            ):
                yield Violation("P7", "answer_without_quorum", f"{operation} during {fault}")


def check_progress(evidence: Evidence):
    for stall in evidence.history.get_events(Stall):
        yield Violation("P8", "no_progress", stall.description)

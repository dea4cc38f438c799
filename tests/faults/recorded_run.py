"""The life cycle of a run, on local or remote nodes: scenario, final reads, check and summary."""

from collections import Counter
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path

from tests.faults.checker import check_history
from tests.faults.checker.evidence import Evidence, Violation
from tests.faults.checker.oracle import recompute_teachers
from tests.faults.clients.final_reads import read_final_state, wait_until_ready
from tests.faults.clients.progress import PROGRESS_TIMEOUT_SECONDS, StallError
from tests.faults.clients.recorder import Recorder
from tests.faults.clients.sender import Sender
from tests.faults.deployment import Deployment
from tests.faults.history import Fault, FinalRound, History, Operation, Stall

MAX_REPORTED_VIOLATIONS = 5


@dataclass(frozen=True)
class Report:
    counts: dict[str, int]
    violations: list[Violation]

    @property
    def violation_names(self) -> set[str]:
        return {violation.name for violation in self.violations}

    def __str__(self):
        lines = [", ".join(f"{name}={count}" for name, count in self.counts.items())]
        for name in sorted(self.violation_names):
            violations = [violation for violation in self.violations if violation.name == name]
            lines += map(str, violations[:MAX_REPORTED_VIOLATIONS])
        return "\n".join([*lines, f"{len(self.violations)} violations"])


class RecordedRun:
    def __init__(self, deployment: Deployment, output_directory: Path, seed: int):
        self.deployment = deployment
        self.output_directory = output_directory
        self.history = History(output_directory)
        self.recorder = Recorder(deployment, self.history)
        self.progress = self.recorder.progress
        self.sender = Sender(self.recorder, seed)
        self.final_node_indices = list(deployment.node_indices)
        """The nodes that must serve every version at the end."""
        self.oracle = recompute_teachers

    async def execute(self, scenario) -> Report:
        """Await `scenario(self)`, read the final state and check the history."""
        try:
            await self._record_stall(scenario(self))
            await self.sender.cancel_tasks()
            timeout = 10 if self.history.get_events(Stall) else PROGRESS_TIMEOUT_SECONDS
            await self._record_stall(
                read_final_state(self.sender, self.final_node_indices, timeout)
            )
        finally:
            await self.sender.cancel_tasks()
            await self.recorder.close()
        violations = check_history(self.history, self.deployment, self.oracle)
        report = Report(self._count_events(), violations)
        (self.output_directory / "report.txt").write_text(f"{report}\n")
        return report

    async def _record_stall(self, coroutine):
        try:
            await coroutine
        except StallError as error:
            self.history.append(Stall(str(error)))

    async def require_publication(self, round_number: int, timeout=PROGRESS_TIMEOUT_SECONDS):
        self.history.append(FinalRound(round_number))
        await self.progress.wait_for_publication(round_number, timeout)

    async def require_recovery(self, timeout=PROGRESS_TIMEOUT_SECONDS):
        """Wait until every node is ready and the open round is published."""
        await wait_until_ready(self.sender, timeout=timeout)
        await self.require_publication(max(1, self.progress.open_round), timeout)

    def _count_events(self) -> dict[str, int]:
        evidence = Evidence(self.history, self.deployment)
        faults = self.history.get_events(Fault)
        uploads = self.history.get_operations("upload")
        counts = {
            "checked_rounds": evidence.final_round,
            "receipts": sum(map(len, evidence.receipts.values())),
            "requests": len(self.history.get_events(Operation)),
            "uploads_with_unknown_outcome": sum(
                upload.is_outcome_unknown and upload.is_body_complete for upload in uploads
            ),
        }
        if faults:
            counts["faults"] = len(faults)
            counts["rounds_under_fault"] = _count_rounds_under_fault(evidence, faults)
        error_counts = Counter(upload.error_code for upload in uploads if upload.error_code)
        return counts | dict(sorted(error_counts.items()))


def _count_rounds_under_fault(evidence: Evidence, faults: list[Fault]) -> int:
    """Count the rounds with a fault between their first receipt and their publication."""
    started_at, finished_at = {}, {}
    for operation, receipt in evidence.receipt_responses:
        started_at.setdefault(receipt.round, operation.finished_at)
    for operation, manifest in evidence.manifest_responses:
        finished_at.setdefault(manifest.round, operation.finished_at)
    return sum(
        any(f.started_at < finished_at[n] and started_at[n] < f.finished_at for f in faults)
        for n in started_at.keys() & finished_at.keys()
    )


def print_event(message: str):
    """Print with the wall-clock time of the nodes' logs."""
    print(f"{datetime.now():%H:%M:%S.%f} {message}", flush=True)

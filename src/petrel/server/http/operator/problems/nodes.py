"""The problems of nodes, their disks and their certificates."""

from collections.abc import Iterator, Sequence
from datetime import datetime, timedelta

from petrel.protocol.operator.nodes import RegionReport
from petrel.protocol.operator.problems import ClusterProblem
from petrel.protocol.operator.status import ClusterStatus, NodeReport
from petrel.protocol.wording import format_count, format_duration

LOW_DISK_FRACTION = 0.1
LOW_DISK_BYTES = 200 * 10**9
"""A disk is low only below both limits, so that a very large one raises no early warning."""
LOW_DISK_DAYS = 14
CERTIFICATE_WARNING_PERIOD = timedelta(days=30)


def find_node_problems(status: ClusterStatus) -> Iterator[ClusterProblem]:
    yield from _find_divergence(status.nodes)
    yield from _find_branches(status.nodes)
    voters = [node for node in status.nodes if not node.is_joining]
    yield from _find_failures(voters, status.fault_tolerance)
    yield from _find_large_regions(status.regions, status.fault_tolerance)
    yield from _find_full_disks(status.nodes)
    yield from _find_faults(status.nodes)
    yield from _find_witness_errors(status.nodes)
    yield from _find_low_disks(status.nodes)
    yield from _find_slow_disks(status.nodes)
    yield from _find_slow_cpus(status.nodes)
    yield from _find_expiring_certificates(status.nodes, status.server_time)
    yield from _find_repairs(status.nodes)
    if status.pending_node_steps:
        yield ClusterProblem(
            "node_change",
            "notice",
            "The nodes are changing",
            [
                f"Until that is complete, {status.fault_tolerance} may fail.",
                *status.pending_node_steps,
            ],
            "Start each new node, and keep a removed one running until the change is complete.",
        )


def _format_nodes(nodes: Sequence[NodeReport]) -> str:
    return f"node{'s' * (len(nodes) > 1)} {', '.join(str(node.index) for node in nodes)}"


def _find_divergence(nodes: Sequence[NodeReport]) -> Iterator[ClusterProblem]:
    if diverged := [node for node in nodes if node.is_diverged]:
        yield ClusterProblem(
            "diverged",
            "critical",
            f"The cluster lacks commits of {_format_nodes(diverged)}",
            ["A diverged node serves nothing. Sites may hold receipts that only it has."],
            "Read 'Diverged nodes' in docs/recovery.md. To give those commits up, run on its host:",
            [
                "systemctl stop petrel",
                "mv /var/lib/petrel/data /var/lib/petrel/diverged",
                "systemctl start petrel",
            ],
        )


def _find_branches(nodes: Sequence[NodeReport]) -> Iterator[ClusterProblem]:
    if branched := [node for node in nodes if node.branch_directory]:
        yield ClusterProblem(
            "branch",
            "critical",
            f"A disk from before a change of the nodes ran on {_format_nodes(branched)}",
            [
                "The cluster has kept all of its data. A client that never saw that change may "
                "hold a receipt or a teacher that only such a disk has.",
                *(f"Node {n.index} has moved that data to {n.branch_directory}." for n in branched),
            ],
            "Read 'Disks from before a change of the nodes' in docs/recovery.md. Deleting those "
            "directories clears this problem.",
        )


def _find_failures(nodes: Sequence[NodeReport], fault_tolerance: int) -> Iterator[ClusterProblem]:
    margin = fault_tolerance - sum(not node.can_store_uploads for node in nodes)
    consequence = (
        f"The cluster tolerates the loss of {format_count(margin, 'more node')}."
        if margin > 0
        else "No further node may fail."
    )
    if unreachable := [node for node in nodes if node.state == "unreachable"]:
        yield ClusterProblem(
            "unreachable",
            "warning" if margin > 0 else "critical",
            f"No answer from {_format_nodes(unreachable)}",
            [consequence, *map(_describe_absence, unreachable)],
            f"Start {_format_nodes(unreachable)}; a node that hangs needs a restart. Replace one "
            "that lost its disk or will not return: see 'Replace a node' in docs/operations.md.",
            ["systemctl restart petrel"],
        )
    if unready := [node for node in nodes if node.state == "not_ready" and not node.is_diverged]:
        yield ClusterProblem(
            "not_ready",
            "warning" if margin > 0 else "critical",
            f"Not ready: {_format_nodes(unready)}",
            [*(f"Node {node.index}: {node.detail}" for node in unready), consequence],
            "A node that has just started becomes ready by itself. Otherwise read its log.",
            ["journalctl --unit petrel --output cat"],
        )


def _describe_absence(node: NodeReport) -> str:
    if node.is_absent:
        return f"Node {node.index} is absent, so the others can restart without it."
    return (
        f"Restart no other node yet: a recovery waits for node {node.index} until it has been "
        "silent for two minutes."
    )


def _find_large_regions(
    regions: Sequence[RegionReport], fault_tolerance: int
) -> Iterator[ClusterProblem]:
    if len(regions) > 1 and (large := [r for r in regions if len(r.nodes) > fault_tolerance]):
        yield ClusterProblem(
            "large_region",
            "warning",
            f"The cluster does not survive the loss of {' or '.join(r.name for r in large)}",
            [
                f"Region {region.name} has {format_count(len(region.nodes), 'node')}, and "
                f"{fault_tolerance} may fail."
                for region in large
            ],
            "Use at least three regions, each with fewer than half of the nodes.",
            ["petrel node add CLUSTER_DIRECTORY --host HOST --region REGION"],
        )


def _find_faults(nodes: Sequence[NodeReport]) -> Iterator[ClusterProblem]:
    if faulty := [node for node in nodes if node.fault and not node.is_disk_full]:
        yield ClusterProblem(
            "node_fault",
            "warning",
            f"Errors on {_format_nodes(faulty)}",
            [f"Node {node.index}: {node.fault}" for node in faulty],
            "The other nodes take over where they can. Remove the cause, which the node's log "
            "details; the node then recovers by itself.",
            ["journalctl --unit petrel --output cat"],
        )


def _find_witness_errors(nodes: Sequence[NodeReport]) -> Iterator[ClusterProblem]:
    if failing := [node for node in nodes if node.witness_error]:
        yield ClusterProblem(
            "witness",
            "critical",
            f"The witness does not work on {_format_nodes(failing)}",
            [f"Node {node.index}: {node.witness_error}" for node in failing],
            "Rounds continue, but a return to machine snapshots may go unnoticed. Check the store, "
            "and that the nodes' credentials may get, put and list objects. The nodes keep trying.",
        )


def _is_disk_low(node: NodeReport) -> bool:
    if node.disk_free_bytes is None or node.disk_total_bytes is None or node.is_disk_full:
        return False
    if node.disk_days_left is not None and node.disk_days_left < LOW_DISK_DAYS:
        return True
    return node.disk_free_bytes < min(LOW_DISK_FRACTION * node.disk_total_bytes, LOW_DISK_BYTES)


def _describe_disk(node: NodeReport) -> str:
    space = (
        f"Node {node.index} has {(node.disk_free_bytes or 0) / 1e9:,.1f} of "
        f"{(node.disk_total_bytes or 0) / 1e9:,.0f} GB free on the disk of {node.data_directory}."
    )
    if node.disk_days_left is None or node.is_disk_full:
        return space
    return f"{space} At its recent rate, it is full in {node.disk_days_left:,.1f} days."


def _find_full_disks(nodes: Sequence[NodeReport]) -> Iterator[ClusterProblem]:
    if full := [node for node in nodes if node.is_disk_full]:
        yield ClusterProblem(
            "full_disk",
            "critical",
            f"The disk is full on {_format_nodes(full)}",
            [*map(_describe_disk, full), "Uploads are refused once too few nodes can store them."],
            "Delete other files on that disk, enlarge it, or delete old versions' labels for ever.",
            ["petrel teacher prune --keep COUNT"],
        )


def _find_low_disks(nodes: Sequence[NodeReport]) -> Iterator[ClusterProblem]:
    if low := list(filter(_is_disk_low, nodes)):
        yield ClusterProblem(
            "low_disk",
            "warning",
            f"Low disk space on {_format_nodes(low)}",
            list(map(_describe_disk, low)),
            "Enlarge the disk, or delete the labels of old versions for ever.",
            ["petrel teacher prune --keep COUNT"],
        )


def _find_slow_disks(nodes: Sequence[NodeReport]) -> Iterator[ClusterProblem]:
    if slow := [node for node in nodes if node.has_slow_disk]:
        yield ClusterProblem(
            "slow_disk",
            "warning",
            f"Slow disk on {_format_nodes(slow)}",
            ["The other nodes sync several times faster. Uploads may take much longer."],
            "Find what else uses that disk, or replace it.",
        )


def _find_slow_cpus(nodes: Sequence[NodeReport]) -> Iterator[ClusterProblem]:
    if slow := [node for node in nodes if node.slow_cpu_detail]:
        yield ClusterProblem(
            "slow_cpu",
            "warning",
            f"Too little CPU time on {_format_nodes(slow)}",
            [
                *(f"Node {node.index}: {node.slow_cpu_detail}" for node in slow),
                "The other nodes do the work until the shortage and the current round have ended.",
            ],
            "Find what else uses that machine or its host, or raise its CPU quota.",
        )


def _find_expiring_certificates(
    nodes: Sequence[NodeReport], now: datetime
) -> Iterator[ClusterProblem]:
    expiries = [(node, node.certificate_expires_at) for node in nodes]
    limit = now + CERTIFICATE_WARNING_PERIOD
    if expiring := [(node, expiry) for node, expiry in expiries if expiry and expiry < limit]:
        remaining = min(expiry for _, expiry in expiring) - now
        has_expired = remaining < timedelta(0)
        title = "has expired" if has_expired else f"expires in {format_duration(remaining)}"
        yield ClusterProblem(
            "certificate",
            "critical" if has_expired else "warning",
            f"A certificate {title}",
            [f"Node {node.index}: {expiry:%Y-%m-%d}." for node, expiry in expiring],
            "Renew them, and copy them to the nodes, which load them without a restart.",
            ["petrel cluster renew-certificates CLUSTER_DIRECTORY"],
        )


def _find_repairs(nodes: Sequence[NodeReport]) -> Iterator[ClusterProblem]:
    if repairing := [node for node in nodes if node.pending_repair_count]:
        yield ClusterProblem(
            "repairs",
            "notice",
            f"Repairs are pending on {_format_nodes(repairing)}",
            [
                f"Node {node.index} lacks {format_count(node.pending_repair_count or 0, 'file')}."
                for node in repairing
            ],
            "Nodes fetch missing files by themselves. Wait for that before you stop another node.",
            ["petrel status --wait 3600"],
        )

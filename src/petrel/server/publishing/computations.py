"""The tasks by which compute workers turn a round's votes into analyses and teacher slices."""

from dataclasses import dataclass, replace

from petrel import aggregation
from petrel.aggregation import RoundInputs, SiteStatistics
from petrel.aggregation.collusion_scan import first_releases
from petrel.aggregation.state import State
from petrel.protocol.reference_labels import ReferenceLabels
from petrel.protocol.vote_formats import VoteFormat
from petrel.protocol.votes import Rows
from petrel.server.processes.shared_memory import SharedValue
from petrel.server.publishing.teacher_slices import TeacherSlice, encode_slice


@dataclass(frozen=True)
class FindingTask:
    """`parent_cells` is the parent's state of the finding on the sampled images."""

    secret: bytes
    inputs: RoundInputs
    vote_format: VoteFormat
    version: int
    finding_index: int
    parent_cells: State
    reference_labels: ReferenceLabels | None


@dataclass(frozen=True)
class ShardInputs:
    """What all shards of one version share."""

    inputs: RoundInputs
    vote_format: VoteFormat
    statistics: SiteStatistics
    noise_key: bytes


def analyze_finding(sample: Rows, reference: Rows, task: FindingTask) -> bytes:
    votes, levels = task.vote_format.read_sample(sample)
    finding = aggregation.FindingSample(votes, task.parent_cells, levels)
    if task.reference_labels:
        positions, labels = task.reference_labels.select_finding(task.finding_index)
        reference_votes = task.vote_format.read_sample(reference)[0].take(positions, axis=1)
        finding = replace(finding, reference_votes=reference_votes, reference_labels=labels)
    return aggregation.analyze_finding(
        task.secret, task.inputs, task.version, task.finding_index, finding
    )


def list_first_release_findings(
    tile: Rows, shared_value: SharedValue[ShardInputs], parent_cells: State
) -> set[int]:
    shared = shared_value.load_value()
    return first_releases.list_first_release_findings(
        shared.inputs, shared.statistics, parent_cells, *shared.vote_format.read_tile(tile)
    )


def compute_slice(
    tile: Rows, shared_value: SharedValue[ShardInputs], first_image_index: int, parent_cells: State
) -> TeacherSlice:
    shared = shared_value.load_value()
    votes, levels = shared.vote_format.read_tile(tile)
    state = aggregation.combine_shard(
        shared.inputs,
        shared.statistics,
        shared.noise_key,
        first_image_index,
        votes,
        parent_cells,
        levels,
    )
    return encode_slice(state, parent_cells)

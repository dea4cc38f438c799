"""The jobs by which compute workers turn a round's votes into analyses and states."""

from dataclasses import dataclass, replace

from petrel import aggregation
from petrel.aggregation import RoundInputs, SiteStatistics
from petrel.aggregation.collusion_scan import first_releases
from petrel.aggregation.distributions import project_state
from petrel.aggregation.levels import Mask
from petrel.aggregation.partial_rounds import merge_part_state
from petrel.aggregation.state import State
from petrel.protocol.proxy_set import Indices
from petrel.protocol.reference_labels import ReferenceLabels
from petrel.protocol.vote_formats import MigratedFourBitFormat, VoteFormat
from petrel.protocol.votes import Rows
from petrel.server.processes.shared_memory import SharedValue
from petrel.server.publishing.capped_votes import withhold_capped_cells
from petrel.server.publishing.teacher_slices import TeacherSlice, encode_slice


@dataclass(frozen=True)
class FindingJob:
    """`parent_cells` is the parent's state of the finding on the sampled images."""

    secret: bytes
    inputs: RoundInputs
    vote_format: VoteFormat
    version: int
    finding_index: int
    parent_cells: State
    reference_labels: ReferenceLabels | None
    thread_count: int


@dataclass(frozen=True)
class ShardInputs:
    """What all shards of one version share."""

    inputs: RoundInputs
    vote_format: VoteFormat
    statistics: SiteStatistics
    noise_key: bytes


def analyze_finding(sample: Rows, reference: Rows, job: FindingJob) -> bytes:
    votes, levels = job.vote_format.read_sample(sample)
    finding = aggregation.FindingSample(votes, job.parent_cells, levels)
    if job.reference_labels:
        positions, labels = job.reference_labels.select_finding(job.finding_index)
        reference_votes = job.vote_format.read_sample(reference)[0].take(positions, axis=1)
        finding = replace(finding, reference_votes=reference_votes, reference_labels=labels)
    return aggregation.analyze_finding(
        job.secret, job.inputs, job.version, job.finding_index, finding, job.thread_count
    )


def list_first_release_findings(
    tile: Rows, findings: range, shared_value: SharedValue[ShardInputs], parent_cells: State
) -> set[int]:
    shared = shared_value.load_value()
    offsets = first_releases.list_first_release_findings(
        shared.inputs.select_findings(findings),
        shared.statistics.select_findings(findings),
        parent_cells[:, findings],
        *shared.vote_format.read_tile(tile),
    )
    return {findings[offset] for offset in offsets}


def combine_findings(
    tile: Rows,
    findings: range,
    shared_value: SharedValue[ShardInputs],
    first_image_index: int,
    parent_cells: State,
) -> State:
    """Return the new state [image, finding of `findings`]."""
    shared, parent = shared_value.load_value(), parent_cells[:, findings.start : findings.stop]
    inputs, statistics = shared.inputs, shared.statistics
    votes, levels = shared.vote_format.read_tile(tile)
    state = aggregation.combine_shard(
        inputs, statistics, shared.noise_key, first_image_index, votes, parent, levels, findings[0]
    )
    if isinstance(shared.vote_format, MigratedFourBitFormat) and levels is not None:
        inputs, statistics = inputs.select_findings(findings), statistics.select_findings(findings)
        state = withhold_capped_cells(inputs, statistics, votes, levels, parent, state)
    return state


def encode_shard(
    state: State, parent_state: State, shared_value: SharedValue[ShardInputs]
) -> TeacherSlice:
    """The states have every finding, which the projection of a row needs."""
    return encode_slice(_project_rows(state, shared_value.load_value()), parent_state)


def encode_strata(
    state: State,
    parent_state: State,
    shared_value: SharedValue[ShardInputs],
    rows: Indices,
    is_withdrawn: Mask,
) -> TeacherSlice:
    """Like `encode_shard`, for a partial round: `state` has only the `rows` of `parent_state`."""
    projected = _project_rows(state, shared_value.load_value())
    return encode_slice(merge_part_state(parent_state, rows, projected, is_withdrawn), parent_state)


def _project_rows(state: State, shared: ShardInputs) -> State:
    return project_state(state, shared.inputs.settings, shared.statistics.findings)

"""The combining rule as pure functions, and `Aggregator`, which runs it without a cluster."""

from petrel.aggregation.aggregator import Aggregator
from petrel.aggregation.analysis import FindingSample, analyze_finding, merge_analyses
from petrel.aggregation.inputs import (
    ALGORITHM_VERSION,
    COMPATIBLE_ALGORITHM_VERSIONS,
    RoundInputs,
    compute_fault_budgets,
    get_min_vote_count,
    get_trusted_vote_count,
)
from petrel.aggregation.keys import (
    create_vote_hasher,
    derive_noise_key,
    select_pool_indices,
    select_sample_indices,
)
from petrel.aggregation.network_size import choose_network_settings
from petrel.aggregation.release import combine_shard
from petrel.aggregation.state import convert_version_2_state, get_teacher_codes
from petrel.aggregation.statistics import SiteStatistics
from petrel.aggregation.upload_screening import screen_uploads
from petrel.protocol.accounting import compute_epsilon, describe_privacy
from petrel.protocol.aggregation_settings import AggregationSettings

__all__ = [
    "ALGORITHM_VERSION",
    "COMPATIBLE_ALGORITHM_VERSIONS",
    "AggregationSettings",
    "Aggregator",
    "FindingSample",
    "RoundInputs",
    "SiteStatistics",
    "analyze_finding",
    "choose_network_settings",
    "combine_shard",
    "compute_epsilon",
    "compute_fault_budgets",
    "convert_version_2_state",
    "create_vote_hasher",
    "derive_noise_key",
    "describe_privacy",
    "get_min_vote_count",
    "get_teacher_codes",
    "get_trusted_vote_count",
    "merge_analyses",
    "screen_uploads",
    "select_pool_indices",
    "select_sample_indices",
]

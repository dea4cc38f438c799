"""The combining rule as pure functions, and `Aggregator`, which runs it without a cluster."""

from petrel.aggregation.aggregator import Aggregator
from petrel.aggregation.analysis import FindingSample, analyze_finding, merge_analyses
from petrel.aggregation.inputs import ALGORITHM_VERSION, RoundInputs, compute_fault_budgets
from petrel.aggregation.keys import (
    create_vote_hasher,
    derive_noise_key,
    get_sample_size,
    select_pool_indices,
    select_sample_indices,
)
from petrel.aggregation.network_size import choose_network_settings
from petrel.aggregation.release import combine_shard
from petrel.aggregation.state import get_teacher_codes
from petrel.aggregation.statistics import SiteStatistics
from petrel.protocol.aggregation_settings import AggregationSettings

__all__ = [
    "ALGORITHM_VERSION",
    "AggregationSettings",
    "Aggregator",
    "FindingSample",
    "RoundInputs",
    "SiteStatistics",
    "analyze_finding",
    "choose_network_settings",
    "combine_shard",
    "compute_fault_budgets",
    "create_vote_hasher",
    "derive_noise_key",
    "get_sample_size",
    "get_teacher_codes",
    "merge_analyses",
    "select_pool_indices",
    "select_sample_indices",
]

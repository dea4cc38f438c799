"""Time and memory of one finding's statistics, by the number of sites."""

import time
import tracemalloc

import numpy as np

from accuracy_suite.trials import encode_logits
from petrel.aggregation import AggregationSettings, Aggregator


def measure_statistics(site_count: int, has_audit: bool) -> tuple[float, int]:
    """Return the least CPU seconds of three rounds after the first, and a round's peak bytes.

    The proxy set is as small as the secret sample, so the statistics dominate the round.
    """
    rng, image_count = np.random.default_rng(0), AggregationSettings().sample_image_count
    errors = rng.normal(0, 0.2, (site_count, 12)) @ rng.normal(size=(12, image_count))
    votes = encode_logits(rng.normal(rng.normal(-3, 1.5, image_count) + errors, 0.5))[:, None]
    aggregator = Aggregator(site_count, image_count, 1, settings={"enable_audit": has_audit})
    site_indices, durations = list(range(site_count)), []
    for _ in range(4):
        start = time.process_time()
        aggregator.combine_codes(site_indices, votes)
        durations.append(time.process_time() - start)
    tracemalloc.start()
    aggregator.combine_codes(site_indices, votes)
    peak_bytes = tracemalloc.get_traced_memory()[1]
    tracemalloc.stop()
    return min(durations[1:]), peak_bytes

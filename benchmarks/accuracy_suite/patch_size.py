"""The size of the patches that the rule produces from the load generator's distilling sites."""

from collections.abc import Iterator

from load_suite.bodies import Population, RoundPredictions

from petrel.aggregation import Aggregator
from petrel.protocol.codes import encode_by_finding
from petrel.protocol.teacher_files import encode_patch_by_finding

SITE_COUNT, IMAGE_COUNT, FINDING_COUNT = 600, 8192, 20
FULL_IMAGE_COUNT = 1_000_000


def measure_patch_sizes(round_count: int) -> Iterator[float]:
    """Yield the bytes of each patch from version 2 on, scaled to FULL_IMAGE_COUNT images."""
    aggregator = Aggregator(SITE_COUNT, IMAGE_COUNT, FINDING_COUNT, secret=bytes(32))
    population = Population(SITE_COUNT, IMAGE_COUNT, FINDING_COUNT, is_distilling=True)
    previous = None
    for round_number in range(1, round_count + 1):
        predictions = RoundPredictions(population, round_number)
        uploads = {index: predictions.build_array(index) for index in range(SITE_COUNT)}
        codes = encode_by_finding(aggregator.combine_round(uploads)).T.copy()
        if previous is not None:
            yield len(encode_patch_by_finding(codes, previous)) * FULL_IMAGE_COUNT / IMAGE_COUNT
        previous = codes

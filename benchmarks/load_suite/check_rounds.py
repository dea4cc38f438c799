"""Check the teachers of a round benchmark, with the rule of the commit that its nodes ran:

    PYTHONPATH=CHECKOUT/benchmarks CHECKOUT/.venv/bin/python check_rounds.py \\
        CREDENTIALS NODE_DIRECTORY CHECK_DIRECTORY

`load_suite` then comes from that checkout, and `bodies` from this directory.
"""

import sys
from dataclasses import dataclass
from functools import lru_cache, partial
from pathlib import Path

import msgspec
import numpy as np
from numpy.typing import NDArray

from load_suite import check
from petrel.protocol.aggregation_settings import AggregationSettings
from petrel.protocol.vote_formats import FOUR_BIT_FORMAT
from petrel.protocol.votes import Rows

if __package__:
    from load_suite.bodies import Population, RoundPredictions, is_bad_site
else:
    from bodies import Population, RoundPredictions, is_bad_site

VOTES_PER_TASK = 30_000_000


@dataclass(frozen=True)
class GeneratedUploads:
    """The load generator's `check.Uploads`, which any process can generate again."""

    check_directory: Path
    image_count: int
    finding_count: int
    round_number: int

    def is_bad(self, site_index: int) -> bool:
        return is_bad_site(site_index)

    def get_roster(self, site_index: int) -> NDArray[np.bool_]:
        return _generate_predictions(self).population.rosters[site_index]

    def select_votes(self, site_index: int, image_indices: NDArray[np.int64]) -> list[Rows]:
        return _generate_predictions(self).select_votes(site_index, image_indices)

    def get_vote_digest(self, secret: bytes, settings: AggregationSettings, site_index: int) -> str:
        step = FOUR_BIT_FORMAT.get_shard_image_count(self.image_count, self.finding_count, settings)
        slices = _generate_predictions(self).iterate_slices(site_index, step)
        return check.hash_slices(secret, slices)


def save_population(check_directory: Path, round_number: int, population: Population) -> None:
    path = check_directory / f"population-{round_number}.json"
    path.write_bytes(msgspec.json.encode(population))


def _read_population(path: Path) -> Population:
    return msgspec.json.decode(path.read_bytes(), type=Population)


@lru_cache(maxsize=1)
def _generate_predictions(uploads: GeneratedUploads) -> RoundPredictions:
    path = uploads.check_directory / f"population-{uploads.round_number}.json"
    return RoundPredictions(_read_population(path), uploads.round_number)


def main() -> None:
    credentials_path, node_path, directory = map(Path, sys.argv[1:])
    populations = map(_read_population, directory.glob("population-*.json"))
    max_image_count = VOTES_PER_TASK // max(population.rosters.size for population in populations)
    check.IMAGES_PER_TASK = min(check.IMAGES_PER_TASK, max_image_count)
    check.run_check(credentials_path, node_path, directory, partial(GeneratedUploads, directory))


if __name__ == "__main__":
    main()

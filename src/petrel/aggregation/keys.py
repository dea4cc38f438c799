"""Everything that derives from the cluster secret: the image sample and the noise key."""

from functools import lru_cache
from math import ceil

import msgspec
import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from petrel.aggregation.inputs import ALGORITHM_VERSION, RoundInputs
from petrel.aggregation.statistics import SiteStatistics
from petrel.protocol.aggregation_settings import AggregationSettings


def create_keyed_hasher(secret: bytes, purpose: str) -> blake3:
    """Return a hasher whose key is specific to `purpose`."""
    return blake3(key=blake3(secret, derive_key_context=f"petrel aggregation {purpose}").digest())


def draw_integers(secret: bytes, purpose: str, nonce: int, count: int) -> NDArray[np.uint64]:
    """Return `count` pseudorandom 64-bit integers, identical on every platform."""
    hasher = create_keyed_hasher(secret, purpose).update(nonce.to_bytes(8, "little"))
    return np.frombuffer(hasher.digest(8 * count), dtype="<u8")


@lru_cache(maxsize=4)
def _select_pool(secret: bytes, image_count: int, pool_size: int) -> NDArray[np.int64]:
    """A smaller pool is a prefix of a larger one, so a change of settings exposes few images."""
    priorities = draw_integers(secret, "pool", 0, image_count)
    candidates = np.flatnonzero(
        priorities <= np.partition(priorities, pool_size - 1)[pool_size - 1]
    )
    return candidates[np.argsort(priorities[candidates], kind="stable")]


def select_pool_indices(
    secret: bytes, image_count: int, settings: AggregationSettings
) -> NDArray[np.int64]:
    """Return the sorted indices of the secret pool, which is the same in every round."""
    pool_size = max(settings.sample_image_count, ceil(settings.pool_fraction * image_count))
    return np.sort(_select_pool(secret, image_count, min(pool_size, image_count)))


def select_sample_indices(
    secret: bytes, round_number: int, image_count: int, settings: AggregationSettings
) -> NDArray[np.int64]:
    """Return the sorted indices of the round's sample, a subset of the pool."""
    pool = select_pool_indices(secret, image_count, settings)
    order = np.argsort(draw_integers(secret, "sample", round_number, len(pool)), kind="stable")
    return np.sort(pool[order[: settings.sample_image_count]])


def create_vote_hasher(secret: bytes) -> blake3:
    """Return the hasher of one upload; update it with each of its slices."""
    return create_keyed_hasher(secret, "votes")


def derive_noise_key(
    secret: bytes,
    inputs: RoundInputs,
    statistics: SiteStatistics,
    vote_digests: list[str],
    parent_state_sha256: str | None,
) -> bytes:
    """Return a 32-byte key that depends on everything that determines the round's sums.

    A repeated computation therefore draws the same noise, and any other draws independent noise.
    """
    description = [
        ALGORITHM_VERSION,
        inputs.round_number,
        inputs.settings,
        inputs.site_indices,
        inputs.fault_budgets,
        inputs.trusted_vote_counts.tolist(),
        vote_digests,
        parent_state_sha256,
        statistics.to_bytes(),
    ]
    return create_keyed_hasher(secret, "noise").update(msgspec.msgpack.encode(description)).digest()

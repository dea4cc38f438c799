"""Everything that derives from the cluster secret: the image sample and the noise key."""

from math import ceil

import msgspec
import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from petrel.aggregation.inputs import ALGORITHM_VERSION, RoundInputs
from petrel.aggregation.statistics import SiteStatistics
from petrel.protocol.aggregation_settings import MAX_SAMPLE_IMAGE_COUNT, AggregationSettings
from petrel.protocol.proxy_set import Indices


def create_keyed_hasher(secret: bytes, purpose: str) -> blake3:
    """Return a hasher whose key is specific to `purpose`."""
    return blake3(key=blake3(secret, derive_key_context=f"petrel aggregation {purpose}").digest())


def draw_integers(secret: bytes, purpose: str, nonce: int, count: int) -> NDArray[np.uint64]:
    """Return `count` pseudorandom 64-bit integers, identical on every platform."""
    hasher = create_keyed_hasher(secret, purpose).update(nonce.to_bytes(8, "little"))
    return np.frombuffer(hasher.digest(8 * count), dtype="<u8")


def get_pool_size(image_count: int, settings: AggregationSettings) -> int:
    size = max(settings.sample_image_count, ceil(settings.pool_fraction * image_count))
    return min(size, image_count)


def select_pool_indices(
    secret: bytes, images: int | Indices, settings: AggregationSettings
) -> NDArray[np.int64]:
    """Return the sorted rows of the secret pool. `images` has each row's key, or counts them.

    The pool has the keys of lowest priority, so another size or proxy set exposes few more images.
    """
    keys = np.arange(images) if isinstance(images, int) else images
    priorities = draw_integers(secret, "pool", 0, int(keys.max()) + 1)[keys]
    size = get_pool_size(len(keys), settings)
    candidates = np.flatnonzero(priorities <= np.partition(priorities, size - 1)[size - 1])
    return np.sort(candidates[np.argsort(priorities[candidates], kind="stable")[:size]])


def get_sample_size(
    image_count: int, settings: AggregationSettings, algorithm_version: int = ALGORITHM_VERSION
) -> int:
    """Return how many images the uploads of a round with `algorithm_version` store as a sample."""
    max_size = MAX_SAMPLE_IMAGE_COUNT if algorithm_version >= 6 else settings.sample_image_count
    return min(get_pool_size(image_count, settings), max_size)


def select_sample_indices(
    secret: bytes,
    round_number: int,
    images: int | Indices,
    settings: AggregationSettings,
    algorithm_version: int = ALGORITHM_VERSION,
) -> NDArray[np.int64]:
    """Return the sorted rows of the round's sample: the whole pool, unless that is too large."""
    pool = select_pool_indices(secret, images, settings)
    image_count = images if isinstance(images, int) else len(images)
    size = get_sample_size(image_count, settings, algorithm_version)
    return pool[draw_subset(secret, round_number, len(pool), size)]


def draw_subset(secret: bytes, round_number: int, count: int, size: int) -> NDArray[np.int64]:
    """Return up to `size` sorted indices below `count`."""
    order = np.argsort(draw_integers(secret, "sample", round_number, count), kind="stable")
    return np.sort(order[:size])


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
        *([] if inputs.part.is_whole else [inputs.part]),
    ]
    return create_keyed_hasher(secret, "noise").update(msgspec.msgpack.encode(description)).digest()

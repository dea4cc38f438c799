"""Turning an upload's shards into encrypted stripes. Methods block, and must not overlap."""

from typing import IO

import numpy as np
from blake3 import blake3

from petrel.protocol.codes import Codes
from petrel.server.round_plans import RoundPlan, StoredUpload
from petrel.storage.disk import translate_disk_errors
from petrel.storage.layout import Stripe

EncodedStripe = tuple[Stripe, list[bytes]]
"""A stripe and its fragments, by position."""


class StripeEncoder:
    """`pending` holds the encrypted slices of the incomplete stripe, in memory or on disk."""

    def __init__(
        self, plan: RoundPlan, upload: StoredUpload, vote_hasher: blake3, pending: IO[bytes]
    ) -> None:
        self.vote_hasher = vote_hasher
        self._plan = plan
        self._upload = upload
        self._pending = pending
        self._sample = np.empty((plan.geometry.finding_count, len(plan.sample_indices)), np.uint8)

    def add_shard(self, shard_index: int, codes: Codes) -> EncodedStripe | None:
        """Take the shards in order; return the stripe that this one completes."""
        layout, geometry = self._upload.layout, self._plan.geometry
        flat_codes = codes.reshape(-1).data
        self.vote_hasher.update(flat_codes)
        self._extract_sample(geometry.get_image_range(shard_index), codes)
        stripe, position = layout.locate_slice(shard_index)
        ciphertext = self._upload.cipher.encrypt_slice(shard_index, flat_codes)
        is_last = shard_index == geometry.shard_count - 1
        slot_count = layout.data_count - position if is_last else 1
        with translate_disk_errors():
            self._pending.write(ciphertext)
            self._pending.write(bytes(slot_count * layout.padded_slice_size - len(ciphertext)))
            if position + slot_count < layout.data_count:
                return None
            self._pending.seek(0)
            slices = self._pending.read()
            self._pending.seek(0)
            self._pending.truncate()
        return stripe, stripe.code.encode(slices)

    def encode_sample(self) -> EncodedStripe:
        """Return the last stripe; requires every shard."""
        slice_index = self._plan.geometry.sample_slice_index
        stripe, _ = self._upload.layout.locate_slice(slice_index)
        ciphertext = self._upload.cipher.encrypt_slice(slice_index, self._sample.reshape(-1).data)
        return stripe, stripe.code.encode(ciphertext)

    def _extract_sample(self, images: range, codes: Codes) -> None:
        indices = self._plan.sample_indices
        start, stop = indices.searchsorted((images.start, images.stop))
        self._sample[:, start:stop] = codes[:, indices[start:stop] - images.start]

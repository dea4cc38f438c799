"""Uploads that make counting visible.

Each upload votes on a random subset of the cells, whose density rises from 0 to 1 along the
images. Any set of uploads therefore has many cells with exactly the quorum, which are withheld
if one upload is skipped, and many with one vote less, which are published if one counts twice.
"""

import hashlib
import io
from dataclasses import dataclass
from functools import cached_property

import numpy as np

from petrel.protocol.codes import decode_codes, encode_by_finding
from petrel.protocol.upload_body import (
    CODES_MEDIA_TYPE,
    VOTES_MEDIA_TYPE,
    build_codes_body,
    build_votes_body,
)
from petrel.protocol.votes import PHASE_COUNT, RANGE_SIZE, encode_block, get_rounding_phase
from petrel.simulation.enrolment import parse_site_index

MARKER_VALUES = np.random.default_rng(0).uniform(0.01, 0.9, 24).astype(np.float16)
"""Every upload starts with these in finding 0; no disk may hold them as plaintext."""
FIRST_BLOCK = np.concatenate(
    [MARKER_VALUES, np.full(40, 0.1), np.resize(MARKER_VALUES, 64)]
).astype(np.float16)
"""The whole first block of finding 0 is common, so the marker has the same 4-bit votes too."""
FIRST_EQUAL_INDICES = np.equal.outer(FIRST_BLOCK, FIRST_BLOCK).argmax(axis=1)
"""For each image of that block, the first with its value. Only noise makes their labels differ."""
SCATTERED_CELLS = np.s_[::3, -1]
"""The votes disagree so much here that cells fail the support test, and are provisional."""
BODY_FORMATS = ["codes", "votes", "float16", "float32"]
MEDIA_TYPES = {"codes": CODES_MEDIA_TYPE, "votes": VOTES_MEDIA_TYPE}


def create_generator(name: str) -> np.random.Generator:
    return np.random.default_rng(list(hashlib.sha256(name.encode()).digest()))


def choose_body_format(body_id: str) -> str:
    return str(create_generator(body_id).choice(BODY_FORMATS))


def generate_predictions(body_id: str, shape: tuple[int, int]):
    """Return float16 probabilities [image, finding] that correlate with those of other uploads."""
    generator = create_generator(body_id)
    logits = create_generator("truth").normal(-2, 1.5, shape) + generator.normal(0, 0.5, shape)
    logits[SCATTERED_CELLS] = generator.choice([-8, 4], logits[SCATTERED_CELLS].shape)
    predictions = (1 / (1 + np.exp(-logits))).astype(np.float16)
    predictions[generator.random(shape) > np.linspace(0, 1, shape[0])[:, None]] = np.nan
    predictions[: len(FIRST_BLOCK), 0] = FIRST_BLOCK
    if choose_body_format(body_id) == "codes":
        # An 8-bit body has only these values, and in a narrow block they give other 4-bit votes.
        return decode_codes(encode_by_finding(predictions).T)
    return predictions


def get_plaintext_markers() -> list[bytes]:
    """Return the byte strings that an unencrypted slice of any upload would contain."""
    phases = np.array([get_rounding_phase(index) for index in range(PHASE_COUNT)])
    rows = encode_block(np.tile(FIRST_BLOCK, (PHASE_COUNT, 1)), phases)
    votes = rows[:, RANGE_SIZE:][:, : len(MARKER_VALUES) // 2]
    return [
        array.tobytes()
        for array in (*votes, encode_by_finding(MARKER_VALUES[:, None]), MARKER_VALUES)
    ]


@dataclass(frozen=True)
class Upload:
    """One body under one idempotency key. `body_id` also selects the body format."""

    site: str
    key: str
    body_id: str
    shape: tuple[int, int]
    site_index: int | None = None
    """By default the number in the site's name."""

    @cached_property
    def body_format(self) -> str:
        return choose_body_format(self.body_id)

    @property
    def media_type(self) -> str:
        return MEDIA_TYPES.get(self.body_format, "application/octet-stream")

    @cached_property
    def body(self) -> bytes:
        predictions = generate_predictions(self.body_id, self.shape)
        if self.body_format == "codes":
            return build_codes_body(encode_by_finding(predictions))
        if self.body_format == "votes":
            index = parse_site_index(self.site) if self.site_index is None else self.site_index
            return build_votes_body(predictions.T, get_rounding_phase(index))
        stream = io.BytesIO()
        np.save(stream, predictions.astype(self.body_format))
        return stream.getvalue()

    @cached_property
    def sha256(self) -> str:
        return hashlib.sha256(self.body).hexdigest()

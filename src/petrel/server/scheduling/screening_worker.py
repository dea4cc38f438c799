"""A node's part in screening the open round: one finding at a time."""

from typing import NamedTuple

import msgspec
import numpy as np

from petrel.aggregation.analysis import FindingSample, FindingScreening, screen_finding
from petrel.aggregation.inputs import RoundInputs
from petrel.etcd.store import MetadataStore
from petrel.metadata import records
from petrel.protocol.errors import ConflictError
from petrel.protocol.vote_formats import VoteFormat
from petrel.protocol.votes import Rows
from petrel.server.fragments.tiles import TileReader, UploadSet
from petrel.server.methods.publishing import ScreeningRequest
from petrel.server.round_plans import RoundPlanner
from petrel.storage.encryption import Keyring


class _ScreenedUploads(NamedTuple):
    round_number: int
    site_indices: list[int]
    image_shares: list[float]
    uploads: UploadSet


class ScreeningWorker:
    def __init__(
        self, store: MetadataStore, planner: RoundPlanner, tiles: TileReader, keyring: Keyring
    ) -> None:
        self._store = store
        self._planner = planner
        self._tiles = tiles
        self._keyring = keyring
        self._last: _ScreenedUploads | None = None

    async def screen_finding(self, request: ScreeningRequest) -> bytes:
        """Return an encrypted FindingScreening. Raises ApiError."""
        snapshot, number = self._store.snapshot, request.round_number
        if snapshot.revision < request.revision:
            snapshot = await self._store.read_snapshot()
        round_ = snapshot.get(records.ROUNDS, number)
        if round_ is None or not round_.needs_fragments:
            raise ConflictError(f"round {number} is finished")
        if self._last is None or self._last[:2] != (number, request.site_indices):
            saved = snapshot.get_all(records.UPLOADS.select_round(number)).values()
            by_index = {upload.site_index: upload for upload in saved}
            uploads = [by_index[index] for index in request.site_indices]
            self._last = _ScreenedUploads(
                number,
                request.site_indices,
                [upload.image_share for upload in uploads],
                UploadSet(
                    [self._planner.describe_upload(round_, upload) for upload in uploads],
                    self._planner.get_plan(round_).placement,
                ),
            )
        may_vote = np.frombuffer(request.may_vote, np.bool_)[:, None]
        inputs = RoundInputs(
            number,
            round_.settings.aggregation,
            request.site_indices,
            may_vote,
            [request.fault_budget],
            np.zeros_like(may_vote),
            self._last.image_shares,
        )
        content = await self._tiles.run_on_sample(
            self._last.uploads,
            request.finding_index,
            _screen_sample,
            (
                self._planner.get_plan(round_).geometry.vote_format,
                self._keyring.get_secret(number),
                inputs,
                request.min_peer_count,
            ),
        )
        return self._keyring.seal(f"screening/{number}", content)

    def unseal_screening(self, round_number: int, sealed: bytes) -> FindingScreening:
        content = self._keyring.unseal(f"screening/{round_number}", sealed)
        passed, usable, has_quorum = msgspec.msgpack.decode(content, type=tuple[bytes, bytes, bool])
        return FindingScreening(
            np.frombuffer(passed, np.bool_), np.frombuffer(usable, np.bool_), has_quorum
        )


def _screen_sample(
    rows: Rows,
    _: Rows,
    vote_format: VoteFormat,
    secret: bytes,
    inputs: RoundInputs,
    min_peer_count: int,
) -> bytes:
    votes, levels = vote_format.read_sample(rows)
    sample = FindingSample(votes, np.zeros(votes.shape[1], np.uint32), levels)
    has_passed, has_usable_votes, has_quorum = screen_finding(
        secret, inputs, sample, min_peer_count
    )
    return msgspec.msgpack.encode((has_passed.tobytes(), has_usable_votes.tobytes(), has_quorum))

"""The routes that describe the current round and receipts."""

from collections.abc import Callable
from dataclasses import dataclass
from datetime import datetime
from typing import Literal

import msgspec
from aiohttp import web

from petrel.etcd.store import MetadataStore
from petrel.etcd.transaction import Snapshot
from petrel.metadata.rounds.queries import get_newest_round
from petrel.protocol.errors import ApiError, ErrorCode
from petrel.protocol.messages import (
    Receipt,
    RoundInfo,
)
from petrel.protocol.privacy_settings import get_privacy_settings
from petrel.server.blobs.receipts import Receipts
from petrel.server.cluster_keys import ClusterKeys
from petrel.server.http.access import ALL_ROLES, SITES, Caller
from petrel.server.http.openapi import Content
from petrel.server.http.responses import (
    create_json_response,
    create_problem_response,
)
from petrel.server.http.round_delays import describe_round
from petrel.server.http.routes import route
from petrel.server.http.uploads import IdempotencyKey, RoundNumber, check_idempotency_key
from petrel.server.proxy_sets import ProxySets

RECEIPT_RESPONSES = {200: Content("The receipt, with `teacher_version` once published.", Receipt)}


@dataclass(frozen=True)
class RoundHandlers:
    store: MetadataStore
    receipts: Receipts
    keys: ClusterKeys
    get_time: Callable[[], datetime]
    proxy_sets: ProxySets

    @route(
        "GET", "/v1/rounds/current", ALL_ROLES, responses={200: Content("The round.", RoundInfo)}
    )
    async def get_current_round(self) -> web.Response:
        """The round that accepts uploads; `scheduled` until its window begins."""
        current = _describe_current_round(self.store.snapshot, self.get_time())
        current = msgspec.structs.replace(current, part=self.proxy_sets.get_round_part_id())
        return create_json_response(self.keys.sign_document(current))

    @route("GET", "/v1/rounds/{round}/receipt", SITES, responses=RECEIPT_RESPONSES)
    async def get_receipt(self, caller: Caller, round: RoundNumber) -> web.Response:
        """The caller's receipt.

        `no_receipt` is final once the response header `Petrel-Round-State` is closed, published or
        abandoned. Until the round has a teacher, `Petrel-Round-Wait` says why.
        """
        return await self._respond_with_receipt(caller, round)

    @route("GET", "/v1/receipt", SITES, responses=RECEIPT_RESPONSES)
    async def find_receipt(self, caller: Caller, idempotency_key: IdempotencyKey) -> web.Response:
        """The caller's receipt with an idempotency key."""
        check_idempotency_key("idempotency_key", idempotency_key)
        round_number = await self.receipts.find_saved_round(caller.name, idempotency_key)
        if round_number is None:
            raise ApiError(ErrorCode.NO_RECEIPT, "this site has saved no upload with that key")
        return await self._respond_with_receipt(caller, round_number)

    async def _respond_with_receipt(self, caller: Caller, number: int) -> web.Response:
        snapshot = self.store.snapshot
        round_, receipt = await self.receipts.find_receipt(caller.name, number)
        if receipt is not None:
            response = create_json_response(msgspec.Raw(receipt.encode_with_state()))
        else:
            error = ApiError(ErrorCode.NO_RECEIPT, f"this site has no receipt in round {number}")
            response = create_problem_response(error)
        response.headers.update(describe_round(snapshot, number, round_, self.get_time()))
        return response


def _describe_current_round(snapshot: Snapshot, now: datetime) -> RoundInfo:
    newest = get_newest_round(snapshot)
    state: Literal["open", "scheduled"] = "open" if newest.has_window_begun(now) else "scheduled"
    privacy = get_privacy_settings(newest.settings)
    return RoundInfo(newest.number, state, newest.window_start, newest.deadline, now, privacy)

"""The routes that describe the proxy set, the caller, the current round and receipts."""

from datetime import datetime
from typing import Literal

import msgspec
from aiohttp import web

from petrel.etcd.transaction import Snapshot
from petrel.metadata import records, rounds
from petrel.protocol.errors import ApiError, ErrorCode, UnavailableError
from petrel.protocol.messages import ROUND_STATE_HEADER, ProxySetInfo, RoundInfo, SiteInfo
from petrel.protocol.privacy_settings import get_privacy_settings
from petrel.protocol.signatures import sign_document
from petrel.server.concurrency import run_on_disk
from petrel.server.config import IMAGE_IDS_FILE
from petrel.server.http.access import Caller
from petrel.server.http.files import send_file
from petrel.server.http.messages import (
    CONTEXT,
    create_json_response,
    create_problem_response,
    get_integer,
)
from petrel.server.http.uploads import get_idempotency_key
from petrel.storage.blob_store import BLOCK_SIZE
from petrel.storage.disk import translate_disk_errors


async def get_proxy_set(request: web.Request, _: Caller) -> web.Response:
    proxy_set = request.app[CONTEXT].directory.config.proxy_set
    url = "/v1/proxy-set/image-ids"
    return create_json_response(
        ProxySetInfo(proxy_set.id, proxy_set.image_count, proxy_set.findings, url)
    )


async def get_image_ids(request: web.Request, _: Caller) -> web.StreamResponse:
    directory = request.app[CONTEXT].directory
    path = directory.path / IMAGE_IDS_FILE

    def read_block(offset: int) -> bytes:
        with translate_disk_errors(), path.open("rb") as file:
            file.seek(offset)
            return file.read(BLOCK_SIZE)

    with translate_disk_errors():
        size = path.stat().st_size
    etag = directory.config.proxy_set.id
    return await send_file(
        request, size, etag, lambda at: run_on_disk(read_block, at), "text/plain"
    )


async def get_site(request: web.Request, caller: Caller) -> web.Response:
    context = request.app[CONTEXT]
    config = context.directory.config
    roster = context.store.snapshot.get_all(records.SITES)[caller.name].roster
    findings = config.proxy_set.findings
    approved = findings if roster is None else [findings[index] for index in roster]
    return create_json_response(SiteInfo(caller.name, config.cluster_id, approved))


async def get_current_round(request: web.Request, _: Caller) -> web.Response:
    context = request.app[CONTEXT]
    current = _describe_current_round(context.store.snapshot, context.schedule_monitor.get_time())
    return create_json_response(sign_document(current, context.signing_key))


def _describe_current_round(snapshot: Snapshot, now: datetime) -> RoundInfo:
    newest = rounds.get_newest_round(snapshot)
    if not newest.is_open:
        raise UnavailableError(f"round {newest.number + 1} is about to open")
    state: Literal["open", "scheduled"] = "open" if newest.has_window_begun(now) else "scheduled"
    privacy = get_privacy_settings(newest.settings)
    return RoundInfo(newest.number, state, newest.window_start, newest.deadline, now, privacy)


async def get_receipt(request: web.Request, caller: Caller) -> web.Response:
    return await _respond_with_receipt(request, caller, get_integer(request.match_info, "round", 1))


async def find_receipt(request: web.Request, caller: Caller) -> web.Response:
    key = get_idempotency_key(request.query, "idempotency_key")
    round_number = await request.app[CONTEXT].receipts.find_saved_round(caller.name, key)
    if round_number is None:
        raise ApiError(ErrorCode.NO_RECEIPT, "this site has saved no upload with that key")
    return await _respond_with_receipt(request, caller, round_number)


async def _respond_with_receipt(request: web.Request, caller: Caller, number: int) -> web.Response:
    context = request.app[CONTEXT]
    newest_number = rounds.get_newest_round(context.store.snapshot).number
    round_, receipt = await context.receipts.find_receipt(caller.name, number)
    if receipt is not None:
        response = create_json_response(msgspec.Raw(receipt.encode_with_state()))
    else:
        error = ApiError(ErrorCode.NO_RECEIPT, f"this site has no receipt in round {number}")
        response = create_problem_response(error)
    now = context.schedule_monitor.get_time()
    if round_ is None and number < newest_number:
        response.headers[ROUND_STATE_HEADER] = "closed"  # Only a lost history had this round.
    elif round_ is None or (round_.is_open and not round_.has_window_begun(now)):
        response.headers[ROUND_STATE_HEADER] = "scheduled"
    else:
        response.headers[ROUND_STATE_HEADER] = round_.state
    return response

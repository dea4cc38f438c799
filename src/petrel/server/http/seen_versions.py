"""The route on which a site presents the newest version that it saw."""

import msgspec
import structlog
from aiohttp import web

from petrel.metadata.forks import record_evidence
from petrel.metadata.publication import find_lost_history
from petrel.protocol.admin_messages import Fork
from petrel.protocol.errors import ApiError, ErrorCode, VerificationError
from petrel.protocol.messages import Manifest, SeenVersion
from petrel.protocol.signatures import decode_signed
from petrel.server.http.access import Caller
from petrel.server.http.messages import CONTEXT, create_json_response

MAX_MANIFEST_BYTES = 2**18

logger = structlog.get_logger()


async def check_seen_version(request: web.Request, caller: Caller) -> web.Response:
    """Only a manifest that this cluster signed and no longer has can stop publication."""
    context = request.app[CONTEXT]
    body = await request.clone(client_max_size=MAX_MANIFEST_BYTES).read()
    try:
        manifest = msgspec.json.decode(body, type=Manifest)
        signature = bytes.fromhex(manifest.signature)
    except (ValueError, RecursionError) as error:
        raise ApiError(ErrorCode.INVALID_REQUEST, f"invalid manifest: {error}") from error
    # The read must follow the body, which may hold a version published after the headers arrived.
    snapshot = await context.store.read_snapshot()
    own = await context.archive.find_manifest(snapshot, manifest.version)
    if own is not None and bytes.fromhex(own.signature) == signature:
        return create_json_response(SeenVersion(manifest.version, is_lost=False))
    try:
        public_key = context.signing_key.public_key().public_bytes_raw().hex()
        decode_signed(body, Manifest, [public_key])
    except (VerificationError, RecursionError):
        # Release 039d992 of the SDK stores only the members that it knows.
        if find_lost_history(snapshot, manifest.version):
            return create_json_response(SeenVersion(manifest.version, is_lost=True))
        raise ApiError(
            ErrorCode.INVALID_SIGNATURE,
            f"the cluster lacks version {manifest.version} as this site saw it, and no current key "
            "signed the site's copy. Tell the operator: the cluster may have lost its history",
        ) from None
    fork = Fork(manifest, caller.name, context.schedule_monitor.get_time())
    if await context.store.run_transaction(record_evidence, fork):
        return create_json_response(SeenVersion(manifest.version, is_lost=True))
    logger.error("history forked", version=manifest.version, reporter=caller.name)
    raise ApiError(
        ErrorCode.HISTORY_FORKED,
        f"this site saw version {manifest.version}, which the cluster has lost, probably in a "
        "restore. Publication has stopped until an operator runs `petrel teacher acknowledge-fork`",
    )

"""Descriptions of the routes that sites and probes use."""

from typing import Annotated

from msgspec import Meta

from petrel.protocol import messages
from petrel.protocol.admin_messages import Ordinal
from petrel.protocol.messages import Manifest, Receipt, UploadProgress
from petrel.protocol.upload_body import CODES_MEDIA_TYPE
from petrel.server.http.openapi.document import Content, Operation, Parameter

BINARY_MEDIA_TYPE = "application/octet-stream"

Count = Annotated[int, Meta(ge=0)]
IdempotencyKey = Annotated[str, Meta(min_length=1, max_length=messages.MAX_IDEMPOTENCY_KEY_BYTES)]

ROUND = Parameter("round", "path", Ordinal, "The round number, from 1.")
VERSION = Parameter("version", "path", Ordinal, "The teacher version, from 1.")
UPLOAD_ID = Parameter("upload_id", "path", str, "`upload_id` of the resumable upload.")
RANGE = Parameter("Range", "header", str, "One byte range.", is_required=False)
CONTENT_DIGEST = Parameter(
    "Content-Digest", "header", str, "`sha-256=:BASE64:` of this request's content.", False
)
UPLOAD_HEADERS = [
    Parameter(messages.IDEMPOTENCY_KEY_HEADER, "header", IdempotencyKey, "Equal in each retry."),
    Parameter(messages.PROXY_SET_HEADER, "header", str, "The proxy set's `id`."),
    Parameter("Repr-Digest", "header", str, "`sha-256=:BASE64:` of the whole upload.", False),
    CONTENT_DIGEST,
]
RECEIPTS = {
    200: Content("A retry; the original receipt.", Receipt),
    201: Content("The upload is saved.", Receipt),
}


def _describe_teacher_file(file_name: str, summary: str) -> Operation:
    content = Content("The immutable file.", media_types=[BINARY_MEDIA_TYPE])
    return Operation(
        "GET",
        f"/v1/teachers/{{version}}/{file_name}",
        f"get_teacher_{file_name.removesuffix('.npy')}",
        "site",
        summary,
        {200: content, 206: content, 304: Content("The `ETag` matches.", media_types=[])},
        [VERSION, RANGE],
    )


SITE_OPERATIONS = [
    Operation(
        "GET",
        "/healthz",
        "get_liveness",
        "public",
        "Succeeds while the process answers.",
        {200: Content("The node is alive.", dict[str, str])},
    ),
    Operation(
        "GET",
        "/readyz",
        "get_readiness",
        "public",
        "Succeeds while the node has a quorum and the latest version; else 503 with the reason.",
        {200: Content("The node is ready.", dict[str, str])},
    ),
    Operation(
        "GET",
        "/v1/proxy-set",
        "get_proxy_set",
        "site",
        "The identity, size and findings of the proxy set.",
        {200: Content("The proxy set.", messages.ProxySetInfo)},
    ),
    Operation(
        "GET",
        "/v1/proxy-set/image-ids",
        "get_image_ids",
        "site",
        "The image IDs, in the row order of uploads and teachers.",
        dict.fromkeys([200, 206], Content("One ID per line.", media_types=["text/plain"])),
        [RANGE],
    ),
    Operation(
        "GET",
        "/v1/site",
        "get_site",
        "site",
        "The caller's name and approved findings.",
        {200: Content("The enrolment.", messages.SiteInfo)},
    ),
    Operation(
        "GET",
        "/v1/rounds/current",
        "get_current_round",
        "site",
        "The round that accepts uploads; `scheduled` until its window begins.",
        {200: Content("The round.", messages.RoundInfo)},
    ),
    Operation(
        "PUT",
        "/v1/rounds/{round}/upload",
        "put_upload",
        "site",
        "Save predictions in one request. Every refusal but `outcome_unknown` saved nothing.",
        RECEIPTS,
        [ROUND, *UPLOAD_HEADERS],
        Content(
            "A .npy array [image_count, finding_count] of float16 or float32 probabilities, with "
            "NaN for an abstention; or the SDK's 8-bit codes.",
            media_types=[BINARY_MEDIA_TYPE, CODES_MEDIA_TYPE],
        ),
    ),
    Operation(
        "POST",
        "/v1/rounds/{round}/uploads",
        "create_upload",
        "site",
        "Start a resumable upload. `Content-Type` names the format of the whole body.",
        {200: RECEIPTS[200], 201: Content("The upload has started.", UploadProgress)},
        [
            ROUND,
            *UPLOAD_HEADERS,
            Parameter(messages.UPLOAD_LENGTH_HEADER, "header", Count, "Bytes in the whole body."),
        ],
    ),
    Operation(
        "PATCH",
        "/v1/rounds/{round}/uploads/{upload_id}",
        "continue_upload",
        "site",
        "Append bytes to a resumable upload, at any node.",
        {**RECEIPTS, 202: Content("More bytes are expected.", UploadProgress)},
        [
            ROUND,
            UPLOAD_ID,
            Parameter(messages.UPLOAD_OFFSET_HEADER, "header", Count, "The first byte's offset."),
            CONTENT_DIGEST,
        ],
        Content("The next bytes of the body.", media_types=[BINARY_MEDIA_TYPE]),
    ),
    Operation(
        "GET",
        "/v1/rounds/{round}/uploads/{upload_id}",
        "get_upload_progress",
        "site",
        "The offset at which an interrupted upload continues.",
        {200: Content("The progress.", UploadProgress)},
        [ROUND, UPLOAD_ID],
    ),
    Operation(
        "GET",
        "/v1/rounds/{round}/receipt",
        "get_receipt",
        "site",
        "The caller's receipt. `no_receipt` is final once the response header "
        "`Petrel-Round-State` is closed, published or abandoned.",
        {200: Content("The receipt, with `teacher_version` once published.", Receipt)},
        [ROUND],
    ),
    Operation(
        "GET",
        "/v1/receipt",
        "find_receipt",
        "site",
        "The caller's receipt with an idempotency key.",
        {200: Content("The receipt.", Receipt)},
        [Parameter("idempotency_key", "query", IdempotencyKey, "The upload's key.")],
    ),
    Operation(
        "GET",
        "/v1/teachers/latest",
        "get_latest_manifest",
        "site",
        "The latest version, never older than one that any node has reported.",
        {200: Content("The signed manifest.", Manifest)},
        [
            Parameter("after", "query", Count, "Wait for a version above this one.", False),
            Parameter("wait", "query", Annotated[float, Meta(ge=0)], "Seconds, up to 60.", False),
        ],
    ),
    Operation(
        "GET",
        "/v1/teachers/{version}",
        "get_manifest",
        "site",
        "One version's manifest.",
        {200: Content("The signed manifest.", Manifest)},
        [VERSION],
    ),
    Operation(
        "POST",
        "/v1/teachers/seen",
        "check_seen_version",
        "site",
        "Present the newest manifest seen. If the cluster signed it and lacks it, the answer is "
        "`history_forked`, and publication stops.",
        {200: Content("The cluster has it, or knows that it is lost.", messages.SeenVersion)},
        request=Content("The manifest, as it was served.", Manifest),
    ),
    _describe_teacher_file("labels.npy", "float16 probabilities; NaN is a withheld label."),
    _describe_teacher_file("codes", "The same labels as 8-bit codes [image, finding]."),
    _describe_teacher_file("delta", "The compressed difference from the parent version's codes."),
]

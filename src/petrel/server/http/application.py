"""The routes of the public port, and the translation of errors to problem documents."""

from functools import partial

from aiohttp import web
from aiohttp.typedefs import Handler

from petrel.protocol.errors import ApiError, ErrorCode, UnavailableError
from petrel.server.http import rounds, seen_versions, teachers, uploads
from petrel.server.http.access import ALL_ROLES, LIMITS, SITES, Limits, require_role
from petrel.server.http.admission import admit_request
from petrel.server.http.block_cache import BlockCache
from petrel.server.http.messages import CONTEXT, create_json_response, create_problem_response
from petrel.server.http.operator.routes import add_admin_routes
from petrel.server.services import Services
from petrel.server.upload.attempt_budget import AttemptBudget

HTTP_ERROR_CODES = {
    404: ErrorCode.NOT_FOUND,
    405: ErrorCode.METHOD_NOT_ALLOWED,
    413: ErrorCode.BODY_TOO_LARGE,
}


def create_application(context: Services) -> web.Application:
    application = web.Application(middlewares=[admit_request, _translate_errors])
    application[CONTEXT], application[LIMITS] = context, Limits()
    application[teachers.BLOCK_CACHE] = BlockCache()
    proxy_set = context.directory.config.proxy_set
    cell_count = proxy_set.image_count * len(proxy_set.findings)
    application[uploads.ATTEMPT_BUDGET] = AttemptBudget(context.store, cell_count)
    require_uploader = partial(require_role, SITES, accepts_body=False)
    upload_path = "/v1/rounds/{round}/uploads/{upload_id}"
    application.add_routes(
        [
            web.get("/healthz", _get_liveness),
            web.get("/readyz", _get_readiness),
            web.get("/v1/proxy-set", require_role(ALL_ROLES, rounds.get_proxy_set)),
            web.get("/v1/proxy-set/image-ids", require_role(ALL_ROLES, rounds.get_image_ids)),
            web.get("/v1/site", require_role(SITES, rounds.get_site)),
            web.get("/v1/rounds/current", require_role(ALL_ROLES, rounds.get_current_round)),
            web.get("/v1/rounds/{round}/receipt", require_role(SITES, rounds.get_receipt)),
            web.get("/v1/receipt", require_role(SITES, rounds.find_receipt)),
            web.put("/v1/rounds/{round}/upload", require_uploader(uploads.put_upload)),
            web.post("/v1/rounds/{round}/uploads", require_role(SITES, uploads.create_upload)),
            web.patch(upload_path, require_uploader(uploads.continue_upload)),
            web.get(upload_path, require_role(SITES, uploads.get_progress)),
            web.get("/v1/teachers/latest", require_role(ALL_ROLES, teachers.get_latest_manifest)),
            web.post(
                "/v1/teachers/seen", require_role(ALL_ROLES, seen_versions.check_seen_version)
            ),
            web.get("/v1/teachers/{version}", require_role(ALL_ROLES, teachers.get_manifest)),
            web.get(
                "/v1/teachers/{version}/labels.npy", require_role(ALL_ROLES, teachers.get_labels)
            ),
            web.get("/v1/teachers/{version}/codes", require_role(ALL_ROLES, teachers.get_codes)),
            web.get("/v1/teachers/{version}/delta", require_role(ALL_ROLES, teachers.get_delta)),
        ]
    )
    add_admin_routes(application, context)
    return application


@web.middleware
async def _translate_errors(request: web.Request, handler: Handler) -> web.StreamResponse:
    try:
        return await handler(request)
    except ApiError as error:
        return create_problem_response(error)
    except web.HTTPClientError as error:
        code = HTTP_ERROR_CODES.get(error.status, ErrorCode.INVALID_REQUEST)
        response = create_problem_response(ApiError(code, error.text or error.reason))
        if "Allow" in error.headers:
            response.headers["Allow"] = error.headers["Allow"]
        return response


async def _get_liveness(request: web.Request) -> web.Response:
    return create_json_response({"status": "alive"})


async def _get_readiness(request: web.Request) -> web.Response:
    if reason := request.app[CONTEXT].health.get_unready_reason():
        raise UnavailableError(reason)
    return create_json_response({"status": "ready"})

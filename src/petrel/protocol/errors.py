"""Stable error codes, their RFC 9457 problem documents, and the exception types.

Code inside a node raises and catches the subclasses of ApiError, which name a cause. Only the
public port turns them into a status. A plain ApiError is a refusal that only its client handles.
"""

import errno
from enum import StrEnum
from typing import Self

import msgspec

PROBLEM_MEDIA_TYPE = "application/problem+json"
RETRYABLE_STATUSES = frozenset({408, 429, 503, 507})
# A lack of descriptors or memory, which is temporary and says nothing of the data.
EXHAUSTION_ERRNOS = {errno.EMFILE, errno.ENFILE, errno.ENOMEM, errno.ENOBUFS, errno.EAGAIN}


class ErrorCode(StrEnum):
    """The `code` field of a problem document, with its HTTP status."""

    status: int

    def __new__(cls, code: str, status: int) -> Self:
        member = str.__new__(cls, code)
        member._value_ = code
        member.status = status
        return member

    INVALID_REQUEST = "invalid_request", 400
    TRUNCATED_BODY = "truncated_body", 400
    DIGEST_MISMATCH = "digest_mismatch", 400
    INVALID_TOKEN = "invalid_token", 401
    FORBIDDEN = "forbidden", 403
    CLUSTER_KEY_REQUIRED = "cluster_key_required", 403
    NOT_FOUND = "not_found", 404
    NO_RECEIPT = "no_receipt", 404
    NO_TEACHER = "no_teacher", 404
    UPLOAD_NOT_FOUND = "upload_not_found", 404
    METHOD_NOT_ALLOWED = "method_not_allowed", 405
    BODY_TIMEOUT = "body_timeout", 408
    ALREADY_UPLOADED = "already_uploaded", 409
    PROXY_SET_MISMATCH = "proxy_set_mismatch", 409
    ROUND_NOT_OPEN = "round_not_open", 409
    OFFSET_MISMATCH = "offset_mismatch", 409
    TOO_FEW_UPLOADS = "too_few_uploads", 409
    STALE_CHALLENGE = "stale_challenge", 409
    STALE_REQUEST = "stale_request", 409
    CONFLICT = "conflict", 409
    HISTORY_FORKED = "history_forked", 409
    ROUND_CLOSED = "round_closed", 410
    TEACHER_PRUNED = "teacher_pruned", 410
    BODY_TOO_LARGE = "body_too_large", 413
    RANGE_NOT_SATISFIABLE = "range_not_satisfiable", 416
    INVALID_FORMAT = "invalid_format", 422
    INVALID_DTYPE = "invalid_dtype", 422
    INVALID_SHAPE = "invalid_shape", 422
    INVALID_VALUE = "invalid_value", 422
    INVALID_SETTING = "invalid_setting", 422
    INVALID_SIGNATURE = "invalid_signature", 422
    IDEMPOTENCY_KEY_REUSED = "idempotency_key_reused", 422
    RATE_LIMITED = "rate_limited", 429
    UPLOAD_QUEUED = "upload_queued", 429
    INTERNAL_ERROR = "internal_error", 500
    UNAVAILABLE = "unavailable", 503
    STALE_NODE = "stale_node", 503
    NOT_DURABLE = "not_durable", 503
    ATTEMPT_ABORTED = "attempt_aborted", 503
    BACKLOG_FULL = "backlog_full", 503
    OUTCOME_UNKNOWN = "outcome_unknown", 503
    INSUFFICIENT_STORAGE = "insufficient_storage", 507


class Problem(msgspec.Struct, frozen=True):
    """An RFC 9457 problem document."""

    title: str
    status: int
    code: str
    detail: str


class PetrelError(Exception):
    """Base class of every error that Petrel raises on purpose."""


class ApiError(PetrelError):
    """A refused request. `detail` names the cause and never contains a prediction value."""

    code: ErrorCode

    def __init__(self, code: ErrorCode, detail: str) -> None:
        super().__init__(detail)
        self.code = code
        self.detail = detail
        self.response_headers: dict[str, str] = {}

    def to_problem(self) -> Problem:
        title = self.code.value.replace("_", " ").capitalize()
        return Problem(title, self.code.status, self.code.value, self.detail)


class TypedError(ApiError):
    """An error whose class determines its `code`."""

    def __init__(self, detail: str) -> None:
        super().__init__(self.code, detail)


class InvalidInputError(TypedError):
    """An argument is malformed or out of range; a retry fails in the same way."""

    code = ErrorCode.INVALID_REQUEST


class NotFoundError(TypedError):
    """The named record or file does not exist, or has been deleted."""

    code = ErrorCode.NOT_FOUND


class ConflictError(TypedError):
    """The current state does not permit the operation, for example after a lost race."""

    code = ErrorCode.CONFLICT


class UnavailableError(TypedError):
    """A quorum, a peer or stored data is unreachable; the operation may succeed later."""

    code = ErrorCode.UNAVAILABLE


class IncompatibleError(UnavailableError):
    """A peer or a record has a version that this node does not support. An operator must act."""


class NotDurableError(TypedError):
    """Too few nodes stored the data, so nothing refers to it."""

    code = ErrorCode.NOT_DURABLE


class StorageFullError(TypedError):
    """A disk is full, and nothing was written."""

    code = ErrorCode.INSUFFICIENT_STORAGE


class OutcomeUnconfirmedError(TypedError):
    """A write may have taken effect, or may still do so."""

    code = ErrorCode.OUTCOME_UNKNOWN


class VerificationError(PetrelError):
    """A signature or digest does not match the data that it covers."""


_ERROR_TYPES: dict[str, type[TypedError]] = {
    error_type.__name__: error_type
    for error_type in (
        InvalidInputError,
        NotFoundError,
        ConflictError,
        UnavailableError,
        IncompatibleError,
        NotDurableError,
        StorageFullError,
        OutcomeUnconfirmedError,
    )
}


class ErrorRecord(msgspec.Struct, frozen=True, array_like=True):
    """An ApiError without its traceback, to raise again on another node or in another task."""

    code: ErrorCode
    detail: str
    type_name: str | None = None

    @classmethod
    def from_error(cls, error: ApiError) -> Self:
        """Keep the error's closest base class of this module."""
        names = (base.__name__ for base in type(error).__mro__ if base in _ERROR_TYPES.values())
        return cls(error.code, error.detail, next(names, None))

    def create_error(self) -> ApiError:
        if self.type_name in _ERROR_TYPES:
            return _ERROR_TYPES[self.type_name](self.detail)
        return ApiError(self.code, self.detail)

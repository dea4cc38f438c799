"""The errors that the clients raise."""

from collections.abc import Mapping

from petrel.protocol.errors import RETRYABLE_STATUSES, ApiError, ErrorCode, PetrelError


class TransportError(PetrelError):
    """No node answered a request, so its effect is unknown.

    `is_permanent` is true if a retry at the same endpoint cannot succeed. `status` is the HTTP
    status of a proxy's error page.
    """

    def __init__(
        self, message: str, *, is_permanent: bool = False, status: int | None = None
    ) -> None:
        super().__init__(message)
        self.status = status
        self.is_permanent = is_permanent


class ProblemError(ApiError):
    """A node answered with a problem document."""

    def __init__(
        self, code: ErrorCode, detail: str, status: int, headers: Mapping[str, str]
    ) -> None:
        super().__init__(code, detail)
        self.status = status
        self.headers = headers

    def __str__(self) -> str:
        return f"{self.detail} ({self.code})"

    @property
    def is_retryable(self) -> bool:
        return self.status in RETRYABLE_STATUSES or self.code is ErrorCode.INTERNAL_ERROR

    @property
    def retry_after_seconds(self) -> float:
        value = self.headers.get("Retry-After", "")
        return float(value) if value.isdecimal() else 0.0


class NotSavedError(PetrelError):
    """The upload is not saved, and no request that was sent can still save it."""


class PredictionError(NotSavedError, ValueError):
    """The predictions are invalid; nothing was sent."""


class OutcomeUnknownError(PetrelError):
    """The upload may be saved. Uploading the same predictions again never counts them twice."""


class ArrayOrderError(PetrelError):
    """An array of labels could have the order of several proxy sets, and none was named."""


class UnknownProxySetError(PetrelError, LookupError):
    """Neither the cluster nor the state directory has a proxy set with that ID."""


class SiteDepartedError(PetrelError):
    """The site's last round has passed, so the cluster refuses its uploads."""


class TaskClosedError(PetrelError):
    """The task accepts no upload, and will have no further teacher of a round."""


class RoundAbandonedError(PetrelError):
    """The round has no teacher version: it was abandoned or lost, or its task is closed."""


class HistoryForkError(PetrelError):
    """The cluster has lost a teacher version that this site saw, and has no newer one to offer."""


class TeacherTimeoutError(PetrelError, TimeoutError):
    """No teacher version of the round was published within the timeout."""


class StateError(PetrelError):
    """The state directory is unwritable, damaged or written by a newer release."""


class UnknownImageError(PetrelError, LookupError):
    """An image ID is not in the proxy set."""

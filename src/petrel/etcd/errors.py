"""etcd's errors. Its gateway gives several causes one status code, so only the text tells."""

from enum import Enum

from petrel.protocol.errors import UnavailableError


class EtcdFailure(Enum):
    """A cause that some caller handles. The value occurs in the message of every release."""

    COMPACTED = "required revision has been compacted"
    LEARNER_BEHIND = "in sync with leader"
    RESPONSE_TOO_LARGE = "larger than max"


class EtcdError(UnavailableError):
    """etcd failed or did not answer. A write may still take effect."""

    @property
    def failure(self) -> EtcdFailure | None:
        return next((failure for failure in EtcdFailure if failure.value in self.detail), None)

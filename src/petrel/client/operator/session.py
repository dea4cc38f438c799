"""An operator's connection to the cluster, and the signing of its requests."""

import secrets
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Self, TypeVar

import msgspec
from msgspec.structs import replace

from petrel.client.errors import ProblemError
from petrel.client.network.transport import Transport
from petrel.client.task_selection import select_task
from petrel.protocol.credentials import (
    Credentials,
    CredentialsError,
    generate_token,
    read_credentials,
)
from petrel.protocol.operator.cluster_key import (
    CHALLENGE_HEADER,
    PROOF_HEADER,
    ClusterKey,
    create_proof,
    find_cluster_key,
)
from petrel.protocol.operator.fields import MAX_SITES_PER_REQUEST
from petrel.protocol.operator.request_ids import ACTION_COUNT_HEADER, REQUEST_ID_HEADER
from petrel.protocol.operator.tasks import TaskDetails
from petrel.protocol.recovery.privacy_events import (
    PrivacyEvent,
    record_privacy_event,
)
from petrel.protocol.tasks import get_task_directory, get_task_route

T = TypeVar("T")
PROBE_CHALLENGE = "none"
"""No cluster has this challenge, so a request that needs the key is refused with the real one."""


class OperatorSession:
    def __init__(
        self,
        credentials: Credentials,
        *,
        cluster_key: ClusterKey | None = None,
        retry_seconds: float = 10,
        task: str | None = None,
    ) -> None:
        self.credentials = credentials
        self._cluster_key = cluster_key
        self.task = select_task(task)
        self.transport = Transport(credentials, retry_seconds=retry_seconds, task=self.task)

    @classmethod
    def from_credentials(
        cls,
        path: str | Path,
        *,
        cluster_directory: str | Path | None = None,
        retry_seconds: float = 10,
        task: str | None = None,
    ) -> Self:
        """Use the cluster key in `cluster_directory`, else any that is beside `path`."""
        credentials = read_credentials(Path(path))
        key = find_cluster_key(Path(path), Path(cluster_directory) if cluster_directory else None)
        return cls(credentials, cluster_key=key, retry_seconds=retry_seconds, task=task)

    def connect_to_task(self, task: str) -> Self:
        """Return a new client with the same credentials and key, which the caller closes."""
        key, seconds = self._cluster_key, self.transport.retry_seconds
        return type(self)(self.credentials, cluster_key=key, retry_seconds=seconds, task=task)

    def get_cluster_directory(self) -> Path:
        """Raises CredentialsError without the cluster key."""
        if self._cluster_key is None:
            raise CredentialsError(
                "this needs the cluster key: use the admin.toml in the cluster directory, or pass "
                "--cluster-directory"
            )
        return self._cluster_key.cluster_path

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def close(self) -> None:
        self.transport.close()

    def create_credentials(self, name: str, token: str | None = None) -> Credentials:
        """Return credentials for this cluster, which work once their token is enrolled."""
        token = token or generate_token()
        endpoints = self.transport.list_issuable_endpoints()
        credentials = replace(self.credentials, endpoints=endpoints, preferred_endpoint_index=None)
        return replace(credentials, name=name, token=token)

    def list_tasks(self) -> list[TaskDetails]:
        return self._get("tasks", list[TaskDetails])

    def _get(self, path: str, response_type: type[T]) -> T:
        return self.transport.send_request("GET", f"/v1/admin/{path}").decode(response_type)

    def _post(self, path: str, request: msgspec.Struct | None, response_type: type[T]) -> T:
        return self._send_signed(f"/v1/admin/{path}", request, response_type)

    def _send_signed(
        self,
        path: str,
        request: msgspec.Struct | None,
        response_type: type[T],
        describe_event: Callable[[], PrivacyEvent | None] = lambda: None,
    ) -> T:
        """Sign with the cluster key, if any. The cluster names the challenge if it needs one.

        The event is in the cluster directory before the first proof that can authorize the request.
        """
        challenge, headers = PROBE_CHALLENGE, {REQUEST_ID_HEADER: secrets.token_hex(16)}
        body = b"" if request is None else msgspec.json.encode(request)
        while True:
            if key := self._cluster_key:
                headers[PROOF_HEADER] = create_proof(
                    key, challenge, get_task_route(self.task, path), body
                )
            try:
                response = self.transport.send_request("POST", path, headers=headers, json=request)
                return response.decode(response_type)
            except ProblemError as error:
                # Each further iteration follows another operator's committed change.
                count = headers.get(ACTION_COUNT_HEADER)
                new_challenge = error.headers.get(CHALLENGE_HEADER, challenge)
                new_count = error.headers.get(ACTION_COUNT_HEADER, count)
                if (new_challenge, new_count) == (challenge, count):
                    raise
            if (
                key
                and challenge == PROBE_CHALLENGE != new_challenge
                and (event := describe_event())
            ):
                record_privacy_event(get_task_directory(key.cluster_path, self.task), event)
            # A new dictionary, because an abandoned attempt may not have sent its headers yet.
            challenge, headers = new_challenge, dict(headers)
            if new_count is not None:
                headers[ACTION_COUNT_HEADER] = new_count


def split_batches(items: Sequence[T], size: int = MAX_SITES_PER_REQUEST) -> list[list[T]]:
    return [list(items[start : start + size]) for start in range(0, len(items), size)]

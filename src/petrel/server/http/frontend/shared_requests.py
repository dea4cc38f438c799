"""Forwarding the equal requests of many sites to the node as one request.

Invariant: a shared request is sent after each of its members arrived, and the node checks each
member's token. Its answer is therefore one that every member could have received alone.
"""

import asyncio
import re
from collections import Counter
from collections.abc import Awaitable, Callable, Hashable, Iterator
from contextlib import suppress
from dataclasses import dataclass, field

from petrel.protocol.errors import ApiError
from petrel.rpc.tasks import spawn_task
from petrel.server.http.frontend.head_limits import PARSED_HEADER_PREFIXES
from petrel.server.http.frontend.messages import (
    Answer,
    ExcludedTokens,
    Hold,
    NodeRequests,
    RequestHead,
    Response,
    hash_bearer_token,
)
from petrel.server.http.frontend.open_request import OpenRequest

SHARED_PATH = re.compile(
    r"/healthz|/v1(/tasks/[^/]+)?/(rounds/current|teachers/(latest|[0-9]+/(codes|patch)))"
)
"""The routes that all sites request at once, and whose answer does not depend on the site."""
SHARED_HEADER_PREFIXES = (*PARSED_HEADER_PREFIXES, "user-agent")
BATCH_SECONDS = 0.01
# A member's token is charged for each attempt, which the tokens of others must not multiply.
MAX_ATTEMPT_COUNT = 2

FileSender = Callable[[OpenRequest], Awaitable[None]]


@dataclass(frozen=True)
class _Member:
    head: RequestHead
    outcome: asyncio.Future[Response | Hold | FileSender | None] = field(
        default_factory=asyncio.Future
    )
    """None if the request must be forwarded alone."""
    has_ended: asyncio.Event = field(default_factory=asyncio.Event)

    def set_outcome(self, outcome: Response | Hold | FileSender | None) -> None:
        if not self.outcome.done():
            self.outcome.set_result(outcome)


_Batch = dict[str, _Member]
"""By the SHA-256 of the token."""


class SharedRequests:
    def __init__(self, node: NodeRequests, request_ids: Iterator[int]) -> None:
        self._node = node
        self._request_ids = request_ids
        self._pending_counts = Counter[Hashable]()
        self._open_batches: dict[Hashable, _Batch] = {}
        self._sent_batches: dict[int, _Batch] = {}

    def has_request(self, request_id: int) -> bool:
        return request_id in self._sent_batches

    async def forward_request(self, head: RequestHead, source: OpenRequest) -> Answer:
        """A request waits for a batch only while an equal one is pending. Raises ApiError."""
        request = source.request
        is_shareable = head.method == "GET" and SHARED_PATH.fullmatch(request.rel_url.raw_path)
        if not is_shareable or (digest := hash_bearer_token(request.headers)) is None:
            return await self._forward_alone(head)
        key = head.target, tuple(_select_headers(head)), head.hold and head.hold.get_batch_key()
        self._pending_counts[key] += 1
        member = _Member(head)
        try:
            is_batched = self._pending_counts[key] > 1 and self._join_batch(key, digest, member)
            if is_batched and (outcome := await member.outcome) is not None:
                source.connection.assign_client(digest)
                if isinstance(outcome, Response | Hold):
                    return outcome
                with suppress(ApiError):
                    await outcome(source)
                    return None
            return await self._forward_alone(head)
        finally:
            member.has_ended.set()
            self._pending_counts[key] -= 1
            if not self._pending_counts[key]:
                del self._pending_counts[key]

    async def send_file(self, request_id: int, send: FileSender) -> None:
        """Have each member call `send`, and return once all have ended."""
        members = list(self._sent_batches[request_id].values())
        for member in members:
            member.set_outcome(send)
        for member in members:
            await member.has_ended.wait()

    async def _forward_alone(self, head: RequestHead) -> Answer:
        answer = await self._node.handle_request(head)
        assert not isinstance(answer, ExcludedTokens)
        return answer

    def _join_batch(self, key: Hashable, token_sha256: str, member: _Member) -> bool:
        """Return False if the batch already has a request with the token."""
        if key not in self._open_batches:
            self._open_batches[key] = {}
            spawn_task(self._run_batch(key))
        return self._open_batches[key].setdefault(token_sha256, member) is member

    async def _run_batch(self, key: Hashable) -> None:
        await asyncio.sleep(BATCH_SECONDS)
        request_id = next(self._request_ids)
        batch = self._sent_batches[request_id] = self._open_batches.pop(key)
        outcome = None
        try:
            for _ in range(MAX_ATTEMPT_COUNT):
                if len(batch) < 2:
                    break
                answer = await self._node.handle_request(_merge_heads(request_id, batch))
                if not isinstance(answer, ExcludedTokens):
                    outcome = answer
                    break
                for token_sha256 in answer.digests:
                    batch.pop(token_sha256).set_outcome(None)
        finally:
            for member in self._sent_batches.pop(request_id).values():
                member.set_outcome(outcome)


def _select_headers(head: RequestHead) -> Iterator[tuple[str, str]]:
    """Yield the headers that can change the answer, except for the token."""
    return (each for each in head.headers if each[0].lower().startswith(SHARED_HEADER_PREFIXES))


def _merge_heads(request_id: int, batch: _Batch) -> RequestHead:
    """The hold with the highest `read_count` requires a read that is valid for every member."""
    heads = (member.head for member in batch.values())
    head = max(heads, key=lambda each: each.hold.read_count if each.hold else 0)
    return head._replace(
        request_id=request_id, headers=list(_select_headers(head)), shared_tokens=tuple(batch)
    )

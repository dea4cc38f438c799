"""JSON documents that tell an operator what is wrong, and what to do about it."""

from typing import Literal

from msgspec import Struct

Severity = Literal["critical", "warning", "notice"]
"""Sites are or soon will be harmed; an operator should act; nothing has to be done."""


class ClusterProblem(Struct, frozen=True):
    """`key` identifies the problem while it lasts. `commands` are shell command lines."""

    key: str
    severity: Severity
    title: str
    details: list[str]
    remedy: str
    commands: list[str] = []


class Reachability(Struct, frozen=True):
    """What `node` knows without a quorum. `unready_reason` is null if it is ready."""

    node: int
    node_count: int
    unreachable_nodes: list[int]
    unready_reason: str | None

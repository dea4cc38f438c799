"""A bound on the connections of all clients that no client can use to displace another's."""

from typing import Generic, Protocol, TypeVar


class Evictable(Protocol):
    @property
    def is_idle(self) -> bool: ...


Member = TypeVar("Member", bound=Evictable)


class FairPool(Generic[Member]):
    """Each client has `reserved_count` slots of its own, and competes for `shared_count` more."""

    def __init__(self, reserved_count: int, shared_count: int) -> None:
        self._reserved_count = reserved_count
        self._free_shared_count = shared_count
        self._clients: dict[Member, str] = {}
        self._members: dict[str, list[Member]] = {}
        """By client, least recently added first."""
        self._sharing_clients: set[str] = set()

    def __contains__(self, member: Member) -> bool:
        return member in self._clients

    def __len__(self) -> int:
        return len(self._clients)

    def has_free_slot(self, client: str) -> bool:
        member_count = len(self._members.get(client, ()))
        return member_count < self._reserved_count or self._free_shared_count > 0

    def add_member(self, client: str, member: Member) -> Member | None:
        """Add or move `member`. Return the member that lost its slot to it, if any.

        That is one of the client with the most: an idle one, or else the least recently added.
        """
        self.discard_member(member)
        self._clients[member] = client
        members = self._members.setdefault(client, [])
        members.append(member)
        if len(members) > self._reserved_count:
            self._sharing_clients.add(client)
            self._free_shared_count -= 1
        if self._free_shared_count >= 0:
            return None
        candidates = max((self._members[name] for name in self._sharing_clients), key=len)
        evicted = next((other for other in candidates if other.is_idle), candidates[0])
        self.discard_member(evicted)
        return evicted

    def discard_member(self, member: Member) -> None:
        if (client := self._clients.pop(member, None)) is None:
            return
        members = self._members[client]
        self._free_shared_count += len(members) > self._reserved_count
        members.remove(member)
        if len(members) <= self._reserved_count:
            self._sharing_clients.discard(client)
        if not members:
            del self._members[client]

"""Supervision of the node's etcd member. docs/recovery.md states the rules."""

from petrel.metadata.membership.supervisor import MemberSupervisor

__all__ = ["MemberSupervisor"]

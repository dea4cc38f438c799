"""Supervision of the node's etcd member. docs/recovery.md states the rules."""

from petrel.etcd.supervisor.supervisor import MemberSupervisor

__all__ = ["MemberSupervisor"]

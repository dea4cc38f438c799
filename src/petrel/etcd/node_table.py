"""The one table that both the supervisor and the cluster's transactions write."""

from petrel.etcd.transaction import Table
from petrel.rpc.node_list import NodeList

NODE_LIST = Table("node-list", NodeList, "cluster")
"""Absent until the first change; the nodes' configuration has the list until then."""

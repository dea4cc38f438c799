"""The operator's calls on the status, the nodes and the settings."""

from collections.abc import Mapping, Sequence
from typing import Any

import msgspec

from petrel.client.operator.session import OperatorSession
from petrel.protocol.operator.nodes import (
    MembershipReport,
    NewNode,
    NodeRemoval,
    RegionChange,
    RestartReport,
    RestartRequest,
)
from petrel.protocol.operator.settings import SettingsChange, SettingsReport
from petrel.protocol.operator.status import ClusterStatus
from petrel.protocol.recovery.privacy_events import (
    PrivacyEvent,
    select_spending_settings,
)


class ClusterCalls(OperatorSession):
    def get_status(self) -> ClusterStatus:
        return self._get("status", ClusterStatus)

    def get_membership(self) -> MembershipReport:
        return self._get("nodes", MembershipReport)

    def add_node(self, node: NewNode) -> MembershipReport:
        """Register a node; `petrel node add` also creates its directory."""
        return self._post("nodes", node, MembershipReport)

    def remove_node(self, node_id: int) -> MembershipReport:
        """Start to drain and remove a node. `get_membership` shows when that is done."""
        return self._post("nodes/remove", NodeRemoval(node_id), MembershipReport)

    def set_region(self, node_ids: Sequence[int], region: str) -> MembershipReport:
        """An empty `region` removes the nodes from theirs."""
        return self._post("nodes/region", RegionChange(list(node_ids), region), MembershipReport)

    def restart_nodes(self, request: RestartRequest) -> RestartReport:
        """Make one attempt; `petrel cluster restart` repeats it, and waits for the nodes."""
        return self._post("nodes/restart", request, RestartReport)

    def get_settings(self) -> SettingsReport:
        return self._get("settings", SettingsReport)

    def set_settings(self, values: Mapping[str, Any]) -> SettingsReport:
        request = SettingsChange(dict(values))

        def describe_event() -> PrivacyEvent | None:
            # The cluster has validated the values, which may be text.
            changes = select_spending_settings(values)
            settings = msgspec.convert(changes, dict[str, float], strict=False)
            if not settings:
                return None
            # Windows begin at multiples of the period, so any new period can begin one at once.
            is_early_close = "round.period_seconds" in settings
            return PrivacyEvent(self.get_settings().next_round, settings, is_early_close)

        path = "/v1/admin/settings"
        return self._send_signed(path, request, SettingsReport, describe_event)

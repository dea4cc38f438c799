"""The routes of the proxy set's description."""

from dataclasses import dataclass

from msgspec.structs import replace

from petrel.etcd.store import MetadataStore
from petrel.metadata import records
from petrel.metadata.proxy_sets import set_description
from petrel.protocol.errors import InvalidInputError
from petrel.protocol.names import match_findings
from petrel.protocol.proxy_set_description import ProxySetDescription
from petrel.server.http.access import ALL_ROLES, Caller
from petrel.server.http.operator.actions import OperatorActions, operator_route
from petrel.server.http.routes import route
from petrel.server.proxy_sets import ProxySets


@dataclass(frozen=True)
class DescriptionHandlers:
    store: MetadataStore
    proxy_sets: ProxySets
    actions: OperatorActions

    @route("GET", "/v1/proxy-set/description", ALL_ROLES)
    async def get_description(self) -> ProxySetDescription:
        """Where the images are, how to prepare them, and what the findings mean.

        Every field is empty until the operator sets a description.
        """
        snapshot = await self.store.read_snapshot()
        return snapshot.get(records.PROXY_SET_DESCRIPTION) or ProxySetDescription()

    @operator_route("POST", "proxy-set/description")
    async def set_description(
        self, caller: Caller, body: ProxySetDescription
    ) -> ProxySetDescription:
        """Replace the description. Once an upload is saved, this needs the cluster key."""
        await self.store.read_snapshot()
        findings = self.proxy_sets.get_newest_set().findings
        definitions = {match_findings([n], findings)[0]: text for n, text in body.findings.items()}
        if len(definitions) < len(body.findings):
            raise InvalidInputError("findings defines one finding under two spellings")
        description = replace(body, findings=definitions)
        await self.actions.run_action(caller, set_description, description)
        return description

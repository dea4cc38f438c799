"""Names and tokens of simulated sites. Any machine with the admin token derives the same ones."""

import hashlib
import hmac
import re
from collections.abc import Sequence

from msgspec.structs import replace

from petrel.client.operator import OperatorClient
from petrel.protocol.credentials import Credentials
from petrel.protocol.errors import PetrelError


def parse_site_index(name: str) -> int:
    return int(name.rpartition("-")[2])


def derive_site_credentials(admin: Credentials, prefix: str, site_index: int) -> Credentials:
    name = f"{prefix}-{site_index:04}"
    digest = hmac.new(admin.token.encode(), f"simulated site {name}".encode(), hashlib.sha256)
    token = f"petrel_{digest.hexdigest()}"
    return replace(admin, name=name, token=token, preferred_endpoint_index=site_index)


def enrol_sites(
    operator: OperatorClient, prefix: str, rosters: Sequence[Sequence[str] | None]
) -> list[Credentials]:
    """Enrol one site per roster. Idempotent.

    Raises PetrelError if the cluster has other sites: teachers are immutable and smoothed, so
    synthetic votes would corrupt real labels for good.
    """
    for site in operator.list_sites():
        if not re.fullmatch(rf"{prefix}-\d+", site.name):
            raise PetrelError(
                f"the cluster has the site {site.name!r}; sites named {prefix}-NNNN upload "
                "synthetic predictions, and need a cluster of their own"
            )
    sites = [
        derive_site_credentials(operator.credentials, prefix, site_index)
        for site_index in range(len(rosters))
    ]
    operator.add_sites(
        [site.name for site in sites], rosters, tokens=[site.token for site in sites]
    )
    return sites

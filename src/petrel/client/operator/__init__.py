"""The client of the operator API. Each module has the calls on one subject."""

from petrel.client.operator.access import AccessCalls
from petrel.client.operator.proxy_sets import ProxySetCalls
from petrel.client.operator.recovery import RecoveryCalls
from petrel.client.operator.rounds import RoundCalls
from petrel.client.operator.sites import SiteCalls
from petrel.client.operator.teachers import TeacherCalls


class OperatorClient(
    AccessCalls, ProxySetCalls, RecoveryCalls, RoundCalls, SiteCalls, TeacherCalls
):
    """Every call is idempotent, fails over between nodes, and takes effect at most once.

    Calls raise ProblemError if the cluster refuses, and TransportError if no node answers. A call
    on more than MAX_SITES_PER_REQUEST sites, or MAX_SITES_PER_ENROLMENT new ones, is atomic for
    each batch of that size. Without `cluster_key`, changes that could expose a site are refused;
    see docs/privacy.md.
    """

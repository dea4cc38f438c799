import pytest

from petrel.client.network import transport
from petrel.simulation.local_cluster import LocalCluster
from tests.client.interceptor import Interceptor
from tests.client.network import FINDING_COUNT, IMAGE_COUNT, SETTINGS, Network, SiteShell


@pytest.fixture(scope="package")
def network(tmp_path_factory):
    directory = tmp_path_factory.mktemp("network")
    with LocalCluster(directory / "cluster", 3, IMAGE_COUNT, FINDING_COUNT, SETTINGS) as cluster:
        yield Network(cluster, directory)


@pytest.fixture(autouse=True)
def isolate_environment(monkeypatch, tmp_path):
    monkeypatch.setenv("PETREL_STATE_DIRECTORY", str(tmp_path / "state"))
    # A loaded machine must not cause the retries that tests count.
    monkeypatch.setattr(transport, "MIN_STALL_SECONDS", transport.MAX_STALL_SECONDS)
    for name in ("HTTPS_PROXY", "https_proxy", "NO_PROXY", "no_proxy", "PETREL_CA_FILE"):
        monkeypatch.delenv(name, raising=False)


@pytest.fixture
def credentials(network):
    return network.add_site()


@pytest.fixture
def shell(tmp_path, credentials):
    return SiteShell(tmp_path, credentials)


@pytest.fixture
def interceptor(network):
    proxy = Interceptor(network.cluster)
    yield proxy
    proxy.close()

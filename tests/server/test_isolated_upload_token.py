"""A node without a quorum cannot know of a revocation, so it confirms no upload's progress."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest

from tests.admin.small_network import start_small_network
from tests.server.api_routes import list_routes, prepare_request
from tests.server.raw_http import RawConnection
from tests.server.suspended_etcd import suspend_etcd


@pytest.mark.slow
def test_progress_of_an_upload_needs_a_read_that_began_after_the_request(tmp_path):
    with start_small_network(tmp_path, 1) as network, ExitStack() as cleanup:
        site = network.credentials[0]
        [route] = [route for route in list_routes(site) if route.method == "PATCH"]
        values, headers, body = prepare_request(network.operator, site, route)
        path = route.format_path(values)
        first, second = (cleanup.enter_context(RawConnection(site)) for _ in range(2))
        assert first.send_request(f"GET {path}")[0] == 200

        cleanup.enter_context(suspend_etcd(network.cluster, 0))
        with ThreadPoolExecutor(1) as pool:
            chunk = pool.submit(second.send_request, f"PATCH {path}", headers, body[:200])
            statuses = first.send_request(f"GET {path}")[0], chunk.result()[0]

        assert statuses == (503, 503)

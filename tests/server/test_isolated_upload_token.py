"""A node without a quorum cannot know of a revocation, so it confirms no upload's progress."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import psutil
import pytest

from tests.admin.small_network import start_small_network
from tests.server.api_routes import list_routes, prepare_request
from tests.server.raw_http import RawConnection


@pytest.mark.slow
def test_progress_of_an_upload_needs_a_read_that_began_after_the_request(tmp_path):
    with start_small_network(tmp_path, 1) as network, ExitStack() as cleanup:
        site = network.credentials[0]
        [route] = [route for route in list_routes(site) if route.method == "PATCH"]
        values, headers, body = prepare_request(network.operator, site, route)
        path = route.format_path(values)
        children = psutil.Process(network.cluster.get_process_id(0)).children(recursive=True)
        [etcd] = [child for child in children if child.name() == "etcd"]
        first, second = (cleanup.enter_context(RawConnection(site)) for _ in range(2))
        assert first.send_request(f"GET {path}")[0] == 200

        etcd.suspend()
        cleanup.callback(etcd.resume)
        while any(psutil.Process(t.id).status() != psutil.STATUS_STOPPED for t in etcd.threads()):
            pass
        with ThreadPoolExecutor(1) as pool:
            chunk = pool.submit(second.send_request, f"PATCH {path}", headers, body[:200])
            statuses = first.send_request(f"GET {path}")[0], chunk.result()[0]

        assert statuses == (503, 503)

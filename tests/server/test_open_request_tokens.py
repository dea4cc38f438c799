"""A request that has waited is answered only if its token is still known to be valid."""

import asyncio
import time
from contextlib import ExitStack, suppress
from unittest.mock import AsyncMock, MagicMock, Mock

import psutil
import pytest

from petrel.etcd.transaction import Transaction
from petrel.metadata import records
from petrel.metadata.records import Principal
from petrel.server.http.access import MAX_SHARED_READ_AGE_SECONDS
from petrel.server.http.admission import STORE
from petrel.server.http.exchange import DeferredAnswerError
from petrel.server.http.files import _abort_revoked_downloads
from petrel.server.http.teacher_polls import TeacherPolls
from petrel.simulation.local_cluster import LocalCluster
from tests.admin.operator_support import SMALL_NETWORK_SETTINGS, wait_until
from tests.admin.small_network import start_small_network
from tests.expected_failures import expect_failure, require_setup
from tests.metadata.simulated_etcd import VirtualTimeLoop
from tests.server.api_routes import list_routes, prepare_request
from tests.server.isolated_node import run_metadata_store
from tests.server.raw_http import RawConnection
from tests.server.suspended_etcd import suspend_etcd


async def test_expired_poll_needs_a_read_that_begins_after_its_expiry():
    async with run_metadata_store() as store:
        polls = TeacherPolls(store)
        exchange = Mock(head=Mock(hold=None), confirm_token=store.read_snapshot_after)
        with pytest.raises(DeferredAnswerError) as raised:
            await polls.read_snapshot(exchange, 0, 60)
        await store.read_snapshot()
        read_count = store.started_read_count

        exchange.head.hold = raised.value.instruction._replace(is_expired=True)
        await polls.read_snapshot(exchange, 0, 60)

        assert store.started_read_count > read_count


@pytest.mark.slow
def test_chunk_that_ends_without_a_quorum_is_not_confirmed_by_an_earlier_read(tmp_path):
    with start_small_network(tmp_path, 1) as network, ExitStack() as cleanup:
        site = network.credentials[0]
        [route] = [route for route in list_routes(site) if route.method == "PATCH"]
        values, headers, body = prepare_request(network.operator, site, route)
        chunk, other = (cleanup.enter_context(RawConnection(site)) for _ in range(2))
        headers |= {"Expect": "100-continue", "Content-Length": 200}
        assert chunk.send_request(f"PATCH {route.format_path(values)}", headers)[0] == 100
        assert other.send_request("GET /v1/rounds/current")[0] == 200

        cleanup.enter_context(suspend_etcd(network.cluster, 0))
        time.sleep(1)  # For so long, a chunk may share an earlier read.
        chunk.socket.sendall(body[:200])

        assert chunk.read_response()[0] == 503


def read_until_closed(connection):
    byte_count = 0
    with suppress(ConnectionError):
        while chunk := connection.socket.recv(2**20):
            byte_count += len(chunk)
    return byte_count


@pytest.mark.slow
def test_revocation_ends_the_download_of_that_token_only(tmp_path):
    """The image IDs are larger than the sockets' buffers."""
    settings = SMALL_NETWORK_SETTINGS | {"limits.idle_timeout_seconds": 300}
    with LocalCluster(tmp_path / "cluster", 1, 10**6, 1, settings) as cluster, ExitStack() as stack:
        sites = cluster.add_sites(["revoked", "valid"])
        revoked, valid = (stack.enter_context(RawConnection(site)) for site in sites)
        for connection in (revoked, valid):
            request = connection.encode_request(
                "GET /v1/proxy-set/image-ids", {"Connection": "close"}
            )
            connection.socket.sendall(request)
            assert connection.socket.recv(12) == b"HTTP/1.1 200"

        cluster.operator.revoke_sites(["revoked"])

        # The revoked connection is not read meanwhile, so its download cannot finish first.
        valid_byte_count = read_until_closed(valid)
        assert valid_byte_count > 10**6
        assert read_until_closed(revoked) < valid_byte_count / 2


@pytest.mark.slow
def test_node_without_a_quorum_ends_its_downloads(tmp_path):
    """It cannot learn of a revocation. The download would otherwise last for 300 s."""
    settings = SMALL_NETWORK_SETTINGS | {"limits.idle_timeout_seconds": 300}
    with LocalCluster(tmp_path / "cluster", 2, 10**6, 1, settings) as cluster, ExitStack() as stack:
        connection = stack.enter_context(RawConnection(*cluster.add_sites(["site"]), 0))
        connection.socket.sendall(connection.encode_request("GET /v1/proxy-set/image-ids", {}))
        assert connection.socket.recv(12) == b"HTTP/1.1 200"
        addresses = connection.socket.getpeername(), connection.socket.getsockname()

        def is_sending():
            """The client sees the end of the connection only after it has read all bytes."""
            sockets = psutil.net_connections("tcp")
            return any(
                (s.laddr, s.raddr) == addresses and s.status == "ESTABLISHED" for s in sockets
            )

        assert is_sending()
        cluster.kill_node(1)

        wait_until(lambda: not is_sending(), 60)
        assert read_until_closed(connection) < 10**7


@expect_failure("a download outlasts an election, so it also outlasts a short isolation")
def test_isolated_node_ends_a_download_as_soon_as_it_refuses_new_requests():
    """The other nodes may revoke the token at any time after the isolation. Time is virtual."""

    async def measure_abort_seconds():
        async with run_metadata_store() as store:
            await store.run_transaction(
                Transaction.put, records.TOKENS, "digest", Principal("site", "site")
            )
            await store.read_snapshot()
            exchange = Mock(head=Mock(shared_tokens=["digest"]), frontend=AsyncMock())
            request = MagicMock(app={STORE: store})
            request.__getitem__.return_value = exchange
            store._member.is_serving = False
            isolated_at = asyncio.get_running_loop().time()
            await _abort_revoked_downloads(request)
            exchange.frontend.abort_downloads.assert_awaited_once_with(["digest"])
            return asyncio.get_running_loop().time() - isolated_at

    with require_setup(), asyncio.Runner(loop_factory=VirtualTimeLoop) as runner:
        abort_seconds = runner.run(measure_abort_seconds())
    assert abort_seconds <= MAX_SHARED_READ_AGE_SECONDS

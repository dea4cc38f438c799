"""Who can reach the data: replaced tokens, the internal ports, and files without a name."""

import asyncio
import contextlib
import dataclasses
import ssl
from contextlib import suppress
from functools import partial
from operator import attrgetter
from pathlib import Path

import msgspec
import pytest

from petrel.protocol.credentials import hash_token
from petrel.rpc.handshake import ALPN_PREFIX, PROTOCOL_VERSION
from tests.faults.clients.final_reads import wait_until_ready
from tests.faults.clients.progress import wait_until_resolved
from tests.faults.clients.recorder import OPERATOR, Recorder
from tests.faults.clients.workload import Workload
from tests.faults.history import History, Operation
from tests.faults.injectors.partitions import isolate_nodes
from tests.faults.local_run import run_scenario
from tests.faults.predictions import get_plaintext_markers
from tests.faults.scripted_rounds import (
    MANUAL_ROUND_SETTINGS,
    close_round,
    complete_round,
    upload_from_sites,
)
from tests.faults.testbed.node import kill_nodes

pytestmark = pytest.mark.isolated


async def rotate_token(run, site, token):
    body = msgspec.json.encode({"name": site, "token_sha256": hash_token(token)})
    await run.sender.send_hedged(
        lambda node_index: run.recorder.send_request(
            Operation("other", OPERATOR, node_index, "POST", "/v1/admin/sites/rotate"),
            {"Content-Type": "application/json"},
            body,
        ),
        attrgetter("is_successful"),
    )


async def poll_latest_version(run):
    """Replaces the readers of `Workload`, which would also send the replaced token."""
    while True:
        await run.recorder.read_latest("site-1", 0)
        await asyncio.sleep(0.1)


def test_replaced_token_stops_at_once_also_on_an_isolated_node(tmp_path):
    async def rotate_during_partition(run):
        run.sender.start_task(poll_latest_version(run))
        await complete_round(run, 1)
        # The checker accepts no 401, so the old token has a history of its own.
        tokens = dict(run.deployment.site_tokens)
        old_client = Recorder(dataclasses.replace(run.deployment, site_tokens=tokens), History())
        upload, is_rotated = run.sender.create_upload("site-0"), asyncio.Event()

        async def generate_chunks():
            yield upload.body[:-1]
            await is_rotated.wait()
            yield upload.body[-1:]

        async def get_isolation_problem():
            operation = await run.recorder.read_as_operator(2, "/readyz")
            return None if operation.status == 503 else f"the isolated node answers {operation}"

        with isolate_nodes(run.nodes[2:], run.nodes[:2]):
            await wait_until_resolved(get_isolation_problem)
            await wait_until_ready(run.sender, [0, 1])
            started_upload = asyncio.create_task(
                old_client.put_upload(0, 2, upload, generate_chunks())
            )
            await asyncio.sleep(1)
            await rotate_token(run, "site-0", "new-token")
            is_rotated.set()
            await asyncio.gather(*(old_client.read_latest("site-0", i) for i in range(3)))
            await started_upload
        await wait_until_ready(run.sender)
        await asyncio.gather(*(old_client.put_upload(i, 2, upload) for i in range(3)))
        await old_client.close()
        statuses = [operation.status for operation in old_client.history.events]
        assert 401 in statuses and set(statuses) <= {401, 503, None}, old_client.history.events
        run.deployment.site_tokens["site-0"] = "new-token"
        await complete_round(run, 2)

    report = run_scenario(rotate_during_partition, tmp_path, 3, MANUAL_ROUND_SETTINGS)
    assert not report.violations, str(report)
    assert report.counts["receipts"] == 20


async def complete_handshake(host, port, certificate_path=None) -> bool:
    """Return whether the server accepts the client certificate, if any."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.set_alpn_protocols([f"{ALPN_PREFIX}{PROTOCOL_VERSION}", "http/1.1"])
    if certificate_path:
        context.load_cert_chain(certificate_path, certificate_path.with_suffix(".key"))
    writer = None
    try:
        reader, writer = await asyncio.open_connection(host, port, ssl=context)
        # In TLS 1.3 a refusal follows the handshake. An accepting server waits for a request.
        return await asyncio.wait_for(reader.read(1), 5) != b""
    except TimeoutError:
        return True
    except OSError:
        return False
    finally:
        if writer:
            writer.transport.abort()


def test_internal_ports_require_a_peer_certificate_and_end_silent_connections(tmp_path):
    async def connect_to_ports(run):
        address, directory = run.nodes[0].address, tmp_path / "cluster" / "node-1"
        paths = [directory / "peer.crt", directory / "public.crt", None]
        for port in (address.peer_port, address.etcd_peer_port):
            outcomes = await asyncio.gather(
                *map(partial(complete_handshake, address.host, port), paths)
            )
            assert outcomes == [True, False, False], f"port {port}"
        with pytest.raises(ConnectionRefusedError):
            await asyncio.open_connection(address.host, address.etcd_client_port)
        for port in (address.peer_port, address.etcd_peer_port):
            reader, writer = await asyncio.open_connection(address.host, port)
            with contextlib.closing(writer), contextlib.suppress(ConnectionResetError):
                await asyncio.wait_for(reader.read(), 60)

    report = run_scenario(connect_to_ports, tmp_path, 3, MANUAL_ROUND_SETTINGS)
    assert not report.violations, str(report)


def read_open_files(node) -> dict[str, bytes]:
    """Return the content of each regular file that a process of the node has open, by its link."""
    contents = {}
    for process in node.list_processes():
        with suppress(FileNotFoundError, ProcessLookupError):
            for path in Path(f"/proc/{process.pid}/fd").iterdir():
                with suppress(FileNotFoundError):
                    link = f"{path.readlink()} {path}"
                    if (
                        link.startswith(("/memfd:", str(node.disk.data_directory)))
                        and path.is_file()
                    ):
                        contents[link] = path.read_bytes()
    return contents


def list_plaintext_links(node) -> list[str]:
    markers, contents = get_plaintext_markers(), read_open_files(node)
    return [link for link, content in contents.items() if any(m in content for m in markers)]


def test_cached_votes_are_only_in_anonymous_memory_and_survive_the_workers(tmp_path):
    async def inspect_caches(run):
        Workload(run.sender).start_readers()
        await upload_from_sites(run, 1, run.deployment.site_names[1:])
        kill_nodes(run.nodes[:2])
        survivors = run.nodes[2:]
        run.final_node_indices = [node.index for node in survivors]

        async def get_problem():
            # The markers are in the first shard, whose owner is dead.
            return None if any(map(list_plaintext_links, survivors)) else "no node has them cached"

        await wait_until_resolved(get_problem)
        for node in survivors:
            assert all(link.startswith("/memfd:") for link in list_plaintext_links(node))
            for process in node.list_processes():
                if process.name() == "petrel-compute":
                    process.kill()
        await close_round(run, 1)
        await run.require_publication(1)

    settings = MANUAL_ROUND_SETTINGS | {"storage.redundancy": "coded"}
    report = run_scenario(inspect_caches, tmp_path, 5, settings)
    assert not report.violations, str(report)


def test_round_is_published_without_a_cache_and_without_two_owners(tmp_path):
    async def close_without_owners(run):
        Workload(run.sender).start_readers()
        await upload_from_sites(run, 1, run.deployment.site_names[1:])
        kill_nodes(run.nodes[:2])
        run.final_node_indices = [node.index for node in run.nodes[2:]]
        await close_round(run, 1)
        await run.require_publication(1)

    settings = MANUAL_ROUND_SETTINGS | {"storage.redundancy": "coded"}
    report = run_scenario(close_without_owners, tmp_path, 5, settings, cache_mib=0)
    assert not report.violations, str(report)

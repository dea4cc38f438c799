"""Hostile site behaviours. Each takes a sender, the open round and the site's upload."""

import asyncio
import socket
from contextlib import suppress
from urllib.parse import urlsplit

from tests.faults.clients.sender import Sender
from tests.faults.predictions import Upload

STALL_SECONDS = 10


async def send_retry_storm(sender: Sender, round_number: int, upload: Upload):
    """Send one upload to every node at once, while the round ends and again in the next round."""

    async def send_to_all_nodes(named_round):
        node_indices = sender.deployment.node_indices
        requests = [sender.recorder.put_upload(i, named_round, upload) for i in node_indices]
        await sender.wait_for_tasks(requests, timeout=1)

    progress = sender.progress
    with suppress(TimeoutError):
        await asyncio.wait_for(
            progress.wait_for_change(
                lambda: (
                    len(progress.saved_sites[round_number]) >= len(sender.deployment.site_names) - 2
                )
            ),
            sender.deployment.settings.round.window_seconds * sender.random.uniform(0.7, 1),
        )
    for named_round in (round_number, round_number + 1, round_number, round_number + 1):
        await send_to_all_nodes(named_round)


async def send_different_bodies(sender: Sender, round_number: int, upload: Upload):
    """Send a different body to each node at once, under one key or under one key each."""
    key = sender.random.choice([upload.key, None])
    requests = [
        sender.recorder.put_upload(index, round_number, sender.create_upload(upload.site, key))
        for index in sender.deployment.node_indices
    ]
    await sender.wait_for_tasks(requests, timeout=1)


async def stall_upload(sender: Sender, round_number: int, upload: Upload):
    """Send a prefix of another body, up to all but one byte, and keep the connection open."""
    stalled_upload = sender.create_upload(upload.site)
    body_size = len(stalled_upload.body)
    prefix_size = sender.random.choice([1, body_size // 2, body_size - 1])

    async def generate_chunks():
        yield stalled_upload.body[:prefix_size]

    async def send_prefix():
        request = sender.recorder.put_upload(
            sender.choose_node(), round_number, stalled_upload, generate_chunks()
        )
        with suppress(TimeoutError):
            await asyncio.wait_for(request, sender.random.uniform(0.2, STALL_SECONDS))

    await sender.wait_for_tasks([send_prefix()], timeout=0.05)


async def trickle_upload(sender: Sender, round_number: int, upload: Upload):
    """Send the body in small chunks over a duration that may outlast the round."""
    chunk_size = len(upload.body) // 20
    interval_seconds = sender.random.uniform(0.02, 0.15)

    async def generate_chunks():
        for offset in range(0, len(upload.body), chunk_size):
            await asyncio.sleep(interval_seconds)
            yield upload.body[offset : offset + chunk_size]

    request = sender.recorder.put_upload(
        sender.choose_node(), round_number, upload, generate_chunks()
    )
    await sender.wait_for_tasks([request], timeout=1)


async def abandon_resumable_upload(sender: Sender, round_number: int, upload: Upload):
    """Create a resumable upload of another body and never send it."""
    request = sender.recorder.create_upload(
        sender.choose_node(), round_number, sender.create_upload(upload.site)
    )
    await sender.wait_for_tasks([request], timeout=0.05)


async def disconnect_after_body(sender: Sender, round_number: int, upload: Upload):
    """Close the connection while the commit is in progress, so that its response is lost."""
    request = sender.recorder.put_upload(sender.choose_node(), round_number, upload)
    with suppress(TimeoutError):
        await asyncio.wait_for(request, sender.random.uniform(0.002, 0.05))


async def request_without_reading(sender: Sender, round_number: int, upload: Upload):
    """Pipeline more downloads than the socket buffers hold, and never read a response."""
    sender.start_task(_hold_unread_connection(sender, upload.site))


async def _hold_unread_connection(sender: Sender, site: str):
    url = urlsplit(sender.deployment.endpoints[sender.choose_node()])
    request = (
        f"GET /v1/teachers/{sender.progress.latest_version}/labels.npy HTTP/1.1\r\n"
        f"Host: {url.netloc}\r\n"
        f"Authorization: Bearer {sender.deployment.site_tokens[site]}\r\n\r\n"
    )
    with socket.socket() as connection, suppress(OSError):
        connection.setblocking(False)
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 2048)
        async with asyncio.timeout(STALL_SECONDS):
            await asyncio.get_running_loop().sock_connect(connection, (url.hostname, url.port))
            # A cancelled transport can outlive this block, so it needs its own descriptor.
            _, writer = await asyncio.open_connection(
                sock=connection.dup(), ssl=sender.recorder.ssl_context, server_hostname=url.hostname
            )
            try:
                writer.transport.set_read_buffer_limits(high=1)
                writer.transport.pause_reading()
                writer.write(request.encode() * 30)
                await asyncio.Future()
            finally:
                writer.transport.abort()


HOSTILE_BEHAVIOURS = [
    send_retry_storm,
    send_different_bodies,
    stall_upload,
    trickle_upload,
    abandon_resumable_upload,
    disconnect_after_body,
    request_without_reading,
]

"""The encrypted frames between peers, as a relay on the path sees and changes them."""

import asyncio
import random
from contextlib import asynccontextmanager, suppress

import pytest
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from petrel.protocol.errors import UnavailableError
from petrel.rpc.acceptor import PeerAcceptor
from petrel.rpc.channel import TAG_SIZE, RecordCipher
from petrel.rpc.client import open_connection
from petrel.rpc.connection import FRAME_HEADER, start_connection
from petrel.rpc.handshake import create_client_context, create_server_context
from petrel.rpc.methods import ConnectionKind
from petrel.simulation.local_cluster import reserve_ports
from tests.metadata.member_cluster import create_peer_certificates

TIMEOUT_SECONDS = 60
METHOD_ID = 99
PAYLOAD = random.Random(0).randbytes(100_000)


class Relay:
    """Records both directions, and flips a bit at `corrupt_offset` of what the client sends."""

    def __init__(self, server_port):
        self.sent, self.received = bytearray(), bytearray()
        self.corrupt_offset = -1
        self._server_port = server_port

    async def relay_connection(self, client_reader, client_writer):
        reader, writer = await asyncio.open_connection("127.0.0.1", self._server_port)
        await asyncio.gather(
            self._copy_stream(client_reader, writer, self.sent),
            self._copy_stream(reader, client_writer, self.received),
        )

    async def _copy_stream(self, reader, writer, history):
        with suppress(ConnectionError):
            while data := await reader.read(2**16):
                start = len(history)
                history += data
                if history is self.sent and start <= self.corrupt_offset < len(history):
                    history[self.corrupt_offset] ^= 1
                writer.write(history[start:])
        writer.close()


@asynccontextmanager
async def connect_through_relay(directory, dispatch):
    certificates = create_peer_certificates(directory)
    port, reservation = reserve_ports(1)
    relay = Relay(port)
    with reservation:
        acceptor = PeerAcceptor(
            ("127.0.0.1", port),
            create_server_context(certificates),
            lambda accepted, channel: start_connection(accepted, channel, dispatch),
        )
        server = await asyncio.start_server(relay.relay_connection, "127.0.0.1", port + 1)
        async with asyncio.timeout(TIMEOUT_SECONDS):
            context = create_client_context(certificates)
            connection = await open_connection("localhost", port + 1, context, ConnectionKind.BULK)
            yield connection, relay
        connection.close()
        server.close()
        acceptor.close()


async def echo_request(method_id, message, payload):
    return bytes(message), [payload]


async def test_frames_are_encrypted_under_another_key_in_each_direction(tmp_path):
    async with connect_through_relay(tmp_path, echo_request) as (connection, relay):
        parts = [PAYLOAD[:10], memoryview(PAYLOAD)[10:]]
        assert await connection.send_request(METHOD_ID, b"request", parts) == (b"request", PAYLOAD)
    assert PAYLOAD[:32] not in relay.sent + relay.received
    assert relay.sent[-1000:-968] not in relay.received


@pytest.mark.parametrize("offset", [0, FRAME_HEADER.size - 1, FRAME_HEADER.size + TAG_SIZE, 50_000])
async def test_changed_frame_closes_the_connection_and_is_not_dispatched(tmp_path, offset):
    messages = []

    async def record_request(method_id, message, payload):
        messages.append(bytes(message))
        return b"reply", ()

    async with connect_through_relay(tmp_path, record_request) as (connection, relay):
        await connection.send_request(METHOD_ID, b"first", ())
        relay.corrupt_offset = len(relay.sent) + offset
        with pytest.raises(UnavailableError, match="is disconnected"):
            await connection.send_request(METHOD_ID, b"second", [PAYLOAD])
    assert messages == [b"first"]


@pytest.mark.parametrize("second_index", [0, 2])
def test_replayed_or_skipped_record_is_refused(second_index):
    sender, receiver = RecordCipher(bytes(32)), RecordCipher(bytes(32))
    records = [sender.encrypt_record(b"equal") for _ in range(3)]
    assert receiver.decrypt_record(records[0]) == b"equal"
    with pytest.raises(InvalidTag):
        receiver.decrypt_record(records[second_index])


def test_each_key_encrypts_at_most_one_gibibyte():
    first_key, plaintext = bytes(32), bytes(2**24 - TAG_SIZE)
    sender, receiver = RecordCipher(first_key), RecordCipher(first_key)
    uses_first_key = []
    for index in range(66):
        record = sender.encrypt_record(plaintext)
        assert bytes(receiver.decrypt_record(record)) == plaintext
        expected_record = AESGCM(first_key).encrypt(index.to_bytes(12), plaintext, None)
        uses_first_key.append(bytes(record) == expected_record)
    assert uses_first_key == [True] * 64 + [False] * 2


async def test_pending_requests_are_answered_across_key_renewals(tmp_path, monkeypatch):
    monkeypatch.setattr("petrel.rpc.channel.KEY_RENEWAL_BYTES", 100)

    async def reverse_payload(method_id, message, payload):
        return bytes(message), [bytes(payload)[::-1]]

    payloads = [bytes(range(size)) for size in range(200)]
    async with connect_through_relay(tmp_path, reverse_payload) as (connection, _):
        replies = await asyncio.gather(
            *(connection.send_request(METHOD_ID, b"request", [payload]) for payload in payloads)
        )
    assert [bytes(payload)[::-1] for _, payload in replies] == payloads


async def test_unexpected_error_in_a_peer_handler_is_answered(tmp_path):
    async def raise_error(*arguments):
        raise KeyError("unknown method")

    async with connect_through_relay(tmp_path, raise_error) as (connection, _):
        with pytest.raises(UnavailableError, match="failed unexpectedly"):
            await connection.send_request(METHOD_ID, b"request", ())

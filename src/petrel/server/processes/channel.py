"""Calls between two processes of one node, over a Unix stream socket.

Each side has a *service* object, whose methods the other side calls. Messages are pickled, which
is safe because only the node and its own workers hold the ends of the socket pair.
"""

import array
import asyncio
import copyreg
import io
import itertools
import os
import pickle
import socket
import struct
from collections import deque
from collections.abc import Awaitable, Callable
from functools import partial
from typing import Any, TypeVar, TypeVarTuple, cast

import structlog

from petrel.protocol.errors import ApiError, ErrorCode, ErrorRecord, UnavailableError
from petrel.rpc.tasks import spawn_task

Arguments = TypeVarTuple("Arguments")
Result = TypeVar("Result")

FRAME_HEADER = struct.Struct("<Q")
RECEIVE_SIZE = 2**18
MAX_DESCRIPTOR_COUNT = 253
"""The kernel's limit for one message."""

logger = structlog.get_logger()


class WorkerLostError(UnavailableError):
    """The other process has ended, so the call may or may not have run."""


class Descriptor:
    """Owns a file descriptor until `detach`. A message carries a duplicate to the other side."""

    def __init__(self, number: int) -> None:
        self._number = number

    def __del__(self, close: Callable[[int], None] = os.close) -> None:
        if self._number >= 0:
            close(self._number)

    def fileno(self) -> int:
        return self._number

    def detach(self) -> int:
        number, self._number = self._number, -1
        return number


class Channel:
    """Messages are handled in the order of sending. Callers bound the bytes that they send."""

    def __init__(self, connection: socket.socket, service: object = None) -> None:
        self.service = service
        self.received_byte_count = 0
        self._socket = connection
        self._loop = asyncio.get_running_loop()
        self._closed = asyncio.Event()
        self._is_used = asyncio.Event()
        self._call_ids = itertools.count()
        self._replies: dict[int, asyncio.Future[Any]] = {}
        self._handlers: dict[int, asyncio.Task[None]] = {}
        self._output: deque[tuple[memoryview, list[Descriptor]]] = deque()
        self._input = bytearray()
        self._input_descriptors: deque[Descriptor] = deque()
        connection.setblocking(False)
        self._loop.add_reader(connection.fileno(), self._receive_bytes)

    @property
    def is_closed(self) -> bool:
        return self._closed.is_set()

    async def call(
        self, method: Callable[[Any, *Arguments], Awaitable[Result]], *args: *Arguments
    ) -> Result:
        """Await `method(service, *args)` on the other side, which also sees a cancellation.

        Raises WorkerLostError or the method's ApiError. Any other error becomes `internal_error`.
        """
        self._is_used.set()
        call_id = next(self._call_ids)
        self._send_message(Channel._start_handler, call_id, method, args)
        if self.is_closed:  # A failed send also closes the channel.
            raise WorkerLostError("a worker process of the node has ended")
        # A local name for the future would form a cycle with its error, and keep `args` alive.
        self._replies[call_id] = asyncio.Future()
        try:
            return cast(Result, await self._replies[call_id])
        finally:
            if self._replies.pop(call_id).cancelled():
                self._send_message(Channel._cancel_handler, call_id)

    async def wait_until_used(self) -> None:
        """Return once a call of either side is in progress, or the channel is closed."""
        if not (self._replies or self._handlers or self.is_closed):
            self._is_used.clear()
            await self._is_used.wait()

    async def wait_until_closed(self) -> None:
        await self._closed.wait()

    def close(self) -> None:
        """Fail this side's calls, and cancel the handlers of the other side's."""
        if self.is_closed:
            return
        self._closed.set()
        self._is_used.set()
        self._loop.remove_reader(self._socket.fileno())
        self._loop.remove_writer(self._socket.fileno())
        self._socket.close()
        self._output.clear()
        for handler in self._handlers.values():
            handler.cancel()
        for reply in self._replies.values():
            if not reply.done():
                reply.set_exception(WorkerLostError("a worker process of the node has ended"))

    def _start_handler(
        self, call_id: int, method: Callable[..., Awaitable[Any]], args: tuple[Any, ...]
    ) -> None:
        async def answer_call() -> None:
            """It keeps no error, whose traceback would keep the descriptors of `args` open."""
            try:
                result = await method(self.service, *args)
                self._send_message(Channel._set_reply, call_id, result, None)
                return
            except ApiError as error:
                failure = ErrorRecord.from_error(error)
            except (asyncio.CancelledError, MemoryError) as error:
                detail = f"a call to a process ended with {type(error).__name__}"
                failure = ErrorRecord.from_error(UnavailableError(detail))
            except Exception:
                logger.exception("process call failed")
                failure = ErrorRecord(ErrorCode.INTERNAL_ERROR, "a process of the node failed")
            self._send_message(Channel._set_reply, call_id, None, failure)

        self._is_used.set()
        self._handlers[call_id] = spawn_task(answer_call())
        self._handlers[call_id].add_done_callback(lambda _: self._handlers.pop(call_id))

    def _cancel_handler(self, call_id: int) -> None:
        if handler := self._handlers.get(call_id):
            handler.cancel()

    def _set_reply(self, call_id: int, result: object, error: ErrorRecord | None) -> None:
        if (reply := self._replies.get(call_id)) is None or reply.done():
            return
        if error is None:
            reply.set_result(result)
        else:
            reply.set_exception(error.create_error())

    def _send_message(self, *message: object) -> None:
        """`message` is a method of Channel and its arguments."""
        if self.is_closed:
            return
        frame = io.BytesIO()
        frame.seek(FRAME_HEADER.size)
        pickler, descriptors = pickle.Pickler(frame, pickle.HIGHEST_PROTOCOL), list[Descriptor]()
        # Unlike `reducer_override`, a table costs no Python call for the other objects.
        pickler.dispatch_table = copyreg.dispatch_table | {
            Descriptor: partial(_reduce_descriptor, descriptors),
            memoryview: _reduce_view,
        }
        pickler.dump(message)
        content = frame.getbuffer()
        FRAME_HEADER.pack_into(content, 0, len(content))
        self._output.append((content, descriptors))
        if len(self._output) == 1 and not self._send_output():
            self._loop.add_writer(self._socket.fileno(), self._resume_output)

    def _resume_output(self) -> None:
        if self._send_output() and not self.is_closed:
            self._loop.remove_writer(self._socket.fileno())

    def _send_output(self) -> bool:
        """Return whether no output is left."""
        try:
            while self._output:
                content, descriptors = self._output[0]
                numbers = array.array("i", [descriptor.fileno() for descriptor in descriptors])
                ancillary = [(socket.SOL_SOCKET, socket.SCM_RIGHTS, numbers)] if numbers else []
                sent_size = self._socket.sendmsg([content], ancillary)
                self._output[0] = content[sent_size:], []
                if sent_size == len(content):
                    self._output.popleft()
        except BlockingIOError:
            return False
        except (OSError, MemoryError):  # The number of sent bytes may be unknown.
            self.close()
        return True

    def _receive_bytes(self) -> None:
        try:
            self._receive_frames()
        except Exception:
            self.close()  # Bytes may be lost, or the two sides may disagree on their state.
            raise

    def _receive_frames(self) -> None:
        try:
            data, numbers, flags, _ = socket.recv_fds(
                self._socket, RECEIVE_SIZE, MAX_DESCRIPTOR_COUNT
            )
        except BlockingIOError:
            return
        except OSError:
            data, numbers, flags = b"", [], 0
        self._input_descriptors.extend(map(Descriptor, numbers))
        if not data or flags & socket.MSG_CTRUNC:  # The flag means a lack of descriptors.
            self.close()
            return
        self._input += data
        self.received_byte_count += len(data)
        while not self.is_closed and (frame := self._pop_frame()) is not None:
            if self._input_descriptors:
                handler, *args = _Unpickler(frame, self._input_descriptors).load()
            else:
                handler, *args = pickle.loads(frame)
            handler(self, *args)

    def _pop_frame(self) -> bytes | None:
        if len(self._input) >= FRAME_HEADER.size:
            [size] = FRAME_HEADER.unpack_from(self._input)
            if len(self._input) >= size:
                frame = bytes(memoryview(self._input)[FRAME_HEADER.size : size])
                del self._input[:size]
                return frame
        return None


def _reduce_descriptor(descriptors: list[Descriptor], value: Descriptor) -> tuple[Any, ...]:
    descriptors.append(value)
    return _take_descriptor, ()


def _reduce_view(value: memoryview) -> tuple[Any, ...]:
    return memoryview, (pickle.PickleBuffer(value.toreadonly()),)


class _Unpickler(pickle.Unpickler):
    """The descriptors of a frame arrive with its first byte, in the order of their pickling."""

    def __init__(self, frame: bytes, descriptors: deque[Descriptor]) -> None:
        super().__init__(io.BytesIO(frame))
        self._descriptors = descriptors

    def find_class(self, module_name: str, name: str) -> Any:
        value = super().find_class(module_name, name)
        return self._descriptors.popleft if value is _take_descriptor else value


def _take_descriptor() -> Descriptor:
    raise pickle.UnpicklingError("only a Channel can receive a Descriptor")

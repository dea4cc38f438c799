"""The load processes of one machine, for one round. `messages.py` has their protocol."""

import multiprocessing
import subprocess
import sys
from contextlib import ExitStack
from multiprocessing.connection import Connection, wait
from pathlib import Path
from typing import Any

from load_suite.messages import GroupTask, RoundTimes
from petrel.protocol.errors import PetrelError

COMMAND = [sys.executable, "-m", "gevent.monkey", "--module", "load_suite.site_group"]


class LoadProcesses:
    """Closing `cleanup` kills them."""

    def __init__(self, tasks: list[GroupTask], cleanup: ExitStack) -> None:
        self._connections = [_start_process(cleanup) for _ in tasks]
        for connection, task in zip(self._connections, tasks, strict=True):
            connection.send(task)

    def start_round(self, times: RoundTimes) -> None:
        for connection in self._connections:
            connection.send(times)

    def has_answer(self, timeout_seconds: float) -> bool:
        return bool(wait(self._connections, timeout_seconds))

    def receive_answers(self) -> list[Any]:
        """Return the next answer of every process. Raises the first PetrelError of any."""
        answers = {}
        while pending := [each for each in self._connections if each not in answers]:
            for connection in wait(pending):
                try:
                    answers[connection] = answer = connection.recv()
                except EOFError:
                    raise PetrelError("a load process ended unexpectedly") from None
                if isinstance(answer, PetrelError):
                    raise answer
        return list(answers.values())


def _start_process(cleanup: ExitStack) -> Connection:
    connection, child_connection = multiprocessing.Pipe()
    with child_connection:
        descriptor = child_connection.fileno()
        process = subprocess.Popen(
            [*COMMAND, str(descriptor)], pass_fds=[descriptor], cwd=Path(__file__).parents[1]
        )
    cleanup.enter_context(connection)
    cleanup.enter_context(process)
    cleanup.callback(process.kill)
    return connection

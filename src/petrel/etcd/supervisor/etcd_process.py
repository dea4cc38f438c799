"""The etcd child process: its command line, its log and its lifetime."""

import asyncio
import contextlib
import os
import re
import signal
import sys
from collections import deque
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from pathlib import Path

import structlog

from petrel.etcd.supervisor.damage import is_damage_report
from petrel.etcd.supervisor.election_timeout import HEARTBEAT_INTERVAL_MS
from petrel.rpc.addresses import PeerCertificates, format_url, resolve_bind_host
from petrel.rpc.node_list import NodeRegistry

MAX_LOGGED_LINE_COUNT = 20
RETAINED_LINE_COUNT = 200
TERMINATION_TIMEOUT_SECONDS = 1.0
EXIT_CAUSE_PATTERN = re.compile(
    r'"error":"(.+?)"|^(?:panic|fatal error): (.+)|(invalid downgrade.+?)"'
)
# For a recovery that starts a voter without a log. journal/log-copy.md has the measurements.
COPY_ARGUMENTS = {
    # The log saturates a slow link. Each answered heartbeat can repeat an append of 1 MB, and a
    # leader that hears nothing for its election timeout steps down.
    "sender": ["--heartbeat-interval=1000", "--election-timeout=5000"],
    # It replays the earlier voters, and may have been the only one. With etcd's longest election
    # timeout, it does not elect itself. But it also refuses its vote that long after a step-down.
    "receiver": ["--election-timeout=50000", "--initial-election-tick-advance=false"],
}
# Runs between fork and exec, where preexec_fn could deadlock a process that has threads.
# prctl(PR_SET_PDEATHSIG, SIGKILL) survives exec; the parent may have died before the call.
# prctl(PR_SET_TIMERSLACK, 1 ms) merges the wakeups of Go's runtime; see journal/idle-cost.md.
LAUNCHER_SCRIPT = """
import ctypes, os, sys
ctypes.CDLL(None).prctl(1, 9)
ctypes.CDLL(None).prctl(29, 1_000_000)
if os.getppid() == int(sys.argv[1]):
    os.execv(sys.argv[2], sys.argv[2:])
"""

logger = structlog.get_logger()


@dataclass(frozen=True)
class EtcdOptions:
    """What every start of one node's etcd has in common."""

    cluster_id: str
    node_index: int
    registry: NodeRegistry
    bind_host: str
    certificates: PeerCertificates
    get_round_trip_seconds: Callable[[], Mapping[int, float]] = dict

    def format_arguments(
        self,
        data_directory: Path,
        peer_urls: list[str],
        is_new_cluster: bool,
        election_timeout_ms: int,
    ) -> list[str]:
        """Return etcd's arguments.

        `peer_urls` and `is_new_cluster` matter only with an empty directory. With neither, etcd
        refuses such a directory.
        """
        node = self.registry.node_list.addresses[self.node_index]
        # etcd binds to IP addresses only.
        bind_address = resolve_bind_host(self.bind_host)
        names = {url: f"peer{index}" for index, url in enumerate(peer_urls)}
        names[node.etcd_peer_url] = f"node{self.node_index}"
        options = {
            "name": names[node.etcd_peer_url],
            "data-dir": data_directory,
            "listen-client-urls": node.etcd_client_url,
            "listen-peer-urls": format_url(bind_address, node.etcd_peer_port),
            "advertise-client-urls": node.etcd_client_url,
            "initial-advertise-peer-urls": node.etcd_peer_url,
            "initial-cluster": ",".join(f"{name}={url}" for url, name in names.items()),
            "initial-cluster-token": self.cluster_id,
            "initial-cluster-state": "new" if is_new_cluster else "existing",
            "pre-vote": "true",
            # COPY_ARGUMENTS follow these two, and etcd uses an option's last value.
            "heartbeat-interval": HEARTBEAT_INTERVAL_MS,
            "election-timeout": election_timeout_ms,
            # The strict check refuses to add a member while any other member is down.
            "strict-reconfig-check": "false",
            "snapshot-count": 10_000,
            "max-wals": 2,
            # A nested transaction gets this less the size of its batch, and needs 256.
            "max-txn-ops": 1024,
            # For the largest closure. The gateway passes no response above 4 MiB.
            "max-request-bytes": 3 * 2**20,
            # No quota; etcd/database_size.py has the reason.
            "quota-backend-bytes": -1,
            # The private authority identifies peers; their source address may be translated.
            "experimental-peer-skip-client-san-verification": "true",
            "logger": "zap",
            "log-level": "error",
        }
        for prefix in ("", "peer-"):
            options[f"{prefix}client-cert-auth"] = "true"
            options[f"{prefix}trusted-ca-file"] = self.certificates.authority_path
            options[f"{prefix}cert-file"] = self.certificates.certificate_path
            options[f"{prefix}key-file"] = self.certificates.key_path
        return [f"--{name}={value}" for name, value in options.items()]


class EtcdProcess:
    """One run of etcd. The kernel kills it when the thread that started it ends."""

    def __init__(self, process: asyncio.subprocess.Process) -> None:
        self._process = process
        self._is_stopping = False
        self._output_lines: deque[str] = deque(maxlen=RETAINED_LINE_COUNT)
        self._reader = asyncio.create_task(self._read_output())

    @classmethod
    async def start(
        cls, binary: Path, arguments: list[str], lock_descriptor: int, node_count: int
    ) -> "EtcdProcess":
        """etcd inherits `lock_descriptor`, so the lock is held for as long as it lives."""
        process = await asyncio.create_subprocess_exec(
            *(sys.executable, "-I", "-S", "-c", LAUNCHER_SCRIPT, str(os.getpid())),
            *(str(binary), *arguments),
            stdin=asyncio.subprocess.DEVNULL,
            stdout=asyncio.subprocess.PIPE,
            stderr=asyncio.subprocess.STDOUT,
            # Inherited ETCD_* and proxy variables would change etcd's configuration.
            env={**_get_go_environment(node_count), **get_platform_environment()},
            pass_fds=[lock_descriptor],
            limit=2**22,
        )
        return cls(process)

    @property
    def process_id(self) -> int:
        return self._process.pid

    @property
    def has_exited(self) -> bool:
        return self._reader.done()

    @property
    def has_failed(self) -> bool:
        """Whether etcd ended by itself. It exits with status 0 when its member is removed."""
        is_signalled = self._process.returncode in (-signal.SIGKILL, -signal.SIGTERM)
        return self.has_exited and not is_signalled and not self._is_stopping

    def get_exit_cause(self) -> str:
        """Return the most specific message of the last lines, else the exit status."""
        for line in reversed(self._output_lines if self.has_failed else []):
            if match := EXIT_CAUSE_PATTERN.search(line):
                return next(filter(None, match.groups()))
        return f"exit status {self._process.returncode}"

    def has_reported_damage(self) -> bool:
        output = "\n".join([*self._output_lines, self.get_exit_cause()])
        return self.has_failed and is_damage_report(output)

    async def wait(self) -> None:
        await asyncio.shield(self._reader)

    async def terminate(self) -> None:
        """Stop etcd. A leader has TERMINATION_TIMEOUT_SECONDS to transfer its leadership."""
        self._is_stopping = True
        try:
            with contextlib.suppress(ProcessLookupError, TimeoutError):
                self._process.terminate()
                async with asyncio.timeout(TERMINATION_TIMEOUT_SECONDS):
                    await self.wait()
        finally:
            await self.kill()

    async def kill(self) -> None:
        """Return once the process has ended."""
        self._is_stopping = self._is_stopping or not self.has_exited
        with contextlib.suppress(ProcessLookupError):
            self._process.kill()
        await self.wait()

    async def _read_output(self) -> None:
        assert self._process.stdout is not None
        line_count = 0
        async for line in self._process.stdout:
            text = line.decode(errors="replace").strip()[:1000]
            self._output_lines.append(text)
            line_count += 1
            if line_count <= MAX_LOGGED_LINE_COUNT:
                logger.warning("etcd output", line=text)
        await self._process.wait()


def _get_go_environment(node_count: int) -> dict[str, str]:
    return {
        "GOMAXPROCS": "2",
        "GOTRACEBACK": "none",
        # Go 1.12 to 1.15 otherwise leave freed pages resident until the kernel needs them.
        "GODEBUG": "madvdontneed=1",
        # Garbage grows to this percentage of the live heap, which is mostly queues for each peer.
        "GOGC": str(max(20, min(100, 450 // node_count))),
    }


def get_platform_environment() -> dict[str, str]:
    # etcd 3.4 refuses to start on arm64 without this variable.
    environment = {"ETCD_UNSUPPORTED_ARCH": "arm64"} if os.uname().machine == "aarch64" else {}
    # The launcher's interpreter may need it.
    if library_path := os.environ.get("LD_LIBRARY_PATH"):
        environment["LD_LIBRARY_PATH"] = library_path
    return environment

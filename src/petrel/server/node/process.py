"""A node's process: its start, its public port and its shutdown."""

import asyncio
import faulthandler
import gc
import os
import resource
import signal
import sys
from contextlib import closing
from dataclasses import asdict
from pathlib import Path
from typing import Any

import structlog
import uvloop
from aiohttp import web
from threadpoolctl import threadpool_limits

from petrel.protocol.errors import PetrelError
from petrel.server.allocator import configure_allocator
from petrel.server.branch_data import has_marked_branch, move_branch_data
from petrel.server.byte_workers.worker import NodeServices
from petrel.server.config import ConfigError, NodeDirectory
from petrel.server.http.frontend.server import Frontend
from petrel.server.http.request_server import RequestServer
from petrel.server.listener.acceptor import Acceptor, create_public_socket
from petrel.server.logs import configure_logging
from petrel.server.node.application import create_application
from petrel.server.node.background_loops import list_loops
from petrel.server.node.peer_handlers import register_peer_methods
from petrel.server.processes.launcher import ForkingLauncher
from petrel.server.services import Services
from petrel.server.upload.writer import AttemptWriter

SHUTDOWN_TIMEOUT_SECONDS = 15
logger = structlog.get_logger()


def run_node(node_directory: Path, data_directory: Path) -> None:
    """Serve until SIGTERM, SIGINT or SIGHUP. Raises PetrelError if the node cannot run."""
    configure_allocator()
    directory = NodeDirectory(node_directory)
    configure_logging(directory.config.node_index)
    _, max_descriptor_count = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_descriptor_count, max_descriptor_count))
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))  # A dump would have decrypted votes and keys.
    threadpool_limits(1)
    faulthandler.enable()
    try:
        move_branch_data(data_directory)
        with closing(ForkingLauncher()) as launcher:
            must_restart = uvloop.run(_serve(directory, data_directory, launcher))
        if must_restart:
            # A new program has the installed release, and none of a branch's records in memory.
            os.execv(sys.executable, sys.orig_argv)
    except OSError as error:
        raise ConfigError(f"the node of {node_directory} cannot run: {error}") from error


async def _serve(directory: NodeDirectory, data_directory: Path, launcher: ForkingLauncher) -> bool:
    """Return whether the node must restart, for an operator or because it has found a branch."""
    config = directory.config
    address = config.nodes[config.node_index]
    _check_tls_identity(directory)
    services = Services(directory, data_directory, launcher)
    register_peer_methods(services)
    is_stopping = asyncio.Event()
    gc.freeze()  # Later collections then skip the objects of the imported modules.

    def request_stop(received_signal: signal.Signals) -> None:
        logger.info("node stopping", signal=received_signal.name)
        is_stopping.set()

    stop_signals = [signal.SIGTERM, signal.SIGINT]
    if signal.getsignal(signal.SIGHUP) != signal.SIG_IGN:  # `nohup` ignores it.
        stop_signals.append(signal.SIGHUP)
    for stop_signal in stop_signals:
        asyncio.get_running_loop().add_signal_handler(stop_signal, request_stop, stop_signal)
    tasks: list[asyncio.Task[Any]] = []
    try:
        loops = [
            _open_public_port(services).run(),
            run_byte_workers(services),
            is_stopping.wait(),
            services.restarter.is_requested.wait(),
            *list_loops(services),
        ]
        loops.append(launcher.watch_launcher())
        logger.info(
            "node started",
            endpoint=address.endpoint,
            reference_directory=str(services.core.reference_path),
            **asdict(services.core.budget),
        )
        tasks = [asyncio.create_task(loop) for loop in loops]
        finished, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        for task in finished:
            if error := task.exception():
                traceback = None if isinstance(error, PetrelError) else error
                logger.error("background loop failed", reason=str(error), exc_info=traceback)
                raise error
    finally:
        # A node that no longer serves must exit, so that its service manager restarts it. The
        # watchdog is a C thread, so it also covers a blocked event loop and a hung disk thread.
        faulthandler.dump_traceback_later(SHUTDOWN_TIMEOUT_SECONDS, exit=True)
        for task_services in services.tasks.values():
            task_services.uploads.gateway.is_stopping = True
        await services.core.byte_workers.close_connections()
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
        await services.core.etcd.close()
    is_requested = services.restarter.is_requested.is_set()
    return not is_stopping.is_set() and (is_requested or has_marked_branch(data_directory))


def _check_tls_identity(directory: NodeDirectory) -> None:
    """Raises OSError if the certificate cannot be read, and ConfigError."""
    try:
        directory.tls_identity.create_context()
    except ValueError as error:
        raise ConfigError(f"tls_group in node.toml is invalid: {error}") from error


def _open_public_port(services: Services) -> Acceptor:
    """Raises OSError if the port cannot be bound."""
    config, workers = services.core.directory.config, services.core.byte_workers
    port = config.nodes[config.node_index].public_port
    listening_socket = create_public_socket(config.bind_host, port)
    return Acceptor(listening_socket, workers.pass_public_sockets, workers.count_passed_sockets)


async def run_byte_workers(services: Services) -> None:
    runner = web.AppRunner(create_application(services))
    await runner.setup()

    def create_services(frontend: Frontend, writer: AttemptWriter) -> NodeServices:
        requests = RequestServer(runner, frontend, writer, services.record_queue_delay)
        return NodeServices(
            requests,
            services.core.gateways,
            services.uploads.resume_router,
            services.core.fragments,
            services.download_balancer,
        )

    await services.core.byte_workers.run(create_services)

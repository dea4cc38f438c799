"""Time one round of Flower's FedTrimmedAvg on loopback, for comparison with round.py.

Each site uploads float16 predictions and downloads their trimmed mean, through Flower's gRPC server
without TLS or storage. Needs only `flwr==1.42.0`, `psutil` and `click`; install them in a separate
virtual environment. The round is aborted if all its processes together exceed the memory cap.
"""

import json
import multiprocessing
import os
import socket
import threading
import time
from contextlib import suppress

import click
import numpy as np
import psutil

os.environ["FLWR_TELEMETRY_ENABLED"] = "0"
os.environ["FLWR_DISABLE_UPDATE_CHECK"] = "1"

TRIM_FRACTION = 0.15
SITE_STRIDE = 997
"""Site i uploads the shared pool of values from offset i * SITE_STRIDE."""
CHECKED_CELL_COUNT = 1000


def generate_pool(site_count: int, cell_count: int) -> np.ndarray:
    size = cell_count + site_count * SITE_STRIDE
    logits = 1.8 * np.random.default_rng(0).standard_normal(size, np.float32) - 2
    return (1 / (1 + np.exp(-logits))).astype(np.float16)


def run_server(cores, address, site_count, results) -> None:
    os.sched_setaffinity(0, cores)
    from flwr.common import ndarrays_to_parameters
    from flwr.server import ServerConfig, start_server
    from flwr.server.strategy import FedTrimmedAvg

    clocks = []

    def read_clocks():
        clocks.append((time.perf_counter(), time.process_time()))

    class Strategy(FedTrimmedAvg):
        def configure_fit(self, server_round, parameters, client_manager):
            instructions = super().configure_fit(server_round, parameters, client_manager)
            read_clocks()  # All sites are connected.
            return instructions

        def aggregate_fit(self, server_round, uploads, failures):
            read_clocks()
            teacher = super().aggregate_fit(server_round, uploads, failures)
            read_clocks()
            return teacher

        def aggregate_evaluate(self, server_round, replies, failures):
            read_clocks()
            errors = [reply.loss for _, reply in replies]
            if len(errors) != site_count or max(errors) > 1e-3:
                raise RuntimeError(f"{len(errors)} of {site_count} sites replied; errors {errors}")
            return max(errors), {}

    strategy = Strategy(
        beta=TRIM_FRACTION,
        accept_failures=False,
        initial_parameters=ndarrays_to_parameters([np.zeros(1, np.float16)]),
        min_available_clients=site_count,
        min_fit_clients=site_count,
        min_evaluate_clients=site_count,
    )
    start_server(server_address=address, config=ServerConfig(num_rounds=1), strategy=strategy)
    wall_seconds, cpu_seconds = np.diff(clocks, axis=0).T
    phases = ["upload_seconds", "aggregate_seconds", "download_seconds"]
    results.put(
        dict(zip(phases, wall_seconds, strict=True))
        | {"round_seconds": wall_seconds.sum(), "server_cpu_seconds": cpu_seconds.sum()}
    )


def run_sites(cores, address, site_indices, site_count, cell_count) -> None:
    os.sched_setaffinity(0, cores)
    from flwr.client import NumPyClient
    from flwr.compat.client.app import start_client

    pool = generate_pool(site_count, cell_count)
    cells = np.linspace(0, cell_count - 1, CHECKED_CELL_COUNT, dtype=int)
    ordered = np.sort(pool[cells[:, None] + SITE_STRIDE * np.arange(site_count)].astype(float))
    trim_count = int(TRIM_FRACTION * site_count)
    expected = ordered[:, trim_count : site_count - trim_count].mean(axis=1)

    class Site(NumPyClient):
        def __init__(self, index):
            self._predictions = pool[index * SITE_STRIDE :][:cell_count]

        def fit(self, parameters, config):
            return [self._predictions], 1, {}

        def evaluate(self, parameters, config):
            return float(np.abs(parameters[0][cells] - expected).max()), 1, {}

    for index in site_indices:
        options = {"server_address": address, "client": Site(index).to_client(), "insecure": True}
        threading.Thread(target=start_client, kwargs=options).start()
    for thread in threading.enumerate():
        if thread is not threading.current_thread() and not thread.daemon:
            thread.join()


def parse_cores(context, parameter, text: str) -> list[int]:
    first, _, last = text.partition("-")
    return list(range(int(first), int(last or first) + 1))


def read_rss_gb(process) -> float:
    with suppress(psutil.NoSuchProcess):
        return psutil.Process(process.pid).memory_info().rss / 1e9
    return 0


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option("--sites", "site_count", default=100)
@click.option("--cells", "cell_count", default=20_000_000)
@click.option("--node-cores", default="0-1", callback=parse_cores, help="For the server.")
@click.option("--load-cores", default="2-5", callback=parse_cores, help="For the sites.")
@click.option("--memory-cap-gb", default=40.0)
def main(site_count, cell_count, node_cores, load_cores, memory_cap_gb) -> None:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
    address = f"127.0.0.1:{port}"
    context = multiprocessing.get_context("spawn")
    results = context.SimpleQueue()
    server = context.Process(target=run_server, args=(node_cores, address, site_count, results))
    processes = [server]
    server.start()
    peak_server_gb = peak_total_gb = 0
    try:
        while server.is_alive() and not any(
            connection.laddr.port == port
            for connection in psutil.Process(server.pid).net_connections()
        ):
            time.sleep(0.1)
        for start in range(len(load_cores)):
            site_indices = range(start, site_count, len(load_cores))
            arguments = (load_cores, address, site_indices, site_count, cell_count)
            processes.append(context.Process(target=run_sites, args=arguments))
            processes[-1].start()
        while server.is_alive():
            sizes_gb = [read_rss_gb(process) for process in processes]
            peak_server_gb = max(peak_server_gb, sizes_gb[0])
            peak_total_gb = max(peak_total_gb, sum(sizes_gb))
            if peak_total_gb > memory_cap_gb:
                raise click.ClickException(
                    f"{site_count} sites exceed --memory-cap-gb {memory_cap_gb}; the server had "
                    f"{peak_server_gb:.1f} GB"
                )
            time.sleep(0.1)
    finally:
        for process in processes:
            process.kill()
    if server.exitcode:
        raise click.ClickException(f"the Flower server exited with status {server.exitcode}")
    figures = results.get() | {"server_peak_gb": peak_server_gb, "total_peak_gb": peak_total_gb}
    rounded = {name: round(value, 1) for name, value in figures.items()}
    click.echo(json.dumps({"site_count": site_count, **rounded}))


if __name__ == "__main__":
    main()

"""Record three tasks on five nodes in three regions, through a scripted sequence of faults.

    PYTHONPATH=. python journal/experiments/promise_check/record.py OUTPUT_DIRECTORY STEP...
    python journal/experiments/promise_check/check.py OUTPUT_DIRECTORY

Each STEP is a method of `Scenario`, with its arguments after colons, as in `lose_region:a`. The
requirements are those of the fault suite. See journal/independent-check-0.5-promises.md.
"""

import itertools
import json
import logging
import os
import pickle
import random
import shutil
import socket
import subprocess
import sys
import threading
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path
from urllib.parse import urlsplit

from clients import Recorder
from population import AGENT_INDEX, SHAPE, SITE_INDICES

from petrel.client.operator import OperatorClient
from petrel.protocol.credentials import read_credentials
from petrel.protocol.errors import ApiError
from petrel.server.config import read_secrets
from tests.faults.local_run import wait_for_nodes
from tests.faults.testbed import delays, isolation, network
from tests.faults.testbed.node import Node, compile_clock_library, kill_nodes

REGIONS = "aabbc"
SITE_HOST = len(REGIONS)
TIMEOUT_SECONDS = 240
ROUND_OPTIONS = ["--set=round.period_seconds=0", "--set=round.window_seconds=6"]
SHAPE_OPTIONS = ["--images", SHAPE[0], "--findings", SHAPE[1]]
OPTIONS = [*ROUND_OPTIONS, *SHAPE_OPTIONS, "--set=aggregation.shard_cell_count=4096"]


def return_packets(descriptor, *arguments, forward=delays._return_packets):
    """The forked process must not keep the sites' sockets and locks open."""
    os.closerange(3, descriptor)
    os.closerange(descriptor + 1, 2**16)
    forward(descriptor, *arguments)


delays._return_packets = return_packets


class Scenario:
    def __init__(self, directory):
        self.directory, self.cluster = directory, directory / "cluster"
        self.admin_path, self.random = self.cluster / "admin.toml", random.Random(directory.name)
        isolation.mount_runtime_directory()
        network.create_network(SITE_HOST + 1)
        hosts = ",".join(map(network.get_host, range(SITE_HOST)))
        placement = ["--hosts", hosts, "--regions", ",".join(REGIONS), "--base-port", 8400]
        self.run_petrel("cluster", "init", self.cluster, *placement, *OPTIONS)
        library_path, self.nodes = compile_clock_library(), []
        for index in range(SITE_HOST):
            path = self.cluster / f"node-{index}" / "node.toml"
            path.write_text("core_count = 1\ncache_mib = 64\n" + path.read_text())
            self.nodes.append(Node(path.parent, directory / f"node-{index}.log", library_path))
        self.start_nodes(self.nodes)
        self.recorder = Recorder(read_credentials(self.admin_path))
        self.run_petrel("task", "add", "second", *OPTIONS)
        self.run_petrel("task", "add", "small", "--sites", 12, *OPTIONS)
        self.settings, enrolled = {}, set()
        for task, indices in SITE_INDICES.items():
            names = [f"site-{index}" for index in indices]
            if existing := [name for name in names if name in enrolled]:
                self.run_petrel("task", "enrol", task, *existing)
            output = ["--task", task, "--output-directory", directory / "sites"]
            if added := [name for name in names if name not in enrolled]:
                self.run_petrel("site", "add", *added, *output)
            self.run_petrel("site", "add", f"reader-{task}", "--download-only", *output)
            enrolled.update(names)
            self.start_clients(task)
        agent = ["agent", "population:FinishedModel", "--predict-only", "--agent-directory"]
        agent += [
            directory / "agent",
            "--credentials",
            directory / f"sites/site-{AGENT_INDEX}.toml",
        ]
        self.agent = subprocess.Popen(
            [*network.build_namespace_prefix(SITE_HOST), sys.executable, "-m", "petrel", *agent],
            cwd=Path(__file__).parent,
            stderr=(directory / "agent.log").open("ab"),
        )

    def read_site(self, name):
        return read_credentials(self.directory / "sites" / f"{name}.toml")

    def connect_operator(self, task):
        return OperatorClient.from_credentials(self.admin_path, retry_seconds=60, task=task)

    def start_clients(self, task):
        def start_thread(function, *arguments):
            def run_on_site_host():
                delays.enter_host(SITE_HOST)
                function(task, *arguments)

            threading.Thread(target=run_on_site_host, daemon=True).start()

        with self.connect_operator(task) as operator:
            proxy_set_id = operator.get_proxy_set().id
            self.settings[task] = operator.get_settings().values
        for node in self.nodes:
            start_thread(
                self.recorder.run_reader, self.read_site(f"reader-{task}").token, node.index
            )
        for index in SITE_INDICES[task]:
            arguments = index, self.read_site(f"site-{index}"), proxy_set_id
            if index % 10 == 2:
                start_thread(self.recorder.run_http_site, *arguments)
            elif (task, index) != ("default", AGENT_INDEX):
                start_thread(self.recorder.run_sdk_site, *arguments, self.directory / "state")

    def run_petrel(self, *arguments):
        environment = os.environ | {"PETREL_CREDENTIALS": str(self.admin_path)}
        command = [sys.executable, "-m", "petrel", *map(str, arguments)]
        result = subprocess.run(command, env=environment, capture_output=True, text=True)
        with (self.directory / "commands.log").open("a") as log:
            print("$", *arguments, "\n", result.stdout, result.stderr, file=log)
        assert result.returncode == 0, (arguments, result.stderr)

    def start_nodes(self, nodes):
        for node in nodes:
            node.start()
        self.wait_until_repaired()

    def wait_until_repaired(self):
        wait_for_nodes(self.admin_path, self.nodes)
        self.run_petrel("status", "--wait", TIMEOUT_SECONDS)

    def wait_until(self, condition, description):
        started_at = time.monotonic()
        while not condition():
            assert time.monotonic() < started_at + TIMEOUT_SECONDS, f"timeout: {description}"
            time.sleep(0.2)
        print(f"  {description} after {time.monotonic() - started_at:.0f} s", flush=True)

    def wait_for_rounds(self, count=2):
        """Wait until every task has published `count` versions that no site has had so far."""

        def count_versions(task):
            events = [
                e for e in self.recorder.events if e["kind"] == "teacher" and e["task"] == task
            ]
            return len({event["manifest"]["signature"] for event in events})

        targets = {task: count_versions(task) + int(count) for task in SITE_INDICES}
        description = f"{count} versions of each task"
        self.wait_until(
            lambda: all(count_versions(t) >= n for t, n in targets.items()), description
        )
        time.sleep(self.random.random() * 4)

    def select_nodes(self, selector):
        return [n for n in self.nodes if REGIONS[n.index] in selector or str(n.index) in selector]

    @contextmanager
    def isolate_nodes(self, nodes, host_count):
        indices = [node.index for node in nodes]
        pairs = delays.list_host_pairs(indices, range(host_count))
        with network.drop_packets([(*pair, None) for pair in pairs]):
            yield

    def cut_power(self, nodes):
        kill_nodes(nodes)
        for node in nodes:
            node.disk.drop_unsynced_writes()

    def lose_region(self, selector, disk_state="kept"):
        nodes = self.select_nodes(selector)
        with self.isolate_nodes(nodes, SITE_HOST + 1):
            self.cut_power(nodes)
            self.wait_for_rounds()
        for node in nodes if disk_state == "erased" else []:
            node.disk.erase()
        self.start_nodes(nodes)

    def partition_region(self, selector):
        """Sites still reach both sides."""
        with self.isolate_nodes(self.select_nodes(selector), SITE_HOST):
            self.wait_for_rounds()
        self.wait_until_repaired()

    def pause_node(self, selector):
        with self.select_nodes(selector)[0].pause():
            self.wait_for_rounds()
        self.wait_until_repaired()

    def restart_all(self):
        self.cut_power(self.nodes)
        self.start_nodes(self.nodes)

    def recover_unattended(self, selector):
        """Cut all power once the nodes of `selector` have been dead for over two minutes."""
        dead_nodes = self.select_nodes(selector)
        survivors = [node for node in self.nodes if node not in dead_nodes]
        with self.isolate_nodes(dead_nodes, SITE_HOST + 1):
            self.cut_power(dead_nodes)
            time.sleep(125)
            self.cut_power(survivors)
            for node in survivors:
                node.start()
            self.wait_for_rounds()
        self.start_nodes(dead_nodes)

    def delay_node(self, selector):
        node = self.select_nodes(selector)[0]
        count = node.log_path.read_text().count('"slow link"')
        pairs = delays.list_host_pairs([node.index], range(SITE_HOST))
        with delays.delay_packets(dict.fromkeys(pairs, 600)):
            self.wait_until(lambda: node.log_path.read_text().count('"slow link"') > count, "slow")
            self.wait_for_rounds()
        self.wait_until_repaired()

    def renew_certificates(self):
        def read_certificate(endpoint):
            url = urlsplit(endpoint)
            with (
                socket.create_connection((url.hostname, url.port), 20) as connection,
                self.recorder.context.wrap_socket(connection, server_hostname=url.hostname) as tls,
            ):
                return tls.getpeercert(binary_form=True)

        old = set(map(read_certificate, self.recorder.endpoints))
        self.run_petrel("cluster", "renew-certificates", self.cluster)
        endpoints = self.recorder.endpoints
        self.wait_until(lambda: old.isdisjoint(map(read_certificate, endpoints)), "certificates")

    def rotate_keys(self):
        self.run_petrel("cluster", "rotate-keys", self.cluster)
        self.wait_for_rounds()

    def restore_backup(self, *lost_steps):
        """The backup lacks at least one version of each task, and the effects of `lost_steps`."""
        backup = self.directory / f"backup-{len(self.recorder.events)}"
        self.recorder.add_event("backup")
        self.run_petrel("backup", "create", backup)
        for step in (*lost_steps, "wait_for_rounds"):
            getattr(self, step)()
        self.read_receipts()
        self.save_record()
        kill_nodes(self.nodes)
        self.run_petrel("backup", "restore", backup, self.cluster, "--yes")
        for node in self.nodes:
            node.disk.erase()
            shutil.move(self.cluster / f"node-{node.index}" / "data", node.disk.data_directory)
        for node in self.nodes:
            subprocess.run(["sync", "--file-system", node.disk.data_directory], check=True)
        self.recorder.add_event("restored")
        self.start_nodes(self.nodes)
        for task in SITE_INDICES:
            with self.connect_operator(task) as operator, suppress(ApiError):
                [latest] = operator.list_teachers(1)
                for number in range(latest.round, latest.round + 6):
                    last_round = operator.get_round(number).round
            fields = {"version": latest.version, "last_round": last_round}
            self.recorder.add_event("abandoned", task=task, **fields)
            self.run_petrel("round", "resume", "--confirm-repeated", "--task", task)
        self.wait_for_rounds()

    def read_receipts(self):
        """Pause the rounds, and record the cluster's receipts of every site and published round."""
        for task in SITE_INDICES:
            with self.connect_operator(task) as operator:
                operator.pause_rounds("check")
        with ThreadPoolExecutor(24) as pool:
            for task, indices in SITE_INDICES.items():
                with self.connect_operator(task) as operator:
                    manifests = operator.list_teachers(1000)
                list(pool.map(partial(self.read_site_receipts, task, manifests), indices))

    def read_site_receipts(self, task, manifests, index):
        send_request = self.recorder.create_requester(task, self.read_site(f"site-{index}").token)
        for manifest in manifests:
            for attempt in itertools.count(index + manifest.round):
                status, body = send_request(attempt % SITE_HOST, f"rounds/{manifest.round}/receipt")
                if status in (200, 404):
                    break
            receipt = json.loads(body) if status == 200 else None
            fields = {"signature": manifest.signature, "site": index, "receipt": receipt}
            self.recorder.add_event("stored", task=task, **fields)

    def save_record(self):
        pairs = read_secrets(self.cluster / "node-0").pairs
        keys = [(pair.public_key, pair.cluster_secret) for pair in pairs]
        record = list(self.recorder.events), dict(self.recorder.labels), keys, self.settings
        (self.directory / "record.pickle").write_bytes(pickle.dumps(record))


def run_steps(directory, steps):
    directory.mkdir(parents=True)
    os.environ["PETREL_STATE_DIRECTORY"] = str(directory / "state")
    logging.basicConfig(filename=directory / "sdk.log", format="%(asctime)s %(message)s")
    scenario = Scenario(directory)
    try:
        for step in ["wait_for_rounds", *steps, "wait_for_rounds"]:
            print(time.strftime("%T"), step, flush=True)
            scenario.recorder.add_event("step", name=step)
            name, *arguments = step.split(":")
            getattr(scenario, name)(*arguments)
            assert scenario.agent.poll() is None, "the agent has exited"
            scenario.save_record()
    except Exception:
        traceback.print_exc()
        with suppress(AssertionError):
            scenario.run_petrel("status")
    scenario.read_receipts()
    scenario.save_record()
    print(time.strftime("%T"), "done", flush=True)
    os._exit(0)


if __name__ == "__main__":
    if not isolation.is_isolated():
        command = isolation.build_isolated_command([sys.executable, *sys.argv])
        os.execvp(command[0], command)
    run_steps(Path(sys.argv[1]).resolve(), sys.argv[2:])

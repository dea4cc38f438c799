"""Elections among 27 bare etcd members in three regions, for one pair of timeouts. Requires root.

    python -m benchmarks.elections HEARTBEAT_MS ELECTION_MS [ROUND_TRIP_MS [BUSY_PROCESS_COUNT]]

The first allowed core delays the packets. The members share the others with the busy processes.
"""

import asyncio
import json
import os
import signal
import subprocess
import sys
import time
from contextlib import suppress

import aiohttp

from petrel.etcd.supervisor.etcd_binary import find_etcd_binary
from tests.faults.testbed import isolation
from tests.faults.testbed.delays import delay_packets
from tests.faults.testbed.network import build_namespace_prefix, create_network, get_host

MEMBERS = range(27)
REGION_COUNT = 3
STEADY_SECONDS = 30
FAILOVER_PHASE_SECONDS = 55
WRITE_INTERVAL_SECONDS = 0.05
WRITE = {"key": "a2V5", "value": "A" * 4096}


def start_member(index, heartbeat_ms, election_ms):
    peer_urls = [f"http://{get_host(member)}:2380" for member in MEMBERS]
    options = {
        "name": index,
        "data-dir": isolation.RUNTIME_DIRECTORY / f"member-{index}",
        "listen-client-urls": f"http://{get_host(index)}:2379",
        "advertise-client-urls": f"http://{get_host(index)}:2379",
        "listen-peer-urls": peer_urls[index],
        "initial-advertise-peer-urls": peer_urls[index],
        "initial-cluster": ",".join(f"{i}={url}" for i, url in enumerate(peer_urls)),
        "pre-vote": "true",
        "heartbeat-interval": heartbeat_ms,
        "election-timeout": election_ms,
    }
    command = [*build_namespace_prefix(index), find_etcd_binary(None)]
    command += [f"--{name}={value}" for name, value in options.items()]
    environment = {"GOMAXPROCS": "2", "PATH": os.environ["PATH"]}
    return subprocess.Popen(command, stderr=subprocess.DEVNULL, env=environment)


async def call_member(session, index, method, request):
    """Return None after any failure."""
    url = f"http://{get_host(index)}:2379/v3/{method}"
    with suppress(aiohttp.ClientError, TimeoutError):
        async with session.post(url, json=request) as reply:
            return await reply.json() if reply.ok else None
    return None


async def wait_for_commit(session, index):
    """Return the term. A follower never repeats a write that it has sent to a lost leader."""
    tasks = []
    while not (replies := [task.result() for task in tasks if task.done() and task.result()]):
        tasks.append(asyncio.create_task(call_member(session, index, "kv/put", WRITE)))
        await asyncio.sleep(WRITE_INTERVAL_SECONDS)
    return int(replies[0]["header"]["raft_term"])


async def find_leader(session):
    while True:
        calls = (call_member(session, index, "maintenance/status", {}) for index in MEMBERS)
        statuses = await asyncio.gather(*calls)
        if all(statuses) and len({status.get("leader") for status in statuses}) == 1:
            for index, status in enumerate(statuses):
                if status.get("leader") == status["header"]["member_id"]:
                    return index
        await asyncio.sleep(0.2)


async def measure_elections(processes, busy_process_count):
    connector, timeout = aiohttp.TCPConnector(limit=0), aiohttp.ClientTimeout(10)
    async with aiohttp.ClientSession(connector=connector, timeout=timeout) as session:
        await find_leader(session)
        for _ in range(busy_process_count):
            subprocess.Popen(["sh", "-c", "while :; do :; done"])
        first_term = last_term = await wait_for_commit(session, 0)
        deadline = time.monotonic() + STEADY_SECONDS
        while time.monotonic() < deadline:
            last_term = await wait_for_commit(session, 0)
        failover_seconds, deadline = [], time.monotonic() + FAILOVER_PHASE_SECONDS
        while time.monotonic() < deadline:
            region_index = await find_leader(session) % REGION_COUNT
            for process in processes[region_index::REGION_COUNT]:
                process.send_signal(signal.SIGSTOP)
            stopped_at = time.monotonic()
            await wait_for_commit(session, (region_index + 1) % REGION_COUNT)
            failover_seconds.append(round(time.monotonic() - stopped_at, 1))
            for process in processes[region_index::REGION_COUNT]:
                process.send_signal(signal.SIGCONT)
            await asyncio.sleep(1)
    return {"needless_terms": last_term - first_term, "failover_seconds": failover_seconds}


def main(heartbeat_ms, election_ms, round_trip_ms=70, busy_process_count=0):
    isolation.mount_runtime_directory()
    create_network(len(MEMBERS))
    router_core, *member_cores = sorted(os.sched_getaffinity(0))
    pairs = [(a, b) for a in MEMBERS for b in MEMBERS if (a - b) % REGION_COUNT]
    os.sched_setaffinity(0, [router_core])
    with delay_packets(dict.fromkeys(pairs, round_trip_ms)):
        os.sched_setaffinity(0, member_cores)
        processes = [start_member(index, heartbeat_ms, election_ms) for index in MEMBERS]
        result = asyncio.run(measure_elections(processes, busy_process_count))
    print(*sys.argv[1:], json.dumps(result))


if __name__ == "__main__":
    if isolation.is_isolated():
        main(*map(int, sys.argv[1:]))
    else:
        find_etcd_binary(None)
        command = [sys.executable, "-m", "benchmarks.elections", *sys.argv[1:]]
        sys.exit(subprocess.run(isolation.build_isolated_command(command)).returncode)

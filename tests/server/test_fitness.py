"""Which nodes are fit for work, and what an unfit one gives up."""

import asyncio
import ssl
from unittest.mock import AsyncMock, Mock

import numpy as np
import pytest
import urllib3
from msgspec.structs import replace

from petrel import Client
from petrel.placement.membership import Membership
from petrel.protocol.messages import SLOW_NODE_HEADER
from petrel.provisioning.node_addresses import plan_addresses
from petrel.rpc.methods import LinkQuality
from petrel.server import fitness
from petrel.server.cpu_meter import CpuMeter
from petrel.server.upload.holders import select_holders
from petrel.simulation.local_cluster import LocalCluster
from tests.admin.operator_support import scrape_metrics, wait_until
from tests.metadata.member_cluster import create_peer_certificates
from tests.server.test_peers import create_peers, create_status

SLOW_CPU, FAULT, OUTAGE = (
    {"has_slow_cpu": True},
    {"has_storage_fault": True},
    {"is_operational": False},
)

# Node 0 has a tenth of a core, on a machine of its own.
SLOW_NODE_CODE = """
import sys
from petrel.server.cpu_meter import CpuMeter, CpuUsage
def record_sample(meter, now):
    is_slow = any(argument.endswith("node-0") for argument in sys.argv)
    meter.usage, meter._pool_id = CpuUsage(0.1 if is_slow else meter.core_count), int(is_slow)
CpuMeter.record_sample = record_sample
"""


def create_view(tmp_path, conditions):
    addresses = plan_addresses(["localhost"] * len(conditions), 7000)
    view = create_peers(len(conditions) - 1, addresses, create_peer_certificates(tmp_path))
    view.statuses = {i: create_status(i, **fields) for i, fields in enumerate(conditions)}
    return view


@pytest.mark.parametrize(
    "condition", [SLOW_CPU, FAULT, OUTAGE, {"has_slow_disk": True}, {"has_slow_link": True}]
)
def test_unfit_node_gets_no_work_and_does_not_coordinate(tmp_path, condition):
    view = create_view(tmp_path, [condition, {}, {}])
    assert (view.list_fit_nodes(), view.get_coordinator()) == ([1, 2], 1)
    assert list(map(view.is_suspended, range(3))) == [True, False, False]


def test_unfit_nodes_work_if_the_fit_ones_are_no_majority(tmp_path):
    view = create_view(tmp_path, [SLOW_CPU, OUTAGE, {}])
    assert (view.list_fit_nodes(), view.list_unfit_nodes()) == ([0, 2], set())


def test_loss_of_the_quorum_suspends_no_node(tmp_path):
    assert not any(map(create_view(tmp_path, [OUTAGE] * 3).is_suspended, range(3)))


@pytest.mark.parametrize(
    ("node_count", "writable_count", "conditions", "redundancy", "omitted_count"),
    [
        (27, 27, [SLOW_CPU], "coded", 1),
        (27, 27, [SLOW_CPU] * 2, "coded", 2),
        (27, 26, [SLOW_CPU] * 2, "coded", 2),
        (27, 27, [SLOW_CPU] * 4, "coded", 4),
        (27, 26, [SLOW_CPU] * 4, "coded", 3),
        (27, 18, [SLOW_CPU], "coded", 0),
        (5, 5, [SLOW_CPU], "coded", 0),
        (5, 5, [SLOW_CPU], "replicated", 1),
        (5, 5, [FAULT, SLOW_CPU], "coded", 2),
        (3, 3, [SLOW_CPU], "coded", 1),
        (3, 3, [SLOW_CPU, {"has_slow_disk": True}], "coded", 0),
        (3, 2, [SLOW_CPU], "coded", 0),
        (3, 3, [FAULT, SLOW_CPU], "coded", 1),
    ],
)
def test_slow_node_holds_no_upload_unless_that_costs_bytes_or_durability(
    node_count, writable_count, conditions, redundancy, omitted_count
):
    conditions = conditions + [{}] * (writable_count - len(conditions))
    writable = [create_status(i, **fields) for i, fields in enumerate(conditions)]
    membership = Membership(1, tuple(range(node_count)))
    holders = select_holders(writable, lambda _: False, membership, redundancy)
    assert holders == tuple(range(omitted_count, writable_count))


def test_slow_disk_counts_once_it_has_lasted_and_then_holds(tmp_path, monkeypatch):
    monkeypatch.setattr(fitness, "time", clock := Mock())
    view, supervisor, verdicts = create_view(tmp_path, [{}] * 3), Mock(), []
    monitor = fitness.FitnessMonitor(view, supervisor, CpuMeter(1, list))
    for now, is_slow in [(0, 1), (4, 1), (5, 0), (6, 1), (11, 1), (12, 0), (40, 0), (41, 0)]:
        clock.monotonic.return_value, supervisor.has_slow_disk = now, is_slow
        monitor.update_state(has_caught_up=True, is_round_active=False)
        verdicts.append(monitor.has_slow_disk)
    assert verdicts == [False] * 4 + [True] * 3 + [False]


def test_leadership_moves_from_a_slow_cpu_to_a_fit_node(tmp_path):
    conditions = [{"has_slow_disk": True}, {"link": LinkQuality(0.01)}, SLOW_CPU]
    view, supervisor = create_view(tmp_path, conditions), AsyncMock()
    monitor = fitness.FitnessMonitor(view, supervisor, CpuMeter(1, list))
    asyncio.run(monitor.transfer_leadership())
    monitor._slow_cpu.is_slow = True
    asyncio.run(monitor.transfer_leadership())
    supervisor.transfer_leadership.assert_awaited_once_with(1)


@pytest.mark.parametrize(
    ("conditions", "expected_leaders"),
    [
        ([SLOW_CPU, SLOW_CPU, {"usable_bytes": 0}], [0]),
        ([SLOW_CPU, {"has_slow_link": True}, {"has_slow_disk": True}], [0]),
        ([{"has_slow_link": True}, {"has_slow_disk": True}, SLOW_CPU], [0, 2]),
        ([{"has_slow_link": True}, {"has_slow_link": True}, OUTAGE], [0]),
    ],
)
def test_leadership_does_not_alternate_between_unfit_nodes(tmp_path, conditions, expected_leaders):
    view, supervisor, leaders = create_view(tmp_path, conditions), AsyncMock(), [0]
    supervisor.transfer_leadership.side_effect = leaders.append
    for _ in range(4):
        view.node_index = leaders[-1]
        monitor = fitness.FitnessMonitor(view, supervisor, CpuMeter(1, list))
        monitor._slow_cpu.is_slow = view.statuses[view.node_index].has_slow_cpu
        monitor.slow_link._detector.is_slow = view.statuses[view.node_index].has_slow_link
        asyncio.run(monitor.transfer_leadership())
    assert leaders == expected_leaders


@pytest.mark.slow
def test_node_with_a_slow_cpu_is_reported_and_still_serves(tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(SLOW_NODE_CODE)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=":")
    with LocalCluster(tmp_path / "cluster") as cluster:
        context = ssl.create_default_context(cadata=cluster.admin_credentials.ca_certificate)

        def is_announced():
            with urllib3.PoolManager(ssl_context=context, timeout=60) as pool:
                response = pool.request("GET", f"{cluster.addresses[0].endpoint}/readyz")
            return response.status == 200 and SLOW_NODE_HEADER in response.headers

        def is_reported():
            problems = [p for p in cluster.operator.get_status().problems if p.key == "slow_cpu"]
            return [(p.severity, p.details[0][:18]) for p in problems] == [
                ("warning", "Node 0: 0.1 of its")
            ]

        wait_until(is_announced, timeout=120)
        wait_until(is_reported, timeout=120)
        wait_until(lambda: scrape_metrics(cluster, 1).get(("petrel_node_slow", "0")), timeout=120)
        [credentials] = cluster.add_sites(["site"])
        credentials = replace(credentials, endpoints=[cluster.addresses[0].endpoint])
        with Client(credentials, state_directory=tmp_path / "state") as client:
            assert client.upload_predictions(np.full((1000, 4), 0.5, np.float16)).round == 1

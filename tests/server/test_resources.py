"""The budget of a node, from control group files in a temporary root directory."""

import os

import pytest

from petrel.provisioning.node_addresses import plan_addresses
from petrel.server.config import NodeConfig, ProxySetConfig
from petrel.server.resources import ResourceBudget, detect_budget

GIB = 2**30
VERSION_1 = {
    "proc/self/cgroup": "4:memory:/pod/node\n2:cpu,cpuacct:/pod/node\n1:pids:/\n0::/\n",
    "sys/fs/cgroup/memory/pod/node/memory.limit_in_bytes": "9223372036854771712\n",
    "sys/fs/cgroup/memory/pod/memory.limit_in_bytes": f"{2 * GIB}\n",
    "sys/fs/cgroup/cpu,cpuacct/pod/cpu.cfs_quota_us": "-1\n",
    "sys/fs/cgroup/cpu,cpuacct/pod/cpu.cfs_period_us": "100000\n",
    "sys/fs/cgroup/cpu,cpuacct/pod/node/cpu.cfs_quota_us": "50000\n",
    "sys/fs/cgroup/cpu,cpuacct/pod/node/cpu.cfs_period_us": "100000\n",
}
# Inside a container, the group's own directory is mounted at the root.
VERSION_2 = {
    "proc/self/cgroup": "0::/system.slice/container\n",
    "sys/fs/cgroup/memory.max": f"{2 * GIB}\n",
    "sys/fs/cgroup/memory.high": "max\n",
    "sys/fs/cgroup/cpu.max": "100000 100000\n",
}


def detect(root, files, hosts=("a", "b", "c"), **options):
    for name, content in files.items():
        (root / name).parent.mkdir(parents=True, exist_ok=True)
        (root / name).write_text(content)
    nodes = plan_addresses(list(hosts), 7000)
    config = NodeConfig(1, "cluster", 0, "", "", ProxySetConfig("id", 1, ["a"]), nodes, **options)
    return detect_budget(config, root)


@pytest.mark.parametrize("files", [VERSION_1, VERSION_2])
def test_limits_of_the_group_and_its_ancestors_apply(tmp_path, files):
    assert detect(tmp_path, files) == ResourceBudget(1, 2 * GIB, GIB // 2)


def test_without_limits_the_node_has_every_core(tmp_path):
    assert detect(tmp_path, {}).core_count == len(os.sched_getaffinity(0))


def test_nodes_on_one_host_share_its_memory(tmp_path):
    assert detect(tmp_path, VERSION_2, hosts="aab") == ResourceBudget(1, GIB, 0)


def test_configured_cache_replaces_the_default(tmp_path):
    assert detect(tmp_path, VERSION_2, cache_mib=3).cache_bytes == 3 * 2**20


def test_budgets_grow_with_the_cores_only_as_far_as_the_memory_allows():
    reference = ResourceBudget(2, 8 * GIB, 3 * GIB).tile_bytes
    assert ResourceBudget(8, 32 * GIB, 15 * GIB).tile_bytes == 4 * reference
    assert ResourceBudget(8, GIB // 2, 0).tile_bytes == reference // 2


def test_large_tiles_use_every_core_only_if_the_memory_allows_it():
    assert ResourceBudget(8, 32 * GIB, 15 * GIB).count_tiles(GIB // 2) == 8
    assert ResourceBudget(8, 7 * GIB, 3 * GIB).count_tiles(GIB // 2) == 3
    assert ResourceBudget(8, GIB, 0).count_tiles(GIB // 2) == 1

"""A recovery whose quorum needs the votes of nodes with empty disks."""

import pytest

from petrel.etcd.supervisor.messages import GET_HISTORY
from petrel.rpc.methods import Empty
from tests.metadata.member_cluster import MemberCluster


@pytest.mark.slow
@pytest.mark.parametrize(("node_count", "erased_nodes"), [(4, [0, 3]), (5, [0, 2, 3, 4])])
async def test_one_copy_suffices_and_its_long_timeouts_end(tmp_path, node_count, erased_nodes):
    async with MemberCluster(tmp_path, node_count) as cluster:
        await cluster.write_receipts(1)
        await cluster.check_receipts()
        await cluster.kill(*cluster.indices)
        cluster.erase_disk(*erased_nodes)
        cluster.start(*cluster.indices)
        await cluster.wait_for_status(1, f"data; nodes {erased_nodes} have no usable data")
        await cluster.supervisors[1].declare_lost(erased_nodes)
        await cluster.check_receipts()
        for index in cluster.indices:
            arguments = cluster.find_etcd_process(index).cmdline()
            assert [a for a in arguments if "election" in a] == ["--election-timeout=1000"]
        history = await cluster.supervisors[1].handlers[GET_HISTORY](Empty())
        assert list(history) == [1, 2], "one recovery copies the log, and the next one serves"

"""The catalogue of faults, and the scenario that injects a list of them under load."""

from tests.faults.clients.progress import StallError
from tests.faults.clients.workload import Workload
from tests.faults.injectors import combinations, disks, partitions, processes, workers
from tests.faults.injectors.context import Injection
from tests.faults.local_run import LocalRun

INJECTORS = {
    injector.__name__: injector
    for injector in [
        processes.kill_minority,
        processes.kill_etcd_members,
        processes.pause_minority,
        processes.duplicate_coordinator,
        processes.shift_clocks,
        partitions.partition_minority,
        partitions.partition_one_way,
        partitions.partition_random_links,
        partitions.drop_etcd_replies,
        disks.cut_minority_power,
        disks.cut_cluster_power,
        disks.erase_disks,
        disks.restore_old_disks,
        disks.fill_disks,
        disks.delay_syncs,
        disks.fail_syncs,
        disks.flip_data_bits,
        disks.truncate_data_files,
        disks.corrupt_etcd_files,
        combinations.erase_disks_in_power_cut,
        combinations.kill_during_partition,
        combinations.kill_during_replacement,
        workers.kill_workers,
        workers.pause_workers,
    ]
}


async def inject_faults(run: LocalRun, schedule):
    """Inject each (fault name, phase) of the iterable `schedule`, and require recovery after it."""
    Workload(run.sender).start()
    await run.require_recovery()
    for name, phase in schedule:
        try:
            await INJECTORS[name](Injection(run, name, phase))
            await run.require_recovery()
        except StallError:
            for node in run.nodes:
                print(f"node {node.index} exit status: {node.process and node.process.poll()}")
            raise

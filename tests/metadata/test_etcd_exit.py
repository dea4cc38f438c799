"""Which exits of etcd make a node discard its member."""

import pytest

from petrel.etcd.supervisor.etcd_process import EtcdProcess

DOWNGRADE = "invalid downgrade; server version is lower than determined cluster version"
NO_THREAD = "runtime/cgo: pthread_create failed: Resource temporarily unavailable"
NO_DESCRIPTOR = '{"error":"too many open files"}\n\tpanic: runtime error: invalid memory address'


@pytest.mark.parametrize(
    ("line", "cause", "is_damage"),
    [
        (f'{{"level":"fatal","msg":"{DOWNGRADE}","determined":"3.5"}}', DOWNGRADE, False),
        ('{"msg":"failed","error":"no space left on device"}', "no space left on device", False),
        ('{"msg":"failed","error":"read-only file system"}', "read-only file system", False),
        ("panic: a message of a later release", "a message of a later release", False),
        (NO_THREAD, "exit status 1", False),
        (NO_DESCRIPTOR, "runtime error: invalid memory address", False),
        ("panic: tocommit(9) is out of range", "tocommit(9) is out of range", True),
        ('{"msg":"discovery failed","error":"walpb: crc mismatch"}', "walpb: crc mismatch", True),
        ("unexpected fault address 0x7f00\nfatal error: fault", "fault", True),
    ],
)
async def test_member_is_discarded_only_if_its_data_is_at_fault(tmp_path, line, cause, is_damage):
    with (tmp_path / "lock").open("w") as lock:
        arguments = ["-c", 'echo "$0"; exit 1', line]
        process = await EtcdProcess.start("/bin/sh", arguments, lock.fileno(), node_count=3)
    await process.wait()
    assert process.get_exit_cause() == cause
    assert process.has_reported_damage() == is_damage

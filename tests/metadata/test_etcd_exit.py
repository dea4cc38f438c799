"""Which exits of etcd make a node discard its member."""

from types import SimpleNamespace

import pytest

from petrel.metadata.membership.etcd_process import EtcdProcess
from petrel.metadata.membership.monitor import MemberMonitor

DOWNGRADE = "invalid downgrade; server version is lower than determined cluster version"


@pytest.mark.parametrize(
    ("line", "cause", "is_damage"),
    [
        (f'{{"level":"fatal","msg":"{DOWNGRADE}","determined":"3.5"}}', DOWNGRADE, False),
        ('{"msg":"failed","error":"no space left on device"}', "no space left on device", False),
        ("panic: tocommit(9) is out of range", "tocommit(9) is out of range", True),
    ],
)
async def test_member_is_discarded_only_if_its_data_is_at_fault(tmp_path, line, cause, is_damage):
    with (tmp_path / "lock").open("w") as lock:
        arguments = ["-c", 'echo "$0"; exit 1', line]
        process = await EtcdProcess.start("/bin/sh", arguments, lock.fileno(), node_count=3)
    await process.wait()
    damages = []
    member = SimpleNamespace(record_damage=damages.append)
    MemberMonitor(member, process, None, None, None).classify_exit()
    assert process.get_exit_cause() == cause
    assert bool(damages) == is_damage

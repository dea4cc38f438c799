"""Directives of the systemd units that must not be combined. No test runs systemd."""

import pytest

from tests.shell_blocks import REPOSITORY


@pytest.mark.parametrize("name", ["petrel.service", "petrel-backup.service"])
def test_unit_whose_state_directory_may_be_a_mount_point_has_a_static_user(name):
    lines = (REPOSITORY / "deploy" / name).read_text().splitlines()
    directives = {line.partition("=")[0] for line in lines}

    assert {"RequiresMountsFor", "User", "ProtectSystem"} <= directives
    assert "DynamicUser" not in directives


def test_node_unit_is_not_stopped_when_the_oom_killer_ends_a_worker():
    assert "OOMPolicy=continue" in (REPOSITORY / "deploy/petrel.service").read_text().splitlines()

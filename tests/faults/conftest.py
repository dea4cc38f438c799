"""Runs each test that is marked `isolated` in a child pytest with private namespaces."""

import subprocess
import sys

import pytest

from petrel.etcd.supervisor.etcd_binary import find_etcd_binary
from tests.faults.testbed.isolation import (
    build_isolated_command,
    get_missing_requirements,
    is_isolated,
)

ISOLATED_TIMEOUT_SECONDS = 1800


def pytest_configure(config):
    config.addinivalue_line("markers", "isolated: runs real nodes in the testbed; requires root")


def pytest_collection_modifyitems(items):
    for item in items:
        if item.get_closest_marker("isolated"):
            item.add_marker(
                pytest.mark.timeout(ISOLATED_TIMEOUT_SECONDS + 60 * (not is_isolated()))
            )


@pytest.hookimpl(tryfirst=True)
def pytest_pyfunc_call(pyfuncitem):
    if is_isolated() or not pyfuncitem.get_closest_marker("isolated"):
        return None
    if missing := get_missing_requirements():
        pytest.fail(f"the fault suite requires {', '.join(missing)}")
    find_etcd_binary(None)
    output_directory = pyfuncitem.funcargs["tmp_path"]
    command = [sys.executable, "-m", "pytest", "--quiet", "--capture=no", "-p", "no:cacheprovider"]
    # Only this process applies an `xfail` mark, so the child must report the failure.
    command += ["--runxfail", "--basetemp", output_directory / "run", pyfuncitem.nodeid]
    result = subprocess.run(build_isolated_command(command), cwd=pyfuncitem.config.rootpath)
    if result.returncode != 0:
        pytest.fail(f"see the captured output, and the logs in {output_directory}", pytrace=False)
    return True

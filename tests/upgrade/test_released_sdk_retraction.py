"""The SDK of release 0.2.0 after a retraction whose round had a key that is now retired."""

import pytest

from tests.client.network import SiteShell, wait_for_process
from tests.client.ordered_network import start_ordered_network
from tests.release import RELEASE_0_2, install_release


@pytest.mark.slow
@pytest.mark.xfail(
    strict=True,
    raises=pytest.fail.Exception,
    reason="that SDK accepts only the key of the manifest's round, and the newest key signs it",
)
def test_released_sdk_downloads_a_retraction_that_follows_a_restore(tmp_path):
    python = install_release(tmp_path, commit=RELEASE_0_2)
    with start_ordered_network(tmp_path) as ordered:
        network = ordered.network
        versions = [network.publish_round(), network.publish_round()]
        ordered.run_operator_command("cluster", "rotate-keys", network.cluster.directory)
        ordered.restore_backup(ordered.create_backup())
        ordered.operator.retract_teachers(versions[1], "poisoned")
        shell = SiteShell(tmp_path, network.credentials[0])
        result = wait_for_process(shell.start(python, "-m", "petrel", "download", "--output=t.npy"))
        if "signature" in result.stderr:
            pytest.fail(result.stderr)
        assert result.returncode == 0, result.stderr

"""Jobs that write one output file never move it to an older version."""

import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import numpy as np
import pytest

from petrel.client.teachers.output_file import OutputChangedError, observe_file
from petrel.files.atomic_writes import replace_atomically
from tests.client.network import SiteShell, wait_for_process


@pytest.mark.parametrize("state_name", ["state", "other-state"])
def test_paused_download_does_not_replace_a_newer_version(
    network, credentials, interceptor, shell, tmp_path, state_name
):
    network.publish_round()
    is_paused, may_continue = threading.Event(), threading.Event()

    def pause_codes(exchange):
        if "base=0" in exchange.path:
            is_paused.set()
            may_continue.wait(240)
        exchange.relay()

    interceptor.hook = pause_codes
    for name in ("paused", "output"):
        (tmp_path / name).mkdir()
    output_path = tmp_path / "output" / "teacher.npy"
    arguments = ["download", "--output", output_path, "--state-directory"]
    paused_shell = SiteShell(tmp_path / "paused", interceptor.route(credentials))
    process = paused_shell.start_petrel(*arguments, tmp_path / "state")
    try:
        assert is_paused.wait(120)
        expected = network.publish_round()
        assert shell.run_petrel(*arguments, tmp_path / state_name).returncode == 0
    finally:
        may_continue.set()
        result = wait_for_process(process)
    assert np.array_equal(np.load(output_path), expected.labels, equal_nan=True)
    assert result.returncode == 0 and f"Wrote version {expected.version} " in result.stdout
    assert list(output_path.parent.iterdir()) == [output_path]


def test_concurrent_writers_lose_no_update(tmp_path):
    path = tmp_path / "counter"
    path.write_text("0")

    def increment_counter(_):
        while True:
            with suppress(OutputChangedError), observe_file(path) as guard:
                value = int(path.read_text())
                with replace_atomically(path, should_sync=False, rename_guard=guard) as file:
                    file.write(b"%d" % (value + 1))
                return

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(increment_counter, range(300)))
    assert path.read_text() == "300"

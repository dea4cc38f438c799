"""The event loop takes no Python step for each pair of a site and a finding."""

import numpy as np

from petrel.simulation.local_cluster import LocalCluster
from tests.admin import operator_support as support

SITE_COUNT, UPLOAD_COUNT, SHAPE = 600, 4, (64, 96)
LINE_COUNTER = """
import mmap, os, sys

if "node" in sys.orig_argv:
    with open({path!r}, "r+b") as file:
        counter = memoryview(mmap.mmap(file.fileno(), 16)).cast("q")

    def count_line(frame, event, argument):
        counter[0] += 1
        return count_line

    def trace_call(frame, event, argument):
        path = frame.f_code.co_filename
        counter[1] += frame.f_code.co_qualname == "SiteStatistics.from_bytes"
        is_counted = "/operator/" in path or "/history/sites" in path or "categor" in path
        return count_line if is_counted else None

    sys.settrace(trace_call)
    os.register_at_fork(after_in_child=lambda: sys.settrace(None))
"""
"""It traces only the main thread of the main process."""


def test_reports_and_histories_take_fewer_steps_than_there_are_cells(tmp_path, monkeypatch):
    counter = np.memmap(counter_path := tmp_path / "counter", np.int64, "w+", shape=2)
    (tmp_path / "sitecustomize.py").write_text(LINE_COUNTER.format(path=str(counter_path)))
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=":")
    settings = support.SMALL_NETWORK_SETTINGS | {"round.min_uploads": UPLOAD_COUNT}

    with LocalCluster(tmp_path / "cluster", 1, *SHAPE, settings) as cluster:
        operator = cluster.operator
        roster = list(operator.get_proxy_set().findings[1:])
        sites = cluster.add_sites([f"site-{index}" for index in range(UPLOAD_COUNT)])
        names = [f"absent-{index}" for index in range(SITE_COUNT - UPLOAD_COUNT)]
        operator.add_sites(names, [roster] * len(names))
        for index, site in enumerate(sites):
            support.upload_predictions(site, support.create_predictions(SHAPE, index))
        initial_count = int(counter[0])

        operator.close_round(1)
        support.wait_until(lambda: operator.get_site_histories().last_round)
        assert len(operator.get_status().findings) == SHAPE[1]
        assert len(operator.list_sites()) == len(operator.get_site_histories().sites) == SITE_COUNT
        categories = operator.get_site_categories().sites
        assert categories["absent-0"] == ["not_approved"] + ["no_upload"] * len(roster)

        assert 0 < counter[0] - initial_count < SITE_COUNT * SHAPE[1] / 2
        assert counter[1] == 0

"""A pytest plugin that starts the longest tests first, so that the processes finish together.

A work unit is one fault test, or a whole file of other tests, which may share a cluster.
`durations.txt` only orders the units; those that it lacks run last, in the order of collection.
Each run writes its own durations to `.venv/durations.txt`. Copy that of `.ci/run` to update them.
"""

from collections import Counter
from pathlib import Path

from xdist.scheduler import LoadScopeScheduling

DURATIONS_PATH = Path(__file__).with_name("durations.txt")
MIN_RECORDED_SECONDS = 20


def get_work_unit(test_id: str) -> str:
    return test_id if test_id.startswith("tests/faults/") else test_id.partition("::")[0]


class LongestFirstScheduling(LoadScopeScheduling):
    def __init__(self, config, log):
        super().__init__(config, log)
        rows = (line.split(maxsplit=1) for line in DURATIONS_PATH.read_text().splitlines())
        self._seconds_by_unit = Counter({unit: int(seconds) for seconds, unit in rows})

    def _split_scope(self, nodeid):
        return get_work_unit(nodeid)

    def _assign_work_unit(self, node):
        longest_unit = max(self.workqueue, key=self._seconds_by_unit.__getitem__)
        self.workqueue.move_to_end(longest_unit, last=False)
        super()._assign_work_unit(node)

    def _reschedule(self, node):
        """A process needs to know one test in advance. More would only unbalance the queues."""
        if not self.workqueue or self._pending_of(self.assigned_work[node]) < 2:
            super()._reschedule(node)


class Recorder:
    def __init__(self, config):
        self._config = config
        self._seconds_by_unit = Counter()

    def pytest_runtest_logreport(self, report):
        self._seconds_by_unit[get_work_unit(report.nodeid)] += report.duration
        if report.failed:  # pytest names the failures only at the end of the run.
            terminal = self._config.pluginmanager.get_plugin("terminalreporter")
            errors = [line for line in report.longreprtext.splitlines() if line.startswith("E ")]
            terminal.write("\n".join(["", f"FAILED {report.nodeid}", *errors[:10], ""]), flush=True)

    def pytest_sessionfinish(self):
        (self._config.rootpath / ".venv" / DURATIONS_PATH.name).write_text(
            "".join(
                f"{seconds:.0f} {unit}\n"
                for unit, seconds in sorted(self._seconds_by_unit.items())
                if seconds >= MIN_RECORDED_SECONDS
            )
        )


def pytest_xdist_make_scheduler(config, log):
    config.pluginmanager.register(Recorder(config))
    return LongestFirstScheduling(config, log)

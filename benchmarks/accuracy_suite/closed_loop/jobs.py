"""Closed loops in subprocesses, each under the interpreter whose rule it measures."""

import hashlib
import os
import pickle
import subprocess
import sys
from pathlib import Path
from typing import NamedTuple

from accuracy_suite.cache import hash_rule_source, load_or_compute
from accuracy_suite.closed_loop.scenarios import Scenario
from accuracy_suite.closed_loop.simulation import History, run_closed_loop

SIMULATION_VERSION = 1
"""Raise it with any change to the populations, the training or the metrics."""


class Rule(NamedTuple):
    name: str
    """`petrel` or a baseline."""
    python: str = sys.executable
    settings: tuple[tuple[str, str], ...] = ()


def measure_history(rule: Rule, scenario: Scenario, seed: int) -> History:
    """Return the loop's history, from the cache if the rule's source is unchanged."""
    process = subprocess.run(
        [rule.python, "-m", __spec__.name],
        input=pickle.dumps((scenario, seed, rule.name, dict(rule.settings))),
        stdout=subprocess.PIPE,
        env=os.environ | {"PYTHONPATH": str(Path(__file__).parents[2])},
        check=True,
    )
    return pickle.loads(process.stdout)


def _load_history(scenario: Scenario, seed: int, rule_name: str, settings: dict) -> History:
    version = hash_rule_source() if rule_name == "petrel" else rule_name
    identity = repr((SIMULATION_VERSION, scenario, seed, version, settings))
    return load_or_compute(
        f"closed-loop/{hashlib.sha256(identity.encode()).hexdigest()}.pickle",
        lambda: run_closed_loop(scenario, seed, rule_name, settings),
    )


if __name__ == "__main__":
    pickle.dump(_load_history(*pickle.load(sys.stdin.buffer)), sys.stdout.buffer)

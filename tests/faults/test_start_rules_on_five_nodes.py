"""The restart search on five nodes, where two disks can be old at once. It takes minutes."""

import pytest

from tests.metadata.state_search import InvariantError
from tests.metadata.test_start_rules_model import StartModel, plan_with_one_spare_log

BOUNDS = {"node_count": 5, "recovery_count": 1, "max_commit_count": 1, "has_barriers": True}

pytestmark = pytest.mark.timeout(1800)


def test_no_interleaving_with_two_faulty_disks_loses_a_commit():
    states = StartModel(**BOUNDS).explore()
    assert any(sum(n.is_faulty and n.is_running for n in nodes) == 2 for _, nodes in states)


def test_search_catches_a_recovery_with_one_spare_log():
    with pytest.raises(InvariantError, match="lose a commit"):
        StartModel(**BOUNDS, plan=plan_with_one_spare_log).explore()

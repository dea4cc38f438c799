"""A year of operations on real nodes, while sites upload with their original credentials."""

import pytest

from tests.faults.lifetime.checker import check_record, format_violations
from tests.faults.lifetime.operations import run_operations


@pytest.mark.timeout(1200)
def test_year_of_operations_keeps_every_promise(tmp_path, monkeypatch):
    monkeypatch.setenv("PETREL_STATE_DIRECTORY", str(tmp_path / "operator-state"))
    with run_operations(tmp_path, 3, spare_node_count=5) as year:
        year.add_nodes(2)
        for index in range(3):
            year.add_nodes(1)
            year.remove_nodes(index)
        year.change_proxy_set()
        year.poison_and_retract()
        year.rotate_keys()
        year.restore_backup(year.create_backup())
        year.remove_nodes(3, 4)

    record = year.record
    final_versions = {teacher.version for teacher in record.final_teachers}
    assert any(teacher.version not in final_versions for teacher in record.teachers[0])
    assert len(record.final_teachers[-1].manifest.retractions) == 1
    violations = check_record(record)
    assert not violations, format_violations(violations)

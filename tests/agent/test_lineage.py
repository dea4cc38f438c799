"""The agent's decisions and its directory, without a cluster."""

import itertools
import json
import os
import random
from pathlib import Path

import pytest
from msgspec.structs import replace

from petrel.client.agent import lineage as lineage_module
from petrel.client.agent.directory import AgentDirectory, AgentState
from petrel.client.agent.lineage import Lineage, add_checkpoint, apply_retractions
from petrel.client.errors import StateError
from petrel.protocol.messages import Retraction
from petrel.server.publishing.retractor import MAX_LISTED_RETRACTION_COUNT
from tests.metadata.test_forks import create_manifest


def train_on(versions, max_count=8, score=lambda version: 0.0):
    lineage = add_checkpoint(Lineage(), None, 0.0, max_count)
    for version in versions:
        lineage = add_checkpoint(lineage, create_manifest(version), score(version), max_count)
    return lineage


def create_retraction(first_version, last_version):
    return Retraction(first_version, last_version, None, "test")


@pytest.mark.parametrize("seed", range(20))
def test_kept_checkpoints_are_bounded_clean_and_include_the_initial_and_the_best(seed):
    generator = random.Random(seed)
    max_count = generator.randint(3, 8)
    lineage, retractions, ancestors = train_on([], max_count), [], {0: set()}
    for version in range(1, 300):
        if generator.random() < 0.05:
            retractions.append(
                create_retraction(max(1, version - generator.randint(0, 30)), version)
            )
            retracted = set(range(retractions[-1].first_version, version + 1))
            clean = [each for each in lineage.checkpoints if not ancestors[each.number] & retracted]
            lineage = apply_retractions(lineage, retractions)
            assert lineage.checkpoints == clean
        elif generator.random() < 0.9:
            previous, score = lineage, generator.random()
            lineage = add_checkpoint(lineage, create_manifest(version), score, max_count)
            assert lineage.latest.number not in ancestors
            ancestors[lineage.latest.number] = ancestors[previous.latest.number] | {version}
            assert lineage.best.score == max(score, previous.best.score)
        assert lineage.checkpoints[0].number == 0 and len(lineage.checkpoints) <= max_count
        for each in lineage.checkpoints:
            assert set(lineage.versions[: each.version_count]) == ancestors[each.number]
        assert apply_retractions(lineage, retractions) == lineage


@pytest.mark.parametrize("max_count", [3, 4, 8])
def test_checkpoint_with_the_highest_score_is_kept_while_it_is_unusable(max_count):
    lineage = train_on([1, 2], max_count, lambda version: 1 / version)
    initial, highest, latest = lineage.checkpoints
    highest = replace(highest, is_usable=False)
    lineage = replace(lineage, checkpoints=[initial, highest, latest])
    for version in range(3, 200):
        lineage = add_checkpoint(lineage, create_manifest(version), 1 / version, max_count)
    assert highest in lineage.checkpoints and lineage.best == latest
    assert len(lineage.checkpoints) == max(max_count, 4)


@pytest.mark.parametrize("unusable_count", [1, 5, 6])
def test_unusable_checkpoint_with_an_outdated_low_score_is_deleted_last(unusable_count):
    lineage = train_on(range(1, 8), score=float)
    checkpoints = [
        replace(each, is_usable=not 0 < each.number <= unusable_count)
        for each in lineage.checkpoints
    ]
    lineage = replace(lineage, checkpoints=checkpoints)
    for version in range(8, 200):
        lineage = add_checkpoint(lineage, create_manifest(version), 0, 8)
    assert len(lineage.checkpoints) == 8
    assert sum(not each.is_usable for each in lineage.checkpoints) == min(unusable_count, 5)


@pytest.mark.parametrize("retracted_count", [1, 3, 10, 30, 100])
def test_rollback_after_a_year_loses_in_proportion_to_the_retraction(retracted_count):
    lineage = apply_retractions(
        train_on(range(1, 8761)), [create_retraction(8761 - retracted_count, 8760)]
    )
    assert 8760 - len(lineage.versions) <= 15 * retracted_count


def test_retractions_that_the_manifest_no_longer_lists_are_assumed():
    assert lineage_module.MAX_LISTED_RETRACTION_COUNT == MAX_LISTED_RETRACTION_COUNT
    retractions = [create_retraction(2 * index, 2 * index) for index in range(5, 106)]
    assert apply_retractions(train_on([1, 2]), retractions[1:]).versions == []
    informed = apply_retractions(train_on([1, 2]), retractions[:50])
    assert apply_retractions(informed, retractions[1:]).versions == [1, 2]


def select_best(*evaluations, max_count=8):
    """Each evaluation is a score, and the deviation of its two resamples from that score."""
    lineage = Lineage()
    for version, (score, deviation) in enumerate(evaluations):
        resampled = [] if deviation is None else [score - deviation, score + deviation]
        manifest = create_manifest(version) if version else None
        lineage = add_checkpoint(lineage, manifest, score, max_count, resampled)
    return lineage.best.number


def test_latest_checkpoint_is_best_unless_it_is_significantly_worse():
    assert select_best((0.80, 0.10), (0.78, 0.12)) == 1
    # The errors are as large, but common to both models.
    assert select_best((0.80, 0.10), (0.78, 0.101)) == 0
    assert select_best((0.80, 0.10), (0.78, 0.12), (0.50, 0.12)) == 1


def test_plain_scores_select_the_highest_and_of_equal_ones_the_latest():
    assert select_best((0.80, None), (0.78, None)) == 0
    assert select_best((0.80, None), (0.78, 0.3)) == 0
    assert select_best((0.0, None), (0.0, None), (0.0, None)) == 2


@pytest.mark.parametrize("max_count", [3, 8])
def test_insignificant_steps_do_not_add_up_to_a_significant_decline(max_count):
    decline = [(0.8 - 0.01 * step, 0.12) for step in range(1, 30)]
    assert select_best((0.6, 0.1), (0.8, 0.1), *decline, max_count=max_count) == 5


class CrashError(BaseException):
    pass


def commit_checkpoint(directory, lineage, version):
    lineage = add_checkpoint(lineage, version and create_manifest(version), version or 0, 3)

    def write_model(path):
        (path / "model.json").write_text(json.dumps(lineage.versions))

    directory.write_checkpoint(lineage.latest.number, write_model)
    commit_lineage(directory, lineage)
    return lineage


def commit_lineage(directory, lineage):
    directory.write_state(AgentState(lineage=lineage))
    directory.update_derived_files(lineage)


def run_until_crash(directory, lineage, operation_count):
    """Return whether the run had more than `operation_count` changes of the file system."""
    counter = itertools.count()

    def crash_before(function):
        def call(*arguments, **options):
            if next(counter) >= operation_count:
                raise CrashError
            return function(*arguments, **options)

        return call

    with pytest.MonkeyPatch.context() as patch:
        for name in ("mkdir", "rename", "replace", "unlink", "rmdir", "fsync"):
            patch.setattr(os, name, crash_before(getattr(os, name)))
        try:
            lineage = commit_checkpoint(directory, lineage, 3)
            commit_lineage(directory, apply_retractions(lineage, [create_retraction(3, 3)]))
        except CrashError:
            return True
    return False


def test_directory_recovers_from_a_crash_before_every_operation(tmp_path, monkeypatch):
    monkeypatch.setattr(os, "fsync", lambda descriptor: None)
    for operation_count in itertools.count():
        directory, lineage = AgentDirectory(tmp_path / str(operation_count)), Lineage()
        with directory.lock_agent():
            for version in (None, 1, 2):
                lineage = commit_checkpoint(directory, lineage, version)
            has_crashed = run_until_crash(directory, lineage, operation_count)
            lineage = directory.read_state().lineage
            directory.update_derived_files(lineage)
        models = {
            path.parent.name: json.loads(path.read_text())
            for path in map(Path, directory.path.rglob("model.json"))
        }
        expected = {str(c.number): lineage.versions[: c.version_count] for c in lineage.checkpoints}
        assert models == expected | {"best": expected[str(lineage.best.number)]}
        if not has_crashed:
            break
    assert operation_count > 30


@pytest.mark.parametrize(
    ("content", "message"),
    [('{"format_version": 2}', "newer release"), ("{", "move the directory")],
)
def test_unreadable_state_is_never_replaced(tmp_path, content, message):
    (tmp_path / "state.json").write_text(content)
    with pytest.raises(StateError, match=message):
        AgentDirectory(tmp_path).read_state()

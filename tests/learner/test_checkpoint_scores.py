"""All checkpoints are compared on the same validation images, on which none was trained."""

from functools import partial

import numpy as np
import pytest

from petrel.client.agent.directory import AgentDirectory
from petrel.client.agent.learner import LearnerError
from petrel.client.agent.lineage import Lineage
from petrel.client.agent.model import CheckpointedModel
from petrel.client.agent.provenance import Origin, TeacherRecord
from petrel.client.images.directory import ProxyImages
from petrel.learner.conversion import compute_backbone_digest
from petrel.learner.head_learner import HeadLearner
from petrel.learner.labels import read_label_table
from petrel.learner.sources import find_model
from petrel.learner.validation import select_validation_rows
from petrel.tables.options import ColumnOptions
from tests.learner.inputs import FINDINGS, write_backbone, write_images, write_table
from tests.learner.test_head_learner import create_proxy_set, create_teacher
from tests.metadata.test_forks import create_manifest

IMAGE_COUNT = 160


class Site:
    def __init__(self, directory):
        self.directory, self.lineage = directory, Lineage()
        self.agent_directory = AgentDirectory(directory / "agent")
        self.image_ids, self.proxy_labels = write_images(directory / "proxy", 200, 0)
        self.proxy_set = create_proxy_set(self.image_ids, FINDINGS)
        names, self.labels = write_images(directory / "archive", IMAGE_COUNT, 1)
        self.paths = [f"archive/{name}" for name in names]
        self.patient_ids = [f"{index // 2:05d}" for index in range(IMAGE_COUNT)]
        self.patient_column = "patient_id"
        self.has_table = True
        write_backbone(directory / "backbone.onnx")

    def restart_agent(self):
        rows = np.column_stack([self.paths, self.patient_ids, self.labels])
        header = ["path", self.patient_column, *FINDINGS]
        table = write_table(self.directory / "labels.csv", header, rows) if self.has_table else None
        self.learner = HeadLearner(
            find_model(str(self.directory / "backbone.onnx")),
            *(self.directory / "cache", ProxyImages(self.directory / "proxy")),
            *(partial(read_label_table, table, options=ColumnOptions()), lambda: self.proxy_set),
            split_path=self.agent_directory.split_path,
        )
        self.model = CheckpointedModel(self.learner, self.agent_directory, 8)
        with self.agent_directory.lock_agent():
            return self.prepare_lineage()

    def prepare_lineage(self):
        self.lineage = self.model.prepare_lineage(self.lineage)
        return self.list_scores()

    def distill_teacher(self):
        teacher = create_teacher(
            self.proxy_set, self.proxy_labels[:, : len(self.proxy_set.findings)]
        )
        teacher.manifest = create_manifest(version := len(self.lineage.versions) + 1)
        self.lineage = self.model.distill_teacher(
            self.lineage, teacher, TeacherRecord(version), Origin()
        )
        return self.list_scores()

    def list_scores(self):
        return [checkpoint.score for checkpoint in self.lineage.checkpoints]

    def imitate_release_0_5(self):
        self.agent_directory.split_path.unlink()
        digest = compute_backbone_digest(find_model(str(self.directory / "backbone.onnx")))
        self.learner.cache.model.path.parent.rename(self.directory / "cache" / digest)

    def move_images(self, rows, source, target):
        (self.directory / target).mkdir(exist_ok=True)
        for row in rows:
            name = self.paths[row].partition("/")[2]
            (self.directory / source / name).rename(self.directory / target / name)


@pytest.fixture
def site(tmp_path):
    return Site(tmp_path)


def test_added_finding_scores_all_checkpoints_again_without_a_restart(site):
    site.proxy_set = create_proxy_set(site.image_ids, FINDINGS[:2])
    site.restart_agent()
    site.distill_teacher()
    site.proxy_set = create_proxy_set(site.image_ids, FINDINGS)
    assert site.distill_teacher() == site.restart_agent()
    assert site.lineage.best == site.lineage.latest


def test_images_keep_their_part_if_all_paths_and_patient_ids_change(site):
    site.restart_agent()
    expected = site.distill_teacher()
    site.move_images(range(IMAGE_COUNT), "archive", "moved")
    site.paths = [path.replace("archive", "moved") for path in site.paths]
    site.patient_ids = [f"{IMAGE_COUNT - int(each):05d}" for each in site.patient_ids]
    assert site.restart_agent() == expected


def test_copy_of_a_training_image_is_not_validated_on(site):
    expected = site.restart_agent()
    row = select_validation_rows(site.patient_ids).argmin()
    new_ids = np.arange(1000, 1050).astype(str)
    site.paths += [site.paths[row]] * len(new_ids)
    site.patient_ids += list(new_ids)
    site.labels = np.vstack([site.labels, np.tile(1 - site.labels[row], (len(new_ids), 1))])
    assert site.restart_agent() == expected


@pytest.mark.parametrize("has_record", [True, False])
def test_added_patient_column_does_not_empty_the_validation_part(site, has_record):
    site.patient_ids = site.paths
    site.restart_agent()
    expected = site.distill_teacher()
    if not has_record:
        site.imitate_release_0_5()
    site.patient_column, site.patient_ids = "MRN", np.arange(IMAGE_COUNT) // 20
    assert site.restart_agent() == site.restart_agent() == expected
    assert any("both training and validation" in each for each in site.model.warnings)


@pytest.mark.parametrize("has_record", [True, False])
def test_added_patient_column_does_not_remove_the_validation_positives(site, has_record):
    site.patient_ids = site.paths
    site.labels = site.labels.astype(float)
    site.labels[np.flatnonzero(site.labels[:, 0])[40:], 0] = np.nan
    site.labels[:, 1:] = np.nan
    site.restart_agent()
    expected = site.distill_teacher()
    if not has_record:
        site.imitate_release_0_5()
    site.patient_column = "MRN"
    site.patient_ids = np.where(site.labels[:, 0] == 1, "repeated", site.paths)
    assert site.restart_agent() == site.restart_agent() == expected
    assert any("both training and validation" in each for each in site.model.warnings)


def test_images_that_release_0_5_never_read_are_not_lost(site):
    site.move_images(range(60, IMAGE_COUNT), "archive", "offline")
    expected = site.restart_agent()
    site.imitate_release_0_5()
    assert site.restart_agent() == expected


@pytest.mark.parametrize("has_record", [True, False])
def test_checkpoints_are_not_scored_while_the_archive_is_offline(site, has_record):
    site.restart_agent()
    expected = site.distill_teacher()
    if not has_record:
        site.imitate_release_0_5()
    site.move_images(range(4, IMAGE_COUNT), "archive", "offline")
    with pytest.raises(LearnerError, match="156 of the 160 private images are no longer readable"):
        site.restart_agent()
    site.move_images(range(4, IMAGE_COUNT), "offline", "archive")
    assert site.prepare_lineage() == expected


def test_late_images_are_used_without_a_restart(site):
    site.move_images(range(60, IMAGE_COUNT), "archive", "offline")
    assert site.restart_agent() == site.restart_agent()
    assert "100 of 160 private images are unreadable." in site.model.warnings
    site.move_images(range(60, IMAGE_COUNT), "offline", "archive")
    scores = site.distill_teacher()
    assert site.model.warnings == []
    assert site.restart_agent() == scores


@pytest.mark.parametrize(
    ("columns", "message"), [([0, 1, 2], "without any validation"), ([2], "score omits 'Mass'")]
)
def test_finding_without_a_positive_validation_image_is_reported(site, columns, message):
    site.labels[np.ix_(select_validation_rows(site.patient_ids), columns)] = 0
    site.restart_agent()
    [warning] = site.model.warnings
    assert message in warning


def test_edit_that_removes_the_validation_positives_does_not_deploy_an_inverted_model(site):
    site.restart_agent()
    site.distill_teacher()
    site.proxy_labels = 2 - 3 * site.proxy_labels  # The logits -6 for a positive, and 6 otherwise.
    site.distill_teacher()
    if site.lineage.best == site.lineage.latest:
        pytest.fail(f"the inverted checkpoint is already the best: {site.list_scores()}")
    labels, best = site.labels.copy(), site.lineage.best
    site.labels[select_validation_rows(site.patient_ids)] = 0

    site.restart_agent()

    assert site.lineage.best == best != site.lineage.latest
    assert site.distill_teacher()[-1] == 0.5
    assert site.lineage.best == best
    assert any("follows the earlier scores" in each for each in site.model.warnings)
    site.labels = labels
    assert site.restart_agent()[-1] != 0.5
    assert site.model.warnings == []


def test_lost_images_are_detected_in_a_table_without_extensions(site):
    files = [site.directory / path for path in site.paths]
    site.paths = [path.removesuffix(".png") for path in site.paths]
    site.restart_agent()
    for file in files[20:]:
        file.unlink()
    with pytest.raises(LearnerError, match="no longer readable"):
        site.restart_agent()


def test_late_image_is_found_in_a_table_without_extensions(site):
    file = site.directory / site.paths[0]
    late_file = file.rename(site.directory / "late.png")
    site.paths = [path.removesuffix(".png") for path in site.paths]
    site.restart_agent()
    assert "unreadable" in site.model.warnings[0]
    late_file.rename(file)
    site.distill_teacher()
    assert site.model.warnings == []


def test_missing_image_with_two_candidates_does_not_stop_a_running_agent(site):
    site.paths[0] = "70000"
    site.restart_agent()
    for name in ("070000.png", "0070000.png"):
        (site.directory / name).touch()
    site.distill_teacher()
    assert "unreadable" in site.model.warnings[0]


def test_restart_without_a_table_does_not_deploy_an_inverted_model(site):
    site.restart_agent()
    site.distill_teacher()
    site.proxy_labels = 1 - site.proxy_labels
    site.distill_teacher()
    best, site.has_table = site.lineage.best, False
    site.restart_agent()
    site.distill_teacher()
    assert site.lineage.best.number == best.number != site.lineage.latest.number
    assert any("follows the earlier scores" in each for each in site.model.warnings)

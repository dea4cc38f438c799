"""A categorical and an ordinal task on a real node, with SDK clients and the built-in learner."""

import copy
from types import SimpleNamespace

import numpy as np
import pandas as pd
import pytest
from scipy.special import softmax

from petrel import Client
from petrel.aggregation import Aggregator
from petrel.client.errors import ProblemError
from petrel.server.config import read_secrets
from petrel.simulation.local_cluster import LocalCluster
from tests.admin.operator_support import SMALL_NETWORK_SETTINGS, run_command, wait_until
from tests.admin.recovery_support import create_backup, restore_backup
from tests.client.network import SiteShell, wait_for_process
from tests.learner.inputs import CLASSES, write_backbone, write_class_images, write_table

NODE_COUNT = 1
IMAGE_COUNT, WITHHELD_COUNT = 300, 10
NAMES = [*(f"site-{index}" for index in range(8)), "learner", "absent"]
VOTER_COUNT = 8


def write_proxy_set(directory, label_type):
    """Return the table's path, and the classes by image ID."""
    image_ids, classes = write_class_images(directory / "proxy", IMAGE_COUNT, 0, label_type)
    path = write_table(directory / "proxy.csv", ["image_id", *CLASSES], zip(image_ids))
    return path, pd.Series(classes, image_ids)


class ClassTask:
    def __init__(self, network, name, label_type, classes):
        self.network, self.name, self.label_type, self.classes = network, name, label_type, classes
        self.directory = network.directory / name
        self.withheld_ids = classes.index[:WITHHELD_COUNT]
        self.generator = np.random.default_rng(0)

    def run_command(self, *arguments, exit_code=0):
        path = self.network.cluster.admin_credentials_path
        return run_command(path, "--task", self.name, *arguments, exit_code=exit_code)

    def connect_operator(self):
        return self.network.operator.connect_to_task(self.name)

    def create_client(self, index=0):
        state_directory = self.directory / f"state-{index}"
        credentials = self.network.credentials[index]
        return Client(credentials, state_directory=state_directory, task=self.name)

    def create_predictions(self):
        logits = self.generator.normal(3 * np.eye(len(CLASSES))[self.classes])
        table = pd.DataFrame(softmax(logits, axis=1), self.classes.index, CLASSES)
        table.loc[self.withheld_ids, "mild"] = np.nan
        return table

    def publish_round(self, has_learner=False):
        """Return the checked teacher; `uploads` then has the votes by site index."""
        self.uploads = {}
        for index in range(VOTER_COUNT):
            table = self.create_predictions()
            self.uploads[index] = table.to_numpy(np.float32)
            with self.create_client(index) as client:
                number = client.upload_predictions(table.reset_index(names="image_id")).round
        with self.connect_operator() as operator:
            if has_learner:
                wait_until(lambda: "learner" not in operator.get_round(number).missing_sites)
            operator.close_round(number)
            wait_until(lambda: operator.get_round(number).teacher_version)
        return self.download_teacher()

    def download_teacher(self):
        with self.create_client() as client:
            teacher = client.get_latest_teacher().confirm_order()
        assert teacher.proxy_set.label_type == self.label_type
        assert teacher.manifest.privacy_settings["aggregation.label_type"] == self.label_type
        is_withheld = np.isin(teacher.image_ids, self.withheld_ids)
        is_withheld[teacher.manifest.image_count :] = True  # The update withdraws the last images.
        labels, classes = teacher.labels[~is_withheld], self.classes.reindex(teacher.image_ids)
        assert np.isnan(teacher.labels[is_withheld]).all()
        assert np.abs(labels.sum(axis=1, dtype=np.float64) - 1).max() < 0.01
        assert (labels.argmax(axis=1) == classes[~is_withheld]).mean() > 0.95
        return teacher

    def run_learner(self):
        """Take part in one round, and score new images with the result."""
        names, classes = write_class_images(self.directory, 60, 1, self.label_type)
        rows = zip(names, np.take(CLASSES, classes), strict=True)
        write_table(self.directory / "labels.csv", ["path", "label"], rows)
        write_backbone(self.directory / "backbone.onnx")
        shell = SiteShell(self.directory, self.network.credentials[NAMES.index("learner")])
        options = ["--model=backbone.onnx", "--proxy-images=proxy", "--labels=labels.csv"]
        options += [f"--task={self.name}", "--agent-directory=agent", "--rounds=1"]
        process = shell.start_petrel("agent", *options)
        try:
            self.publish_round(has_learner=True)
            result = wait_for_process(process)
        finally:
            process.kill()
        assert result.returncode == 0, result.stderr
        names, classes = write_class_images(self.directory / "test", 100, 2, self.label_type)
        result = shell.run_petrel("predict", "agent/best", "test", "--output=scores.csv")
        assert result.returncode == 0, result.stderr
        scores = pd.read_csv(self.directory / "scores.csv", index_col="path").loc[names].to_numpy()
        np.testing.assert_allclose(scores.sum(axis=1), 1, atol=2e-3)
        assert (scores.argmax(axis=1) == classes).mean() > 0.85


def check_replay_and_retraction(task):
    secret = read_secrets(task.network.cluster.get_node_directory(0)).cluster_secret
    settings = {n: v for n, v in SMALL_NETWORK_SETTINGS.items() if n.startswith("aggregation.")}
    aggregator = Aggregator(
        len(NAMES),
        IMAGE_COUNT,
        len(CLASSES),
        settings=settings | {"label_type": task.label_type},
        secret=bytes.fromhex(secret),
    )

    def replay_round():
        labels = task.publish_round().labels
        np.testing.assert_array_equal(labels, aggregator.combine_round(task.uploads))

    replay_round()
    restored = copy.deepcopy(aggregator)
    replay_round()
    task.run_command("teacher", "retract", "2", "--reason=test", "--yes")
    aggregator.retract_versions(restored)
    np.testing.assert_array_equal(task.download_teacher().labels, aggregator.get_labels())
    replay_round()


def check_refusals(task):
    for columns in ([*CLASSES, "added"], CLASSES[::-1]):
        header, rows = ["image_id", *columns], zip(task.classes.index)
        path = write_table(task.directory / "other.csv", header, rows)
        output = task.run_command("proxy-set", "update", path, "--yes", exit_code=1)
        assert f"the classes of this {task.label_type} task cannot change" in output
    output = task.run_command("site", "approve", "site-0", "--finding=mild", exit_code=1)
    assert "approve it for all classes or for none" in output
    output = task.run_command("config", "set", "aggregation.class_count=2", exit_code=1)
    assert "is fixed when a task is created" in output
    with task.connect_operator() as operator, pytest.raises(ProblemError, match="several classes"):
        operator.set_reference_labels(np.ones((IMAGE_COUNT, 3)), operator.get_proxy_set().id)


def check_quality_history(task):
    rows = [(image_id, CLASSES[index]) for image_id, index in task.classes.items()]
    path = write_table(task.directory / "reference.csv", ["image_id", "label"], rows)
    task.run_command("reference-labels", "set", path)
    teacher = task.publish_round()
    with task.connect_operator() as operator:
        wait_until(lambda: operator.get_version_history(1).versions[0].version == teacher.version)
        [summary] = operator.get_version_history(1).versions
    errors = np.abs(teacher.labels.argmax(axis=1) - task.classes.to_numpy())[WITHHELD_COUNT:]
    assert summary.accuracy == round((errors == 0).mean(), 4)
    is_ordinal = task.label_type == "ordinal"
    assert summary.mean_grade_error == (round(errors.mean(), 4) if is_ordinal else None)
    assert "Accuracy" in task.run_command("teacher", "history")
    assert "one prediction of 3 classes" in task.run_command("privacy", "report")
    with task.create_client() as client:
        report = client.validate_predictions(
            task.create_predictions().reset_index(names="image_id")
        )
    assert (report.is_valid, report.warnings) == (True, [])


def test_tasks_with_classes_survive_an_update_a_key_rotation_and_a_restore(tmp_path):
    path, classes = write_proxy_set(tmp_path / "default", "categorical")
    grade_path, grades = write_proxy_set(tmp_path / "grades", "ordinal")
    options = {"proxy_set_path": path, "label_type": "categorical"}
    with LocalCluster(
        tmp_path / "cluster", NODE_COUNT, settings=SMALL_NETWORK_SETTINGS, **options
    ) as cluster:
        network = SimpleNamespace(directory=tmp_path, cluster=cluster, operator=cluster.operator)
        network.credentials = cluster.add_sites(NAMES)
        default = ClassTask(network, "default", "categorical", classes)
        tasks = [default, ClassTask(network, "grades", "ordinal", grades)]
        options = [f"--set={name}={value}" for name, value in SMALL_NETWORK_SETTINGS.items()]
        options += [f"--proxy-set={grade_path}", "--label-type=ordinal"]
        assert "none < mild < severe" in default.run_command("task", "add", "grades", *options)
        default.run_command("task", "enrol", "grades", *NAMES)

        check_replay_and_retraction(default)
        for task in tasks:
            check_refusals(task)
            task.run_learner()
            with task.connect_operator() as operator:
                wait_until(lambda operator=operator: operator.get_version_history(1).versions)
            check_quality_history(task)
            image_ids = list(task.classes.index[:-20][::-1])
            path = write_table(task.directory / "next.csv", ["image_id", *CLASSES], zip(image_ids))
            task.run_command("proxy-set", "update", path, "--yes")
        default.run_command("cluster", "rotate-keys", cluster.directory)
        teachers = []
        for task in tasks:
            task.publish_round()
            teachers.append(task.publish_round())
            assert teachers[-1].manifest.image_count == IMAGE_COUNT - 20

        create_backup(network)
        restore_backup(network, should_resume=False)
        with network.operator:
            for task, teacher in zip(tasks, teachers, strict=True):
                with task.connect_operator() as operator:
                    operator.confirm_recovery()
                np.testing.assert_array_equal(task.download_teacher().labels, teacher.labels)
                assert task.publish_round().version > teacher.version

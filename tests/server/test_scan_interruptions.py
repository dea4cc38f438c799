"""No fault or load during a collusion scan changes a label. Only the cluster key skips one."""

import shutil
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest
from scipy.special import expit

from petrel import Client
from petrel.aggregation import Aggregator
from petrel.server.config import NodeDirectory
from petrel.simulation.local_cluster import LocalCluster
from petrel.storage.fragment_store import FragmentStore
from tests.admin.operator_support import run_command, scrape_metrics, upload_predictions, wait_until
from tests.aggregation.synthetic_votes import generate_logits
from tests.storage.fragments import list_attempts

SITE_COUNT, IMAGE_COUNT, COLLUDER_COUNT = 40, 4000, 6
RULE_SETTINGS = {"aggregation.shard_cell_count": 500}
SETTINGS = RULE_SETTINGS | {"round.period_seconds": 0}
GATES = """
import asyncio, os, shutil, sys, time
from pathlib import Path

if "node" in sys.orig_argv:
    if Path(__file__).with_name("other-rule").exists():
        from petrel import aggregation
        aggregation.inputs.ALGORITHM_VERSION += 1
        aggregation.combine_shard = lambda *arguments: arguments[5]

    from petrel.aggregation.collusion_scan import FindingScan
    from petrel.protocol.errors import UnavailableError
    from petrel.server.history.upload_checks import UploadChecker
    from petrel.server.node_load import NodeLoad
    from petrel.server.publishing.scan_worker import ScanWorker
    from petrel.storage.fragment_store import FragmentStore

    def add_gate(function, name):
        def call(*arguments):
            path = Path(__file__).with_name(name)
            while path.exists():
                path.with_suffix(".reached").touch()
                if (reason_path := path.with_suffix(".fails")).exists():
                    raise UnavailableError(reason_path.read_text() or "the gate fails")
                time.sleep(0.02)
            return function(*arguments)
        return call

    FindingScan.select_images = add_gate(FindingScan.select_images, "scan")
    check_round, read_selection = UploadChecker.check_round, ScanWorker.read_selection

    async def check_round_after_gate(checker, number):
        while (path := Path(__file__).with_name("check")).exists():
            path.with_suffix(".reached").touch()
            await asyncio.sleep(0.02)
        await check_round(checker, number)

    async def read_selection_or_fail(worker, *arguments):
        if Path(__file__).with_name(f"flapping-{worker._peers.node_index}").exists():
            raise UnavailableError("the node is cut off")
        return await read_selection(worker, *arguments)

    NodeLoad.has_upload_backlog = property(lambda _: Path(__file__).with_name("backlog").exists())
    UploadChecker.check_round = check_round_after_gate
    ScanWorker.read_selection = read_selection_or_fail
    measure_disk = shutil.disk_usage

    def measure_small_disk(path):
        limit_path = Path(__file__).with_name("max_upload_count")
        if not limit_path.exists():
            return measure_disk(path)
        [data_path] = (parent for parent in Path(path, "x").parents if parent.name == "data")
        store = FragmentStore(data_path / "fragments")
        count = sum(len(store.load_index(key).list_attempts()) for key in store.list_rounds())
        total = int(limit_path.read_text())
        # Each upload counts as 1 MiB, beside which the teachers' reserve is negligible.
        return measure_disk(path)._replace(total=total << 20, free=total - count << 20)

    shutil.disk_usage = measure_small_disk
"""


def count_outcomes(cluster, node_indices=range(3)):
    counts = Counter()
    for node_index in node_indices:
        for (name, *labels), value in scrape_metrics(cluster, node_index).items():
            if name == "petrel_collusion_scans_total":
                counts[labels[0]] += value
    return +counts


def generate_uploads(shift):
    _, logits = generate_logits(SITE_COUNT, IMAGE_COUNT)
    logits[:COLLUDER_COUNT, ::80] += shift
    return expit(logits[..., None]).astype("f2")


def upload_round(sites, shift):
    """A round closes once every site has uploaded."""
    for credentials, predictions in zip(sites, generate_uploads(shift)[-len(sites) :], strict=True):
        upload_predictions(credentials, predictions)


def block_first_scan(gate_directory, cluster, sites):
    """Return the number of the round whose scan waits."""
    (gate_directory / "scan").touch()
    upload_round(sites, shift=6)
    wait_until((gate_directory / "scan.reached").exists)
    return 1


def block_later_scan(gate_directory, cluster, sites):
    upload_round(sites, shift=0)
    wait_until(lambda: count_outcomes(cluster)["completed"])
    return 1 + block_first_scan(gate_directory, cluster, sites)


@pytest.fixture
def cluster(tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(GATES)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=":")
    with LocalCluster(
        tmp_path / "cluster", image_count=IMAGE_COUNT, finding_count=1, settings=SETTINGS
    ) as cluster:
        yield cluster


@pytest.fixture
def sites(cluster):
    return cluster.add_sites([f"site-{index}" for index in range(SITE_COUNT)])


def read_teacher(cluster, sites, round_number):
    with Client(sites[0], state_directory=cluster.directory.parent / "state") as client:
        return client.wait_for_teacher(round_number, timeout=120)


def check_teacher(cluster, sites, shifts):
    """Compare the teacher after one round for each of `shifts` with that of Aggregator."""
    teacher = read_teacher(cluster, sites, len(shifts))
    exclusions = cluster.operator.get_round(len(shifts)).inputs.exclusions
    assert sorted(exclusions) == [(index, 0) for index in range(COLLUDER_COUNT)]
    secret = bytes.fromhex(NodeDirectory(cluster.get_node_directory(0)).secrets.cluster_secret)
    aggregator = Aggregator(SITE_COUNT, IMAGE_COUNT, 1, settings=RULE_SETTINGS, secret=secret)
    for shift in shifts:
        expected = aggregator.combine_round(dict(enumerate(generate_uploads(shift))))
    assert teacher.labels.tobytes() == expected.tobytes()
    assert teacher.manifest.unscanned_rounds == []


def find_scan_problem(cluster):
    problems = cluster.operator.get_status().problems
    return next((problem for problem in problems if problem.key == "failing_scan"), None)


def count_stored_uploads(cluster, round_number):
    stores = (FragmentStore(cluster.get_data_directory(index) / "fragments") for index in range(3))
    return sum(name.round_number == round_number for s in stores for name in list_attempts(s))


def test_failing_scan_raises_an_alert_and_delays_version_1(tmp_path, cluster, sites):
    (tmp_path / "scan.fails").touch()
    block_first_scan(tmp_path, cluster, sites)

    wait_until(lambda: find_scan_problem(cluster) or cluster.operator.get_round(1).teacher_version)
    assert cluster.operator.get_round(1).state == "closed"
    assert "petrel round skip-scan 1" in find_scan_problem(cluster).commands
    assert scrape_metrics(cluster, 2)["petrel_collusion_scan_failing",] == 1
    (tmp_path / "scan.fails").write_text("a later cause")
    wait_until(lambda: "Cause: a later cause." in find_scan_problem(cluster).details, timeout=60)

    (tmp_path / "scan").unlink()
    check_teacher(cluster, sites, [6])
    assert find_scan_problem(cluster) is None
    assert scrape_metrics(cluster, 2)["petrel_collusion_scan_failing",] == 0


def test_scan_is_retried_without_a_node_that_fails_after_each_selection(tmp_path, cluster, sites):
    (tmp_path / "flapping-2").touch()
    upload_round(sites, shift=6)
    check_teacher(cluster, sites, [6])


def test_node_with_another_rule_contributes_to_no_version(tmp_path, cluster, sites):
    cluster.kill_node(2)
    (tmp_path / "other-rule").touch()
    cluster.start_node(2)
    cluster.wait_until_ready()
    upload_round(sites, shift=6)
    check_teacher(cluster, sites, [6])


def test_rounds_that_close_during_a_scan_get_its_limits(tmp_path, cluster, sites):
    """The scan fails until two more rounds have closed, and each disk loses its uploads once."""
    (tmp_path / "scan.fails").touch()
    number = block_later_scan(tmp_path, cluster, sites)
    upload_round(sites, shift=0)
    # Until the close, which follows the last receipt, another upload would be taken for a retry.
    wait_until(lambda: cluster.operator.get_current_round().round == number + 2)
    upload_round(sites, shift=0)
    for index in range(3):
        wait_until(lambda: count_stored_uploads(cluster, number) == 3 * SITE_COUNT)
        for path in list((cluster.get_data_directory(index) / f"fragments/{number}").iterdir()):
            path.unlink()
    wait_until(lambda: cluster.operator.get_status().unpublished_rounds == [3, 4])

    (tmp_path / "scan").unlink()
    check_teacher(cluster, sites, [0, 6, 0, 0])


def test_scan_completes_during_an_upload_backlog(tmp_path, cluster, sites):
    """The upload backlog begins during the selection, and never ends."""
    block_later_scan(tmp_path, cluster, sites)
    (tmp_path / "backlog").touch()
    (tmp_path / "scan").unlink()
    wait_until(lambda: count_outcomes(cluster)["completed"] >= 2)
    assert find_scan_problem(cluster) is None

    upload_round(sites, shift=0)
    check_teacher(cluster, sites, [0, 6, 0])


def test_next_coordinator_records_the_groups_of_a_first_release(tmp_path, cluster, sites):
    """A second scan would read statistics that already have the limits, so the gate fails it."""
    (tmp_path / "check").touch()
    upload_round(sites, shift=6)
    wait_until((tmp_path / "check.reached").exists)
    (tmp_path / "scan.fails").touch()
    (tmp_path / "scan").touch()

    cluster.kill_node(0)
    (tmp_path / "check").unlink()
    wait_until(lambda: count_outcomes(cluster, [1, 2]).keys() & {"completed", "failed"})

    assert not (tmp_path / "scan.reached").exists()
    (tmp_path / "scan").unlink()
    upload_round(sites, shift=0)
    check_teacher(cluster, sites, [6, 0])


def test_full_disks_delay_new_uploads_and_keep_those_of_a_pending_scan(tmp_path, cluster, sites):
    """Each disk has space for 1.5 rounds."""
    number = block_later_scan(tmp_path, cluster, sites)
    (tmp_path / "limit").write_text(str(SITE_COUNT * 3 // 2))
    (tmp_path / "limit").rename(tmp_path / "max_upload_count")

    with ThreadPoolExecutor(1) as executor:
        uploads = executor.submit(upload_round, sites, shift=0)
        wait_until(lambda: any(scrape_metrics(cluster, i)["petrel_disk_full",] for i in range(3)))
        stored_count = count_stored_uploads(cluster, number)
        (tmp_path / "scan").unlink()
        uploads.result()

    assert stored_count >= 2 * SITE_COUNT
    check_teacher(cluster, sites, [0, 6, 0])


def test_only_the_cluster_key_skips_a_scan_and_manifests_name_it(tmp_path, cluster, sites):
    def skip_scan(credentials_path, number, exit_code=0):
        arguments = ("round", "skip-scan", number, "--yes")
        return run_command(credentials_path, *arguments, exit_code=exit_code)

    admin_path = cluster.admin_credentials_path
    assert "no pending collusion scan" in skip_scan(admin_path, 1, exit_code=1)
    (tmp_path / "scan.fails").touch()
    block_first_scan(tmp_path, cluster, sites)
    assert "needs the cluster key" in skip_scan(shutil.copy(admin_path, tmp_path), 1, exit_code=1)
    for _ in range(2):
        skip_scan(admin_path, 1)
    assert read_teacher(cluster, sites, 1).manifest.unscanned_rounds == [1]
    assert cluster.operator.get_round(1).inputs.exclusions == []

    upload_round(sites, shift=6)
    assert read_teacher(cluster, sites, 2).manifest.unscanned_rounds == [1]
    assert "round 2" in wait_until(lambda: find_scan_problem(cluster)).title
    skip_scan(admin_path, 2)
    assert find_scan_problem(cluster) is None
    wait_until(lambda: count_stored_uploads(cluster, 2) == 0)
    (tmp_path / "scan").unlink()
    for number, expected in [(3, [2]), (4, [])]:
        upload_round(sites, shift=6)
        assert read_teacher(cluster, sites, number).manifest.unscanned_rounds == expected
    assert "no pending collusion scan" in skip_scan(admin_path, 3, exit_code=1)
    assert run_command(admin_path, "audit", "export").count("round.skip_scan") == 2

    cluster.operator.pause_rounds()
    for first_version, expected in [(4, [2]), (2, [1]), (1, [])]:
        replacement = cluster.operator.retract_teachers(first_version, "test")
        assert replacement.unscanned_rounds == expected


@pytest.mark.parametrize("block_scan", [block_first_scan, block_later_scan])
@pytest.mark.parametrize("victim_index", [0, 2], ids=["coordinator", "worker"])
def test_scan_finds_the_colluders_although_a_node_dies_during_it(
    tmp_path, cluster, sites, victim_index, block_scan
):
    """The survivors decode the dead node's shards, and the next teacher equals Aggregator's."""
    number, survivors = block_scan(tmp_path, cluster, sites), {0, 1, 2} - {victim_index}
    completed_count = count_outcomes(cluster, survivors)["completed"]

    cluster.kill_node(victim_index)
    (tmp_path / "scan").unlink()
    wait_until(lambda: count_outcomes(cluster, survivors)["completed"] > completed_count)
    upload_round(sites, shift=6)
    check_teacher(cluster, sites, [0, 6, 6][-number - 1 :])

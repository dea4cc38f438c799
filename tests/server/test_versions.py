"""Versions with both tiers, their stored states, and their move to the archive."""

import io
import json
import time

import numpy as np
import pytest
from msgspec.structs import replace

from petrel import Client
from petrel.aggregation import Aggregator
from petrel.client.errors import ProblemError
from petrel.protocol.codes import NAN_CODE
from petrel.protocol.errors import VerificationError
from petrel.protocol.teacher_files import apply_patch
from petrel.server.config import NodeDirectory
from petrel.simulation.local_cluster import LocalCluster
from tests.admin.operator_support import wait_until
from tests.client.interceptor import Interceptor
from tests.client.network import FINDING_COUNT, SETTINGS, SiteShell, create_predictions

SITE_COUNT, IMAGE_COUNT, ROUND_COUNT, KEPT_STATE_COUNT = 6, 900, 5, 2
RULE_SETTINGS = {name: value for name, value in SETTINGS.items() if "aggregation" in name} | {
    "aggregation.max_faulty_fraction": 0.15,
    "aggregation.shard_cell_count": 512,
}


def create_uploads(round_number):
    """Blocks of 100 images have 1 to 6 votes, and each block has another count in each round.

    The last block never has a quorum, because a cell that loses one is no longer provisional.
    """
    vote_counts = (np.arange(IMAGE_COUNT) // 100 + 2 * round_number) % SITE_COUNT + 1
    vote_counts[-100:] = RULE_SETTINGS["aggregation.min_contributors"]
    uploads = {
        index: create_predictions(10 * round_number + index, IMAGE_COUNT)
        for index in range(SITE_COUNT)
    }
    for index, predictions in uploads.items():
        predictions[vote_counts <= index] = np.nan
    return uploads


class History:
    """The cluster's versions as a site got them, and as Aggregator computes them."""

    def __init__(self, cluster, directory):
        self.cluster = cluster
        sites = cluster.add_sites([f"site-{index}" for index in range(SITE_COUNT)])
        clients = [Client(site, state_directory=directory / "state") for site in sites]
        self.credentials, self.client = sites[0], clients[0]
        secret = bytes.fromhex(NodeDirectory(cluster.get_node_directory(0)).secrets.cluster_secret)
        aggregator = Aggregator(
            SITE_COUNT, IMAGE_COUNT, FINDING_COUNT, settings=RULE_SETTINGS, secret=secret
        )
        self.teachers, self.documents, self.trusted_labels, self.all_labels = [], [], [], []
        for number in range(1, ROUND_COUNT + 1):
            uploads = create_uploads(number)
            *first_indices, last_index = np.random.default_rng(number).permutation(SITE_COUNT)
            for index in first_indices:
                clients[index].upload_predictions(uploads[index])
            # Every other round is combined from the cache.
            time.sleep(1.2 * (number % 2))
            clients[last_index].upload_predictions(uploads[last_index])
            self.teachers.append(
                self.client.wait_for_teacher(number, 120, include_provisional=True)
            )
            self.documents.append(self.get_body("latest"))
            self.trusted_labels.append(aggregator.combine_round(uploads))
            self.all_labels.append(aggregator.get_labels(include_provisional=True))

    def get_body(self, path):
        return self.client.transport.send_request("GET", f"/v1/teachers/{path}").body

    def get_codes(self, version):
        return np.frombuffer(self.get_body(f"{version}/codes"), np.uint8).copy()

    def list_stored_rounds(self, node_index, kind):
        paths = (self.cluster.get_data_directory(node_index) / "blobs").glob(f"{kind}-*")
        return sorted(int(path.name.split("-")[1]) for path in paths)


@pytest.fixture(scope="module")
def history(tmp_path_factory):
    directory = tmp_path_factory.mktemp("versions")
    settings = SETTINGS | RULE_SETTINGS | {"storage.kept_state_count": KEPT_STATE_COUNT}
    with LocalCluster(directory / "cluster", 3, IMAGE_COUNT, FINDING_COUNT, settings) as cluster:
        yield History(cluster, directory)


def test_both_tiers_equal_the_aggregators_while_cells_change_tier(history):
    for teacher, trusted, labels in zip(
        history.teachers, history.trusted_labels, history.all_labels, strict=True
    ):
        is_provisional = np.isnan(trusted) & ~np.isnan(labels)
        assert is_provisional.any() and np.isnan(labels).any() and not np.isnan(trusted).all()
        assert teacher.labels.tobytes() == labels.tobytes()
        assert np.array_equal(teacher.is_provisional, is_provisional)
        assert teacher.manifest.provisional_coverage == is_provisional.mean(axis=0).tolist()
        assert teacher.manifest.coverage == (~np.isnan(trusted)).mean(axis=0).tolist()
        served = np.load(io.BytesIO(history.get_body(f"{teacher.version}/labels.npy")))
        assert served.tobytes() == trusted.tobytes()


def test_default_site_downloads_no_provisional_label(history, tmp_path):
    interceptor = Interceptor(history.cluster)
    client = Client(interceptor.route(history.credentials), state_directory=tmp_path)
    for teacher in (client.get_latest_teacher(), client.wait_for_teacher(ROUND_COUNT, 60)):
        assert teacher.labels.tobytes() == history.trusted_labels[-1].tobytes()
        assert not teacher.is_provisional.any()
    assert not [path for path in interceptor.list_paths() if "provisional" in path]

    earlier = history.get_body(f"{ROUND_COUNT - 1}/provisional")
    interceptor.hook = lambda exchange: (
        exchange.reply(200, earlier) if "provisional" in exchange.path else exchange.relay()
    )
    with pytest.raises(VerificationError, match="provisional labels"):
        client.get_latest_teacher(include_provisional=True)
    interceptor.close()


def test_command_writes_provisional_labels_and_their_mask(history, tmp_path):
    shell = SiteShell(tmp_path, history.credentials)
    arguments = ["download", "--output", "teacher.npy", "--provisional-mask", "mask.npy"]
    assert "needs --include-provisional" in shell.run_petrel(*arguments).stderr
    result = shell.run_petrel(*arguments, "--include-provisional", "--json")
    assert json.loads(result.stdout)["version"] == ROUND_COUNT
    assert np.load(tmp_path / "teacher.npy").tobytes() == history.all_labels[-1].tobytes()
    assert np.array_equal(np.load(tmp_path / "mask.npy"), history.teachers[-1].is_provisional)
    assert "--include-provisional adds them" in shell.run_petrel(*arguments[:3]).stdout
    assert np.load(tmp_path / "teacher.npy").tobytes() == history.trusted_labels[-1].tobytes()


def test_only_the_last_states_are_kept_and_archived_manifests_are_unchanged(history):
    wait_until(lambda: all(history.list_stored_rounds(i, "residuals") == [4, 5] for i in range(3)))
    versions = range(1, ROUND_COUNT + 1)
    assert [history.get_body(version) for version in versions] == history.documents


@pytest.mark.parametrize(
    ("base", "version", "query"),
    [
        (1, 2, ""),
        (4, 5, ""),
        (1, 5, "?base=1"),
        (5, 2, "?base=5"),
        (0, 1, "?base=0"),
        (0, 3, "?base=0"),
    ],
)
def test_patch_leads_from_its_base_to_its_version(history, base, version, query):
    codes = history.get_codes(base) if base else np.full_like(history.get_codes(1), NAN_CODE)
    apply_patch(codes, history.get_body(f"{version}/patch{query}"))
    assert np.array_equal(codes, history.get_codes(version))


@pytest.mark.parametrize("path", ["1/patch", "6/patch?base=0", "5/patch?base=6", "6/patch?base=5"])
def test_patch_without_both_versions_is_not_found(history, path):
    with pytest.raises(ProblemError) as error:
        history.get_body(path)
    assert error.value.status == 404


def test_archived_versions_keep_only_patches_and_survive_a_lost_node_and_a_corrupt_patch(history):
    cluster = history.cluster
    wait_until(lambda: all(history.list_stored_rounds(i, "codes") == [1, 4, 5] for i in range(3)))
    [patch_path] = cluster.get_data_directory(0).glob("blobs/patch-4-*")
    patch_path.write_bytes(bytes(patch_path.stat().st_size))
    cluster.kill_node(0)  # This clears its caches.
    cluster.start_node(0)
    cluster.wait_until_ready()
    cluster.kill_node(2)
    credentials = replace(history.credentials, endpoints=history.credentials.endpoints[:1])
    with Client(credentials, state_directory=cluster.directory / "other-state") as client:
        for version, labels in enumerate(history.trusted_labels, 1):
            path = f"/v1/teachers/{version}/labels.npy"
            served = client.transport.send_request("GET", path).body
            assert np.load(io.BytesIO(served)).tobytes() == labels.tobytes()
            assert client.get_teacher(version).labels.tobytes() == labels.tobytes()
    assert any(patch_path.read_bytes())

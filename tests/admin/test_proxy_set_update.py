"""Replacing the proxy set of a running cluster."""

import io
from datetime import UTC, datetime

import numpy as np
import pytest
from msgspec.structs import replace

from petrel import Client
from petrel.aggregation import Aggregator
from petrel.client.errors import PredictionError, ProblemError
from petrel.client.uploads.transfer import UploadRecord
from petrel.etcd.client import KeyChange
from petrel.etcd.transaction import Snapshot, Transaction
from petrel.metadata import records
from petrel.protocol.credentials import write_credentials
from petrel.protocol.errors import ErrorCode
from petrel.protocol.messages import Receipt
from petrel.protocol.proxy_set import CellMapping, join_image_ids
from petrel.protocol.settings import Settings
from petrel.protocol.upload_body import VOTES_MEDIA_TYPE, build_votes_body
from petrel.server.config import read_secrets
from petrel.server.publishing.closed_round import load_closed_round
from petrel.server.publishing.limited_groups import LimitedGroup, seal_groups
from petrel.storage.encryption import Keyring
from tests.admin.disk_copies import lose_every_disk, start_restored_nodes
from tests.admin.operator_support import (
    SMALL_NETWORK_SETTINGS,
    create_predictions,
    run_command,
    wait_until,
)
from tests.admin.small_network import SHAPE, start_small_network
from tests.shell_blocks import run_shell_block

NOW = datetime(2027, 1, 1, tzinfo=UTC)
SAMPLE_SETTINGS = {"aggregation.sample_image_count": 200}
OLD_IDS = [f"image-{index:07d}" for index in range(SHAPE[0])]
OLD_FINDINGS = ["finding-00", "finding-01"]
NEW_IDS = np.random.default_rng(0).permutation([*OLD_IDS[20:], *map(str, range(70))]).tolist()
NEW_FINDINGS = ["finding-01", "added", "finding-00"]
MAPPING = CellMapping(
    np.array([OLD_IDS.index(name) if name in OLD_IDS else -1 for name in NEW_IDS]),
    np.array([1, -1, 0]),
)
IS_KEPT = MAPPING.rows >= 0


def convert_to_new_order(values):
    """A reference that shares no code with CellMapping."""
    converted = np.full((len(NEW_IDS), 3), np.nan, values.dtype)
    for row, name in enumerate(NEW_IDS):
        if name in OLD_IDS:
            converted[row, [2, 0]] = values[OLD_IDS.index(name)]
    return converted


def write_table(directory, image_ids=NEW_IDS, findings=NEW_FINDINGS):
    path, row_end = directory / "proxy-set.csv", "," * len(findings) + "\n"
    path.write_text(f"image_id,{','.join(findings)}\n" + "".join(i + row_end for i in image_ids))
    return path


def put_array(client, round_number, proxy_set_id, values):
    np.save(body := io.BytesIO(), values)
    return put_body(client, round_number, proxy_set_id, body.getvalue(), {})


def put_body(client, round_number, proxy_set_id, body, headers):
    headers |= {"Idempotency-Key": f"put-{round_number}", "Petrel-Proxy-Set": proxy_set_id}
    path, transport = f"/v1/rounds/{round_number}/upload", client.transport
    return transport.call_with_retries(
        lambda endpoint: transport.send_once(endpoint, "PUT", path, headers=headers, body=body)
    ).decode(Receipt)


def create_aggregator(network, reference_labels):
    rosters = np.ones((9, 2), bool)
    rosters[7, 0] = False
    settings = SMALL_NETWORK_SETTINGS | SAMPLE_SETTINGS
    secret = read_secrets(network.cluster.get_node_directory(0)).cluster_secret
    network.operator.approve_findings(["site-7"], ["finding-01"])
    network.operator.set_reference_labels(reference_labels)
    network.operator.abandon_round(1)
    return Aggregator(
        9,
        *SHAPE,
        rosters,
        settings={name: value for name, value in settings.items() if "aggregation" in name},
        secret=bytes.fromhex(secret),
        reference_labels=reference_labels,
    )


def test_runbook_keeps_state_and_orders_and_equals_the_aggregator(tmp_path, caplog):
    with start_small_network(tmp_path, 3, SAMPLE_SETTINGS) as network:
        operator, clients = network.operator, [network.create_client(i) for i in range(8)]
        old_values = {i: create_predictions(SHAPE, i).astype(np.float16) for i in range(8)}
        reference_labels = np.full(SHAPE, np.nan)
        reference_labels[:100] = old_values[0][:100] > 0.2
        aggregator = create_aggregator(network, reference_labels)
        old_id = operator.get_proxy_set().id
        network.upload_round(change=lambda index, _: old_values[index])

        run_shell_block("changes.md#The proxy set", 0, tmp_path)
        write_table(tmp_path)
        output = run_shell_block("changes.md#The proxy set", 1, tmp_path)

        assert "applies from round 3" in output and "350, with 70 added" in output
        assert "20 images, of which 20 have reference labels" in output
        network.close_round(2)
        first = clients[1].get_latest_teacher(proxy_set_id=old_id)
        expected = aggregator.combine_round(old_values, round_number=2)
        assert np.array_equal(first.labels, expected, equal_nan=True)
        aggregator.change_proxy_set(MAPPING.rows, MAPPING.columns)
        run_shell_block("changes.md#The proxy set", 2, tmp_path)
        new_id = operator.get_proxy_set().id
        for index, client in enumerate(clients):
            client.proxy_set_id = old_id if index in (1, 2, 7) else new_id
        for round_number in (3, 4):
            uploads = {index: convert_to_new_order(values) for index, values in old_values.items()}
            for index in (0, 3, 4, 5, 6):
                added = create_predictions(uploads[index].shape, index).astype(np.float16)
                uploads[index] = np.where(np.isnan(uploads[index]), added, uploads[index])
                assert clients[index].upload_predictions(uploads[index]).round_proxy_set is None
            receipt = put_array(clients[2], round_number, old_id, old_values[2])
            assert (receipt.proxy_set, receipt.round_proxy_set) == (old_id, new_id)
            for index in (1, 7):
                assert clients[index].upload_predictions(old_values[index]).proxy_set == new_id
            network.close_round(round_number)
            teacher = clients[0].wait_for_teacher(round_number, timeout=120)
            assert (teacher.image_ids, teacher.findings) == (NEW_IDS, NEW_FINDINGS)
            assert np.array_equal(teacher.labels, aggregator.combine_round(uploads), equal_nan=True)
            assert (teacher.manifest.patch_sha256 is None) == (round_number == 3)
            assert not np.isnan(teacher.labels[IS_KEPT][:, [0, 2]]).any()
        assert f"--proxy-set-id {new_id}" in caplog.text
        assert not np.isnan(clients[0].get_latest_teacher(include_provisional=True).labels).any()

        # The scored set belongs to the site, not to its state directory.
        with Client(network.credentials[1], state_directory=tmp_path / "empty") as fresh:
            for client in (clients[1], fresh):
                view = client.get_latest_teacher().confirm_order()
                assert view.image_ids == OLD_IDS and np.isnan(view.labels[:20]).all()
                kept = convert_to_new_order(view.labels)[IS_KEPT][:, [0, 2]]
                assert np.array_equal(kept, teacher.labels[IS_KEPT][:, [0, 2]])
                view.save(tmp_path / "view.npy")
            assert np.array_equal(fresh.get_cached_teacher().codes, view.codes)
        arguments = ["--state-directory", tmp_path / "empty", "--output", tmp_path / "view.csv"]
        output = run_command(tmp_path / "site-1.toml", "download", *arguments)
        assert f"{np.isfinite(view.labels).mean():.1%} of the labels" in output
        assert "No trusted labels" not in output
        with pytest.raises(PredictionError, match="shape"):
            clients[1].upload_predictions(uploads[0])
        with pytest.raises(ProblemError) as refusal:
            put_array(clients[2], 5, "0" * 64, old_values[2])
        assert refusal.value.code is ErrorCode.PROXY_SET_MISMATCH
        old = clients[0].get_teacher(1, proxy_set_id=old_id)
        assert old.image_ids == OLD_IDS and np.array_equal(old.codes, first.codes)
        assert clients[7].get_site().findings == ["finding-01"]
        categories = operator.get_site_categories()
        assert categories.findings == NEW_FINDINGS
        assert categories.sites["site-7"][1:] == ["not_approved"] * 2
        assert network.list_actions().count("proxy-set.update") == 1
        wait_until(lambda: len(operator.get_version_history().versions) == 3)
        _, changed, last = operator.get_version_history().versions
        assert [f.finding for f in changed.findings] == NEW_FINDINGS
        assert changed.findings[0].change < 0.02 and last.findings[0].change is not None
        assert operator.get_status().alerts == []


def test_refusals_retraction_and_restore(tmp_path):
    with start_small_network(tmp_path, 3) as network, network.create_client() as client:
        operator, admin_path = network.operator, network.cluster.admin_credentials_path

        def update(*table, credentials_path=admin_path, exit_code=1):
            path = write_table(tmp_path, *table)
            return run_command(credentials_path, "proxy-set", "update", path, exit_code=exit_code)

        network.publish_round()
        first = client.get_latest_teacher()
        token_path = tmp_path / "token.toml"
        write_credentials(token_path, operator.credentials)
        assert "needs the cluster key" in update(credentials_path=token_path)
        assert "cannot be removed" in update(NEW_IDS, ["finding-00"])
        labels = np.full(SHAPE, np.nan)
        labels[[0, 50], 0] = 1, 0
        operator.set_reference_labels(labels)
        assert "reference labels do not fit" in update()
        operator.set_reference_labels(None)
        # No round opens with this set, so it withdraws nothing.
        update(OLD_IDS[:10], OLD_FINDINGS, exit_code=0)
        assert "applies from round 3" in update(exit_code=0)
        assert "No change" in update(exit_code=0)
        network.publish_round()
        assert "withdrawn earlier, such as 'image-0000003'" in update([*NEW_IDS, OLD_IDS[3]])
        network.publish_round()

        operator.retract_teachers(2, "test")

        expected = convert_to_new_order(first.labels)
        assert np.array_equal(
            client.get_teacher(4).confirm_order().labels, expected, equal_nan=True
        )
        assert [f.finding for f in operator.get_status().findings] == NEW_FINDINGS
        run_command(admin_path, "backup", "create", tmp_path / "backup")
        lose_every_disk(network)
        run_command(admin_path, "backup", "restore", tmp_path / "backup", network.cluster.directory)
        start_restored_nodes(network)

        assert client.get_newest_proxy_set().image_ids == NEW_IDS
        with Client(network.credentials[1], state_directory=tmp_path / "empty") as fresh:
            assert fresh.get_teacher(1).image_ids == OLD_IDS
            assert fresh.get_teacher(4).image_ids == NEW_IDS
        assert "withdrawn earlier" in update([*NEW_IDS, OLD_IDS[3]])
        network.operator.confirm_recovery()
        assert network.publish_round(range(1, 8)) > 1000


def test_update_that_no_round_has_used_can_be_undone(tmp_path):
    with start_small_network(tmp_path, 1) as network, network.create_client() as client:
        operator, admin_path = network.operator, network.cluster.admin_credentials_path

        def update_proxy_set(*table):
            return run_command(admin_path, "proxy-set", "update", write_table(tmp_path, *table))

        labels = np.full(SHAPE, np.nan)
        labels[[0, 1, 50, 51], 0] = 1, 0, 1, 0
        operator.set_reference_labels(labels)
        network.publish_round()
        update_proxy_set(NEW_IDS, [*OLD_FINDINGS, "mistake"])
        operator.approve_findings(["site-0"], ["finding-00", "mistake"])

        assert "removed again: mistake" in update_proxy_set(OLD_IDS, OLD_FINDINGS)

        assert operator.count_reference_labels().image_count == 4
        network.publish_round()
        network.publish_round()
        teacher = client.get_latest_teacher()
        assert (teacher.image_ids, teacher.findings) == (OLD_IDS, OLD_FINDINGS)
        # The images can still be added, and another finding does not inherit the approval.
        assert "70 added" in update_proxy_set(NEW_IDS, NEW_FINDINGS)
        network.publish_round()
        network.publish_round()
        assert client.transport.send_request("GET", "/v1/site").decode(dict)["findings"] == [
            "finding-00"
        ]
        assert operator.list_teachers(1)[0].findings == NEW_FINDINGS


def test_update_and_converted_uploads_survive_the_loss_of_a_node(tmp_path):
    with start_small_network(tmp_path, 3) as network, network.create_client() as client:
        cluster, operator, old_id = network.cluster, network.operator, client.get_proxy_set().id
        network.publish_round()
        update = operator.prepare_proxy_set_update(join_image_ids(NEW_IDS), NEW_FINDINGS)
        cluster.kill_node(0)

        change = operator.update_proxy_set(update)

        assert operator.update_proxy_set(update).predecessor == change.id
        assert not any(site.has_newest_proxy_set for site in operator.list_sites())
        values = create_predictions(SHAPE, 0).astype(np.float16)
        with network.create_client(1) as retrying_client:
            # A crash after the commit leaves the record unresolved.
            receipt = retrying_client.upload_predictions(values, proxy_set_id=old_id)
            directory = retrying_client.state.get_upload_directory(retrying_client.get_site())
            path = directory / receipt.sha256
            record = retrying_client.state.read_record(path, UploadRecord)
            retrying_client.state.write_record(
                path, replace(record, receipt=None, unresolved_round=2)
            )
            network.publish_round([0, *range(2, 8)])
            assert retrying_client.upload_predictions(values) == receipt
        for invalid, code in [
            (values[1:], ErrorCode.INVALID_SHAPE),
            (values + 1, ErrorCode.INVALID_VALUE),
        ]:
            with pytest.raises(ProblemError) as refusal:
                put_array(client, 3, old_id, invalid)
            assert refusal.value.code is code
        # The SDK sends 4-bit votes to a round that opened after it had built them.
        headers = {"Content-Type": VOTES_MEDIA_TYPE}
        put_body(client, 3, old_id, build_votes_body(values.T), headers)
        cluster.start_node(0)
        cluster.wait_until_ready()
        network.publish_round(range(1, 8))
        assert operator.get_site_categories().sites["site-0"] == [
            "eligible",
            "abstained",
            "eligible",
        ]
        image_files = "blobs/image-*"
        wait_until(lambda: len(list(cluster.get_data_directory(0).glob(image_files))) >= 3)
        assert network.list_actions().count("proxy-set.update") == 1


def test_scores_on_added_cells_count_if_the_round_closes_during_the_upload(tmp_path):
    with start_small_network(tmp_path, 1) as network, network.create_client(7) as client:
        operator = network.operator
        network.upload_round(range(7))
        update = operator.prepare_proxy_set_update(join_image_ids(NEW_IDS), NEW_FINDINGS)
        client.proxy_set_id = operator.update_proxy_set(update).id
        values = create_predictions(client.get_proxy_set().shape, 0)

        def close_first_round(*_):
            if operator.get_round(1).state == "open":
                network.close_round(1)

        receipt = client.upload_predictions(values, on_progress=close_first_round)

        assert (receipt.round, receipt.round_proxy_set) == (2, None)
        network.publish_round(range(7))
        assert operator.get_site_categories().sites["site-7"][1] != "abstained"


@pytest.mark.parametrize("state", ["closed", "published"])
def test_group_limit_follows_its_finding(state):
    """A closed round has the cluster's current limits, and a published one its closure's."""
    keyring, transaction = Keyring("id", lambda: {1: bytes(32)}), Transaction(Snapshot())
    round_ = records.Round(3, NOW, Settings(), 2, 3, NOW, state=state, proxy_set_number=1)
    limits = seal_groups(keyring, [LimitedGroup(last_round=9, finding_key=0, site_mask=b"\x80")])
    transaction.put(
        records.PROXY_SETS, 1, records.ProxySet(1, "", 1, NEW_FINDINGS, [1, 2, 0], 1, 3)
    )
    transaction.put(records.ROUNDS, 3, round_)
    if state == "closed":
        transaction.put(records.GROUP_LIMITS, "", limits)
        limits = None
    transaction.put(records.CLOSURES, 3, records.Closure({0: "7"}, [0] * 3, limits))
    upload = records.SavedUpload(b"", "", NOW, 0, "", [], 1, "")
    transaction.put(records.UPLOADS.select_round(3), "site", upload)
    snapshot = Snapshot().apply_changes(KeyChange(*item, 1) for item in transaction.writes.items())

    inputs = load_closed_round(snapshot, 3, keyring).inputs

    assert inputs.is_limited.tolist() == [[False, False, True]]

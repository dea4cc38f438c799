"""What the state directory tells a later call: upload outcomes, and the teachers seen."""

import itertools
import os
import signal
import sys

import msgspec
import numpy as np
import pandas as pd
import pytest

from petrel import Client, HistoryForkError, NotSavedError, OutcomeUnknownError, PetrelError
from petrel.client.uploads.transfer import UploadRecord
from petrel.protocol.errors import Problem
from petrel.protocol.messages import Manifest
from tests.admin.operator_support import wait_until
from tests.admin.small_network import start_small_network
from tests.client.network import SiteShell, wait_for_process
from tests.client.ordered_network import FINDINGS, IMAGE_IDS, drop_receipt, start_ordered_network

FILL_STDOUT_AND_UPLOAD = """
import fcntl, os, sys
read_descriptor, write_descriptor = os.pipe()
os.write(write_descriptor, bytes(fcntl.fcntl(write_descriptor, fcntl.F_GETPIPE_SZ)))
os.dup2(write_descriptor, 1)
os.set_inheritable(read_descriptor, True)
os.execv(sys.executable, [sys.executable, "-m", "petrel", "upload", "scores.npy"])
"""
INTERRUPT_DURING_FINALIZATION = """
import signal
from petrel.cli.main import main
class Interrupter:
    def __del__(self, raise_signal=signal.raise_signal, number=signal.SIGINT):
        raise_signal(number)
interrupter = Interrupter()
main(["upload", "scores.npy"])
"""


@pytest.fixture(scope="module")
def ordered(tmp_path_factory):
    with start_ordered_network(tmp_path_factory.mktemp("repeated")) as network:
        network.network.publish_round()
        yield network


@pytest.fixture
def site(ordered, monkeypatch):
    site = ordered.add_site()
    monkeypatch.setenv("PETREL_PROXY_SET_ID", ordered.call_client(site, "id", "get_site").proxy_set)
    return site


@pytest.fixture
def client(ordered, site):
    with ordered.create_client(site) as client:
        yield client


def upload_without_answer(ordered, client):
    """Return the scores and the receipt of an upload that is saved, with an unknown outcome."""
    scores = ordered.create_scores(client.get_proxy_set(), 0)
    with (
        ordered.intercept_requests(drop_receipt),
        client.transport.override_retry_seconds(0),
        pytest.raises(OutcomeUnknownError),
    ):
        client.upload_predictions(scores, should_validate=False)
    return scores, client.get_receipt(ordered.get_round_number())


def test_upload_that_is_killed_before_it_prints_its_receipt_counts_once(
    ordered, site, client, tmp_path
):
    shell = SiteShell(tmp_path, site)
    np.save(tmp_path / "scores.npy", ordered.create_scores(client.get_proxy_set(), 0))
    number = ordered.get_round_number()
    with shell.start(sys.executable, "-c", FILL_STDOUT_AND_UPLOAD) as process:
        try:
            pattern = "state/v1/clusters/*/uploads/*/[!.]*"
            wait_until(
                lambda: any(b'"receipt":{' in p.read_bytes() for p in tmp_path.glob(pattern))
            )
        finally:
            process.send_signal(signal.SIGKILL)
    ordered.network.publish_round()

    assert f"Saved in round {number}" in shell.run_petrel("upload", "scores.npy").stdout
    assert client.get_receipt(number + 1) is None
    assert f"Saved in round {number + 1}" in shell.run_petrel("upload", "scores.npy").stdout


def test_command_that_waits_for_the_same_upload_prints_its_receipt(ordered, site, client, tmp_path):
    shell, processes = SiteShell(tmp_path, site), []
    np.save(tmp_path / "scores.npy", ordered.create_scores(client.get_proxy_set(), 0))

    def start_second_job(*_):
        if not processes:
            options = ["--state-directory", ordered.get_state_directory(site)]
            processes.append(shell.start_petrel("upload", "scores.npy", *options))
            assert any("Waiting for another upload" in line for line in processes[0].stderr)

    receipt = client.upload_predictions(tmp_path / "scores.npy", on_progress=start_second_job)
    assert f"Saved in round {receipt.round}" in wait_for_process(processes[0]).stdout


@pytest.mark.parametrize("name", ["none", "earlier", "newest"])
def test_retry_after_an_update_returns_the_original_receipt(ordered, client, name):
    scores, saved = upload_without_answer(ordered, client)
    set_ids = {"earlier": client.proxy_set_id, "newest": ordered.update_proxy_set()}
    ordered.network.publish_round()
    client.proxy_set_id = set_ids.get(name)
    assert client.upload_predictions(scores).signature == saved.signature


def test_unnamed_retry_is_refused_if_its_round_was_abandoned(ordered, client):
    scores, _ = upload_without_answer(ordered, client)
    ordered.update_proxy_set()
    ordered.abandon_round()
    client.proxy_set_id = None
    with pytest.raises(NotSavedError, match="proxy_set_id"):
        client.upload_predictions(scores)


def test_retry_with_a_new_token_in_an_outage_is_unknown(ordered, site, client):
    scores, saved = upload_without_answer(ordered, client)
    with ordered.create_client(ordered.operator.rotate_site_token(site.name)) as rotated:
        with (
            ordered.intercept_requests(lambda _: None),
            rotated.transport.override_retry_seconds(0),
        ):
            with pytest.raises(OutcomeUnknownError):
                rotated.upload_predictions(scores)
            with pytest.raises(NotSavedError):
                rotated.upload_predictions(scores / 2)
        assert rotated.upload_predictions(scores).signature == saved.signature


def test_retry_with_unreadable_credentials_is_unknown(ordered, site, client, tmp_path):
    shell = SiteShell(tmp_path, site)
    np.save(tmp_path / "scores.npy", upload_without_answer(ordered, client)[0])
    (tmp_path / "site.toml").write_text("token =")
    options = ["--state-directory", ordered.get_state_directory(site)]
    assert shell.run_petrel("upload", "scores.npy", *options).returncode == 75


def test_unresolved_record_outlasts_any_number_of_later_uploads(ordered, client):
    scores, saved = upload_without_answer(ordered, client)
    ordered.network.publish_round()
    directory = client.state.get_upload_directory(client.get_site())
    for digest in (f"{index:064x}" for index in range(70)):
        client.state.write_record(directory / digest, UploadRecord("key", saved.proxy_set, digest))
    client.upload_predictions(scores / 2)
    assert len(list(directory.glob("[!.]*"))) < 70
    assert client.upload_predictions(scores).signature == saved.signature


def test_replayed_current_round_ends_the_upload_after_the_retry_period(ordered, client):
    scores = ordered.create_scores(client.get_proxy_set(), 0)
    document = client.transport.send_request("GET", "/v1/rounds/current").body
    ordered.abandon_round()
    counter = itertools.count()

    def replay_round(exchange):
        if exchange.path == "/v1/rounds/current" and next(counter) < 20:
            exchange.reply(200, document, {"Content-Type": "application/json"})
        else:
            exchange.relay()

    with (
        ordered.intercept_requests(replay_round),
        client.transport.override_retry_seconds(1),
        pytest.raises(NotSavedError, match="must not cache"),
    ):
        client.upload_predictions(scores)


@pytest.mark.parametrize("call", ["get_latest_manifest", "get_teacher"])
def test_cached_teacher_is_not_returned_once_a_call_has_seen_its_retraction(ordered, client, call):
    version = ordered.network.publish_round()
    client.get_latest_teacher()
    ordered.operator.retract_teachers(version, "poisoned")
    getattr(client, call)(*([version] if call == "get_teacher" else []))
    assert client.get_cached_teacher() is None


def test_each_site_of_a_shared_state_directory_is_warned_once(ordered, site, client, caplog):
    version = ordered.network.publish_round()
    with Client(ordered.add_site(), state_directory=ordered.get_state_directory(site)) as other:
        for each in (client, other):
            each.get_latest_teacher()
        ordered.operator.retract_teachers(version, "poisoned")
        for each, is_warned in [(client, True), (other, True), (client, False), (other, False)]:
            caplog.clear()
            each.get_latest_teacher()
            assert (f"version {version} is retracted" in caplog.text) == is_warned


@pytest.mark.parametrize("has_other_unresolved_upload", [False, True])
def test_interrupt_before_the_last_chunk_is_not_saved(
    ordered, site, tmp_path, has_other_unresolved_upload
):
    routed = ordered.interceptor.route(site)
    shell = SiteShell(tmp_path, routed)
    with Client(routed, state_directory=tmp_path / "state") as client:
        np.save(tmp_path / "scores.npy", ordered.create_scores(client.get_proxy_set(), 1))
        if has_other_unresolved_upload:
            upload_without_answer(ordered, client)

    def interrupt_upload(exchange):
        if exchange.path != "/v1/rounds/current":
            return exchange.relay()
        process.send_signal(signal.SIGINT)
        return process.wait()

    with ordered.intercept_requests(interrupt_upload):
        process = shell.start_petrel("upload", "scores.npy")
        result = wait_for_process(process)
    assert result.returncode == 1 and "Not saved: interrupted" in result.stderr


def test_interrupt_after_the_receipt_keeps_exit_status_0(ordered, site, client, tmp_path):
    np.save(tmp_path / "scores.npy", ordered.create_scores(client.get_proxy_set(), 0))
    process = SiteShell(tmp_path, site).start(sys.executable, "-c", INTERRUPT_DURING_FINALIZATION)
    assert wait_for_process(process).returncode == 0
    assert client.get_receipt(ordered.get_round_number())


def test_validation_keeps_a_downloaded_teacher_until_its_retraction(ordered, client):
    scores = ordered.create_scores(client.get_proxy_set(), 0)
    client.validate_predictions(scores)
    first_version = ordered.network.publish_round()
    assert client.validate_predictions(scores).teacher_version == first_version
    assert client.get_cached_teacher().version == first_version
    client.get_latest_teacher()
    assert ordered.network.publish_round() == client.validate_predictions(scores).teacher_version
    assert client.get_cached_teacher().version == first_version
    ordered.operator.retract_teachers(first_version, "poisoned")
    report = client.validate_predictions(scores)
    assert client.get_cached_teacher().version == report.teacher_version


def test_validation_does_not_hide_a_later_download_of_an_older_version(ordered, client):
    scores = ordered.create_scores(client.get_latest_teacher(), 0)
    version = ordered.network.publish_round()
    ordered.network.publish_round()
    client.validate_predictions(scores)
    client.get_teacher(version)
    assert client.get_cached_teacher().version == version


def test_masked_reference_label_is_no_label(ordered, client):
    labels = np.ma.array(ordered.create_scores(client.get_proxy_set(), 0).round())
    labels[200:] = np.ma.masked
    set_id = ordered.operator.get_proxy_set().id
    expected = ordered.operator.set_reference_labels(labels.filled(np.nan), set_id)
    reports = [
        ordered.operator.set_reference_labels(each, set_id) for each in (labels, list(labels))
    ]
    ordered.operator.set_reference_labels(None)
    assert reports == [expected, expected]


def test_download_of_an_old_version_does_not_repeat_a_warning(ordered, site, caplog):
    version = ordered.network.publish_round()
    ordered.call_client(site, 0, "get_latest_teacher")
    ordered.operator.retract_teachers(version, "poisoned")
    for call in [("get_teacher", 1), ("get_teacher", 1), ("get_latest_teacher",)]:
        ordered.call_client(site, 0, *call)
        assert caplog.text.count(f"version {version} is retracted") == 1


def test_reference_labels_with_image_ids_are_not_read_by_position(ordered, client):
    proxy_set = client.get_proxy_set()
    labels = ordered.create_scores(proxy_set, 0).round()
    frame = pd.DataFrame(labels, proxy_set.image_ids, proxy_set.findings)[::-1]
    for source in (frame, [row for _, row in frame.iterrows()]):
        with pytest.raises(PetrelError, match="order of the proxy set"):
            ordered.operator.set_reference_labels(source)


@pytest.mark.parametrize("name", ["labels", "is_provisional", "codes"])
def test_arrays_of_a_teacher_are_read_only(client, name):
    with pytest.raises(ValueError, match="read-only"):
        getattr(client.get_latest_teacher(), name)[0] = 1


def test_verified_receipt_has_no_unsigned_field(ordered, client):
    receipt = client.upload_predictions(ordered.create_scores(client.get_proxy_set(), 0))
    edited = msgspec.structs.replace(receipt, round_state="abandoned", teacher_version=99)
    assert client.verify_receipt(msgspec.json.encode(edited)) == receipt


def test_receipt_verifies_in_any_encoding_of_json(ordered, client):
    receipt = client.upload_predictions(ordered.create_scores(client.get_proxy_set(), 0))
    text = msgspec.json.encode(receipt).decode() + "\r\n"
    for encoding in ("utf-8-sig", "utf-16"):
        assert client.verify_receipt(text.encode(encoding)) == receipt


@pytest.mark.parametrize("document", [b"", b"\xff", b'{"a":' * 10_000], ids=len)
def test_unreadable_signed_document_is_malformed(client, document):
    with pytest.raises(PetrelError, match="malformed"):
        client.verify_receipt(document)
    with pytest.raises(PetrelError, match="malformed"):
        client.transport.verifier.verify_document(document, Manifest)


def test_interrupted_download_keeps_the_cached_teacher(ordered, site, client):
    first = client.get_latest_teacher()
    ordered.network.publish_round()
    with (
        ordered.intercept_requests(lambda e: e.path == "/v1/teachers/latest" and e.relay()),
        client.transport.override_retry_seconds(0),
    ):
        with pytest.raises(PetrelError):
            client.get_latest_teacher()
        cached = ordered.call_client(site, 0, "get_cached_teacher")
    assert cached is not None and np.array_equal(cached.codes, first.codes)


def test_cache_needs_no_cluster_for_an_exported_set(ordered):
    ordered.abandon_round()
    ordered.network.publish_round()
    site = ordered.add_site()
    version = ordered.call_client(site, 0, "get_latest_teacher").version
    exported = ordered.call_client(site, 0, "get_proxy_set", ordered.update_proxy_set())
    with (
        ordered.intercept_requests(lambda _: None),
        ordered.create_client(site, retry_seconds=0, proxy_set_id=exported.id) as client,
    ):
        assert client.get_cached_teacher().image_ids == exported.image_ids
        report = client.validate_predictions(ordered.create_scores(exported, 0))
    assert report.is_valid and report.teacher_version == version


def test_state_directory_in_home_is_the_same_from_any_directory(site, tmp_path, monkeypatch):
    monkeypatch.setenv("HOME", str(tmp_path / "home"))
    monkeypatch.chdir(tmp_path)
    assert Client(site, state_directory="~/state").state.root == tmp_path / "home/state/v1"
    (earlier_root := tmp_path / "~/state/v1").mkdir(parents=True)
    assert Client(site, state_directory="~/state").state.root == earlier_root


def test_saved_teacher_replaces_the_target_of_a_link_and_no_special_file(client, tmp_path):
    teacher = client.get_latest_teacher()
    (tmp_path / "link.npy").symlink_to("target.npy")
    teacher.save(tmp_path / "link.npy")
    assert np.array_equal(np.load(tmp_path / "target.npy"), teacher.labels, equal_nan=True)
    os.mkfifo(tmp_path / "pipe")
    with pytest.raises(PetrelError, match="not a regular file"):
        teacher.save(tmp_path / "pipe")


@pytest.mark.slow
def test_latest_manifest_never_goes_backwards(ordered, client):
    backup = ordered.create_backup()
    version = ordered.network.publish_round()
    assert client.get_latest_teacher().version == version
    ordered.restore_backup(backup)
    with pytest.raises(HistoryForkError):
        client.get_latest_manifest()
    assert ordered.network.publish_round() == client.get_latest_manifest().version
    assert client.get_cached_teacher() is None


@pytest.mark.slow
def test_old_version_keeps_the_cached_provisional_labels(tmp_path):
    def abstain_on_first_images(index, values):
        if index >= 5:
            values[:50] = np.nan
        return values

    with start_small_network(tmp_path, 1, {"aggregation.max_faulty_fraction": 0.25}) as network:
        for _ in range(2):
            network.publish_round(change=abstain_on_first_images)
        with network.create_client() as client:
            latest = client.get_latest_teacher(include_provisional=True)
            assert client.get_teacher(1, include_provisional=True).is_provisional.any()
    with network.create_client() as client, client.transport.override_retry_seconds(0):
        cached = client.get_cached_teacher(include_provisional=True)
    assert np.array_equal(cached.codes, latest.codes)


def test_download_names_why_a_finding_has_no_labels(tmp_path):
    with start_ordered_network(tmp_path) as ordered:
        shell = SiteShell(tmp_path, ordered.add_site())
        ordered.operator.retract_teachers(ordered.network.publish_round(), "poisoned")
        output = shell.run_petrel("download", "--output", "teacher.npy").stdout
        assert "retracted" in output and "too few" not in output
        ordered.network.publish_round()
        set_id = ordered.update_proxy_set((IMAGE_IDS, [*FINDINGS, "Edema"]))
        shell.environment["PETREL_PROXY_SET_ID"] = set_id
        output = shell.run_petrel("download", "--output", "teacher.npy").stdout
        assert "Edema: not in the proxy set" in output and "too few" not in output


@pytest.mark.parametrize("event", ["rotation", "outage"])
def test_refusal_of_a_proxys_second_copy_does_not_mean_not_saved(tmp_path, event):
    def repeat_last_chunk(exchange):
        if exchange.command != "PATCH":
            return exchange.relay()
        assert exchange.forward().status == 201
        if event == "outage":
            problem = Problem(
                title="Unavailable", status=503, detail="no quorum", code="unavailable"
            )
            return exchange.reply(503, msgspec.json.encode(problem))
        ordered.operator.rotate_site_token(site.name)
        return exchange.relay()

    with (
        start_ordered_network(tmp_path) as ordered,
        ordered.create_client(site := ordered.add_site(), retry_seconds=0) as client,
    ):
        scores = ordered.create_scores(client.get_proxy_set(), 0)
        expected = pytest.raises(OutcomeUnknownError, match=r"\((unavailable|invalid_token)\)")
        with ordered.intercept_requests(repeat_last_chunk), expected:
            client.upload_predictions(scores)

"""The cache returns no teacher that is older than a delivered one, or known to be retracted."""

import errno
import os

import pytest

from petrel import PetrelError
from petrel.client import state
from petrel.client.errors import StateError, TeacherTimeoutError
from tests.admin.operator_support import wait_until
from tests.client.ordered_network import start_ordered_network


@pytest.fixture(scope="module")
def ordered(tmp_path_factory):
    with start_ordered_network(tmp_path_factory.mktemp("cached")) as network:
        network.network.publish_round()
        yield network


@pytest.fixture
def client(ordered):
    """It has downloaded the latest version."""
    ordered.network.publish_round()
    with ordered.create_client(ordered.add_site()) as client:
        client.get_latest_teacher()
        yield client


def fail_writes(monkeypatch, should_fail):
    replace_atomically = state.replace_atomically

    def replace_or_fail(path, **options):
        if should_fail(path):
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        return replace_atomically(path, **options)

    monkeypatch.setattr(state, "replace_atomically", replace_or_fail)


def retract_latest_version(ordered):
    [latest] = ordered.operator.list_teachers(1)
    ordered.operator.retract_teachers(latest.version, "poisoned")
    wait_until(lambda: ordered.operator.list_teachers(1)[0].version - latest.version)


def test_download_takes_the_space_of_the_older_cached_teacher(ordered, client, monkeypatch):
    fail_writes(
        monkeypatch, lambda path: path.suffix == ".codes" and any(path.parent.glob("*.codes"))
    )
    version = ordered.network.publish_round()
    assert client.get_latest_teacher().version == version
    assert client.get_cached_teacher().version == version


def test_older_teacher_is_not_returned_if_only_the_manifest_fits(ordered, client, monkeypatch):
    version = ordered.network.publish_round()
    fail_writes(monkeypatch, lambda path: path.name != "newest.json")
    assert client.get_latest_teacher().version == version
    assert client.get_cached_teacher() is None


def test_cache_that_is_older_than_the_delivered_version_is_not_returned(ordered, client):
    """Release 0.5.0 left such a state directory after a failed write of the codes."""
    ordered.network.publish_round()
    client.state.record_delivered_manifest(client.get_latest_manifest(), client.get_site().site)
    assert client.get_cached_teacher() is None


@pytest.mark.parametrize("method", ["get_latest_teacher", "wait_for_teacher", "get_teacher"])
def test_retraction_applies_although_the_disk_is_full(ordered, client, monkeypatch, caplog, method):
    retract_latest_version(ordered)
    fail_writes(monkeypatch, lambda _: True)
    with pytest.raises(StateError):
        getattr(client, method)(*([] if method == "get_latest_teacher" else [1]))
    assert "is retracted" in caplog.text
    assert client.get_cached_teacher() is None


@pytest.mark.parametrize("is_interrupted", [False, True])
def test_wait_records_a_retraction_without_a_patch(ordered, client, is_interrupted):
    def check_manifest(_):
        if is_interrupted:
            raise PetrelError("the caller ends the wait")

    retract_latest_version(ordered)
    with (
        ordered.intercept_requests(lambda exchange: "/patch" in exchange.path or exchange.relay()),
        pytest.raises(PetrelError if is_interrupted else TeacherTimeoutError),
    ):
        client.wait_for_teacher(ordered.get_round_number(), 0, on_poll=check_manifest)
    assert client.get_cached_teacher() is None

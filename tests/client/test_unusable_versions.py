"""After a restore, sites are warned of lost and retracted versions, and no cache returns one."""

import pytest

from petrel import Client, HistoryForkError, RoundAbandonedError
from tests.client.ordered_network import start_ordered_network

pytestmark = pytest.mark.slow


@pytest.fixture
def ordered(tmp_path):
    with start_ordered_network(tmp_path) as network:
        network.network.publish_round()
        yield network


@pytest.mark.parametrize("has_released_layout", [False, True])
def test_sites_are_warned_once_of_a_loss_and_of_a_retraction_before_it(
    ordered, caplog, has_released_layout
):
    sites = [ordered.add_site() for _ in range(3)]
    directory = ordered.get_state_directory(sites[0])
    clients = [Client(site, state_directory=directory) for site in sites]
    unaffected = clients.pop()
    unaffected.get_latest_teacher()
    assert ordered.network.publish_round() == 2
    backup = ordered.create_backup()
    assert ordered.network.publish_round() == 3
    for client in clients:
        client.get_latest_teacher()
    if has_released_layout:
        for path in [*directory.rglob("delivered.json"), *directory.rglob("downloaded.json")]:
            path.unlink()
    ordered.restore_backup(backup)
    ordered.operator.retract_teachers(2, "poisoned")

    cases = [(client, is_warned) for is_warned in (True, False) for client in clients]
    for client, is_warned in [*cases, (unaffected, has_released_layout)]:
        caplog.clear()
        client.get_latest_teacher()
        assert ("version 2 is retracted" in caplog.text) == is_warned
        assert ("lost teacher version 3" in caplog.text) == is_warned


@pytest.mark.parametrize("call", ["get_latest_teacher", "is_version_lost", "upload_predictions"])
def test_cached_teacher_is_not_returned_once_a_call_has_seen_its_loss(ordered, call):
    site = ordered.add_site()
    ordered.call_client(site, "kept", "get_latest_teacher")
    backup = ordered.create_backup()
    ordered.network.publish_round()
    with ordered.create_client(site) as client, ordered.create_client(site, "kept") as other:
        teacher = client.get_latest_teacher()
        other.get_latest_manifest()
        ordered.restore_backup(backup)
        if call == "get_latest_teacher":
            with pytest.raises(HistoryForkError):
                client.get_latest_teacher()
        elif call == "is_version_lost":
            assert client.is_version_lost(teacher.manifest)
        else:
            client.upload_predictions(
                ordered.create_scores(teacher, 0),
                proxy_set_id=teacher.proxy_set.id,
                should_validate=False,
            )

        assert client.get_cached_teacher() is None
        assert ordered.call_client(site, 0, "get_cached_teacher") is None
        assert other.is_version_lost(teacher.manifest)
        assert other.get_cached_teacher().version == 1


def test_download_of_an_old_version_warns_of_a_loss_once(ordered, caplog):
    site = ordered.add_site()
    backup = ordered.create_backup()
    ordered.network.publish_round()
    ordered.call_client(site, 0, "get_latest_teacher")
    ordered.restore_backup(backup)
    ordered.network.publish_round()
    for call in [("get_teacher", 1), ("get_cached_teacher",), ("get_latest_teacher",)]:
        assert ordered.call_client(site, 0, *call)
        assert caplog.text.count("lost teacher version 2") == 1


def test_wait_for_a_round_that_a_restore_has_lost_ends(ordered):
    backup = ordered.create_backup()
    ordered.network.publish_round()
    with ordered.create_client(ordered.network.credentials[-1]) as client:
        receipt = client.upload_predictions(ordered.create_scores(client.get_proxy_set(), 0))
        ordered.restore_backup(backup)
        with pytest.raises(RoundAbandonedError, match="has lost it"):
            client.wait_for_teacher(receipt.round, timeout=30)

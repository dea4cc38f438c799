"""A request acts only while its token is valid, at most once, and within the token's rights."""

import csv
import json
import time
from functools import partial

import numpy as np
import pytest

from petrel.client.errors import ProblemError, TransportError
from petrel.client.operator import OperatorClient
from petrel.protocol.credentials import hash_token
from petrel.protocol.operator.cluster_key import PROOF_HEADER, create_proof, find_cluster_key
from petrel.protocol.recovery.privacy_events import read_privacy_events
from tests.admin.operator_support import run_command
from tests.admin.small_network import SHAPE, start_small_network
from tests.admin.test_key_proofs import fetch_challenge
from tests.admin.test_proxy_set_recovery import update_proxy_set
from tests.admin.test_proxy_set_update import OLD_FINDINGS, OLD_IDS
from tests.server.api_routes import list_routes, prepare_request
from tests.server.raw_http import RawConnection


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    settings = {"round.period_seconds": 3600, "limits.requests_per_second": 10_000}
    with start_small_network(tmp_path_factory.mktemp("requests"), 1, settings) as network:
        network.upload_round([0])
        yield network


@pytest.fixture
def token_only(network):
    with OperatorClient(network.operator.credentials, retry_seconds=60) as client:
        yield client


def send_with_late_body(credentials, request_line, headers, body, revoke_token):
    """Revoke the token once the node has authorized it and asks for the body."""
    with RawConnection(credentials) as connection:
        headers = headers | {"Expect": "100-continue", "Content-Length": len(body)}
        assert connection.send_request(request_line, headers)[0] == 100, request_line
        revoke_token()
        connection.socket.sendall(body)
        return connection.read_response()


def test_revoked_operator_cannot_finish_adding_another(network):
    operator = network.operator
    body = {"name": "backdoor", "role": "operator", "token_sha256": hash_token("backdoor")}

    status, _, _ = send_with_late_body(
        operator.add_operator("thief"),
        "POST /v1/admin/operators",
        {},
        json.dumps(body).encode(),
        partial(operator.revoke_operator, "thief"),
    )

    assert status == 401
    assert "backdoor" not in [each.name for each in operator.list_operators()]


def test_every_writing_route_refuses_a_token_that_was_revoked_before_its_body(network):
    """A route without a body acts on its headers alone, so its token is revoked before them."""
    operator, statuses = network.operator, {}
    routes = [r for r in list_routes(operator.credentials) if r.method != "GET"]
    for index, route in enumerate(r for r in routes if r.tag != "public"):
        name = f"revoked-{index}"
        if route.tag == "site":
            [credentials] = operator.add_sites([name])
            revoke_token = partial(operator.revoke_sites, [name])
        else:
            credentials = operator.add_operator(name)
            revoke_token = partial(operator.revoke_operator, name)
        values, headers, body = prepare_request(operator, credentials, route)
        line = f"{route.method} {route.format_path(values)}"
        if route.has_body:
            statuses[line] = send_with_late_body(credentials, line, headers, body, revoke_token)[0]
            continue
        with RawConnection(credentials) as connection:
            assert connection.send_request("GET /v1/rounds/current")[0] == 200
            revoke_token()
            statuses[line] = connection.send_request(line, headers)[0]

    assert len(statuses) > 30
    assert {line: status for line, status in statuses.items() if status != 401} == {}
    assert not any(e.actor.startswith("revoked-") for e in operator.iterate_audit_entries())


def record_requests(client, call, is_delivered=True):
    """Run `call`; return a function that delivers its requests late, as a stalled link does.

    Unless `is_delivered`, the first request that would succeed is only recorded.
    """
    send_once, requests = client.transport.send_once, []

    def send_and_record(endpoint, method, path, *, headers, body):
        requests.append((f"{method} {path}", dict(headers or {}), body or b""))
        is_probe = "Petrel-Request-Id" in (headers or {}) and "Petrel-Action-Count" not in headers
        if not (is_delivered or is_probe or method == "GET"):
            raise TransportError("the link has stalled", is_permanent=True)
        return send_once(endpoint, method, path, headers=headers, body=body)

    def deliver_requests():
        with RawConnection(client.credentials) as connection:
            assert all(connection.send_request(*request)[0] < 500 for request in requests)

    with pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.setattr(client.transport, "send_once", send_and_record)
        if is_delivered:
            call()
        else:
            with pytest.raises(TransportError):
                call()
    return deliver_requests


@pytest.mark.parametrize("is_delivered", [True, False], ids=["committed", "timed_out"])
@pytest.mark.parametrize("action", ["add", "rotate", "resume", "set"])
def test_late_request_does_not_undo_a_later_one(network, token_only, action, is_delivered):
    client = network.operator if action == "rotate" else token_only
    setting = "storage.kept_state_count"
    rotate_token = partial(network.operator.rotate_site_token, "absent")
    first_call, later_call = {
        "add": (partial(client.add_operator, "guest"), partial(client.revoke_operator, "guest")),
        "rotate": (rotate_token, rotate_token),
        "resume": (client.resume_rounds, client.pause_rounds),
        "set": [partial(client.set_settings, {setting: value}) for value in (5, 6)],
    }[action]
    later_call()
    deliver_requests = record_requests(client, first_call, is_delivered)
    if not is_delivered:
        first_call()
    later_call()
    actions = network.list_actions()

    deliver_requests()

    assert network.list_actions() == actions


def test_late_copy_of_a_request_that_had_no_effect_does_not_end_a_pause(network, token_only):
    token_only.resume_rounds()
    deliver_requests = record_requests(token_only, token_only.resume_rounds)
    token_only.pause_rounds()

    deliver_requests()

    assert network.list_actions()[-1] == "round.pause"


def test_every_change_of_the_period_needs_the_key_and_counts_as_an_early_close(network, token_only):
    now = time.time()
    change = {"round.period_seconds": now / (now // 3600 - 1)}

    with pytest.raises(ProblemError, match="cluster_key_required"):
        token_only.set_settings(change)
    network.operator.set_settings(change)

    [event] = read_privacy_events(network.cluster.directory)
    assert event.is_early_close and event.settings == change


@pytest.fixture(scope="module")
def reference_labels(network):
    labels = np.full(SHAPE, np.nan)
    labels[:10, 0], labels[10:20, 0] = 1, 0
    network.operator.set_reference_labels(labels)
    return labels


@pytest.mark.parametrize("is_preview", [True, False])
def test_proxy_set_update_reveals_no_reference_image(
    network, token_only, reference_labels, is_preview
):
    proxy_set = network.operator.download_proxy_set()

    def withdraw_images(client, indices, is_preview):
        kept_ids = [f"{name}\n" for i, name in enumerate(proxy_set.image_ids) if i not in indices]
        update = network.operator.prepare_proxy_set_update(
            "".join(kept_ids).encode(), list(proxy_set.findings)
        )
        return client.update_proxy_set(update, is_preview)

    refusals = set()
    for indices in ([100], [0], range(10)):
        with pytest.raises(ProblemError, match="cluster_key_required") as refusal:
            withdraw_images(token_only, indices, is_preview)
        refusals.add(str(refusal.value))

    assert len(refusals) == 1
    assert withdraw_images(network.operator, [0], True).withdrawn_reference_image_count == 1


def test_token_cannot_test_a_guess_of_the_reference_labels(token_only, reference_labels):
    with pytest.raises(ProblemError, match="cluster_key_required"):
        token_only.set_reference_labels(reference_labels)


def test_audit_export_has_no_formula_when_split_at_semicolons(network):
    reason = "checking;=1+1;"
    network.operator.resume_rounds()
    network.operator.pause_rounds(reason)

    output = run_command(network.cluster.admin_credentials_path, "audit", "export", "--csv")

    cells = [cell for row in csv.reader(output.splitlines(), delimiter=";") for cell in row]
    assert not any(cell.startswith("=") for cell in cells)
    assert json.loads(list(csv.reader(output.splitlines()))[-1][3]) == {"reason": reason}


def test_unused_image_ids_have_a_quota_that_only_the_key_lifts(network, token_only):
    token_only.prepare_proxy_set_update(b"image\n", ["finding"])
    key = find_cluster_key(network.cluster.admin_credentials_path)
    path = "/v1/admin/proxy-set/image-ids?sha256="
    headers = {"Expect": "100-continue", "Content-Length": 2**30}

    def sign_request():
        return {PROOF_HEADER: create_proof(key, fetch_challenge(network), path + "a" * 64, b"")}

    def get_status(sha256, headers, body=b""):
        with RawConnection(token_only.credentials) as connection:
            return connection.send_request(f"PUT {path}{sha256}", headers, body)[0]

    assert get_status("a" * 64, headers) == 403
    assert get_status("a" * 64, headers | sign_request()) == 100
    assert get_status("b" * 64, headers | sign_request()) == 403
    assert get_status("a" * 64, sign_request(), b"other\n") == 400


def test_new_token_does_not_resume_an_upload_that_cannot_commit(network):
    [site] = network.operator.add_sites(["rotated"])
    [route] = [route for route in list_routes(site) if route.method == "PATCH"]
    values, headers, body = prepare_request(network.operator, site, route)

    with RawConnection(network.operator.rotate_site_token("rotated")) as connection:
        assert connection.send_request(f"GET {route.format_path(values)}")[0] == 404
        line = f"PUT /v1/rounds/{values['round']}/upload"
        assert connection.send_request(line, headers, body)[0] == 201


@pytest.mark.parametrize("name", ["cluster key", "Coordinator", "restore"])
def test_operator_cannot_have_a_name_that_the_audit_log_reserves(token_only, name):
    with pytest.raises(ProblemError, match="for the cluster itself"):
        token_only.add_operator(name)


def test_late_resume_does_not_end_a_pause_that_was_repeated_since(network, token_only):
    token_only.pause_rounds()
    deliver_requests = record_requests(token_only, token_only.resume_rounds, is_delivered=False)
    token_only.pause_rounds()
    actions = network.list_actions()

    deliver_requests()

    assert network.list_actions() == actions


@pytest.mark.slow
@pytest.mark.parametrize("is_interactive", [False, True])
def test_late_update_does_not_replace_a_confirmed_proxy_set(tmp_path, monkeypatch, is_interactive):
    monkeypatch.setattr("petrel.cli.proxy_set_update.needs_confirmation", lambda: is_interactive)
    with start_small_network(tmp_path, 1) as network:
        operator, image_ids = network.operator, "".join(f"{name}\n" for name in OLD_IDS[1:])
        update = operator.prepare_proxy_set_update(image_ids.encode(), OLD_FINDINGS)
        send_update = partial(operator.update_proxy_set, update)
        deliver_requests = record_requests(operator, send_update, is_delivered=False)
        update_proxy_set(network, OLD_IDS)
        actions = network.list_actions()

        deliver_requests()

        assert network.list_actions() == actions


def get_roster(network, name):
    return next(site.findings for site in network.operator.list_sites() if site.name == name)


@pytest.mark.parametrize("options", [[], ["--add"]], ids=["replace", "add"])
def test_late_approval_does_not_undo_one_that_changed_nothing(network, options):
    operator = network.operator
    operator.approve_findings(["site-2"], OLD_FINDINGS[:1])
    approve_all = partial(operator.approve_findings, ["site-2"], None)
    deliver_requests = record_requests(operator, approve_all, is_delivered=False)
    command = "site", "approve", "site-2", "--finding", OLD_FINDINGS[0], *options
    run_command(network.cluster.admin_credentials_path, *command)

    deliver_requests()

    assert get_roster(network, "site-2") == OLD_FINDINGS[:1]


def test_late_addition_does_not_follow_the_revocation_of_its_name(network, token_only):
    add_operator = partial(token_only.add_operator, "delayed")
    deliver_requests = record_requests(token_only, add_operator, is_delivered=False)
    path = network.cluster.admin_credentials_path
    run_command(path, "operator", "revoke", "delayed", exit_code=1)

    deliver_requests()

    assert "delayed" not in [each.name for each in token_only.list_operators()]


@pytest.mark.parametrize("command", ["revoke", "suspend"])
def test_late_enrolment_does_not_follow_a_command_that_found_no_such_site(network, command):
    operator, name = network.operator, f"delayed-{command}"
    add_site = partial(operator.add_sites, [name])
    deliver_requests = record_requests(operator, add_site, is_delivered=False)
    output = run_command(network.cluster.admin_credentials_path, "site", command, name, exit_code=1)

    deliver_requests()

    assert name not in [site.name for site in operator.list_sites()]
    assert f"no site is named {name!r}" in output

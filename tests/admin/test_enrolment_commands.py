import csv
import json
import os
import stat
import subprocess
import sys

import pytest

from petrel.client.errors import ProblemError, TransportError
from petrel.client.network.transport import Transport
from petrel.client.operator import OperatorClient
from petrel.protocol.credentials import read_credentials
from petrel.protocol.errors import ErrorCode
from petrel.protocol.messages import SiteInfo
from petrel.simulation.local_cluster import LocalCluster
from tests.admin.operator_support import run_command, run_json_command


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("cluster"), 1, 100, 3) as cluster:
        yield cluster


@pytest.fixture
def admin(cluster):
    return cluster.admin_credentials_path


def get_site(credentials):
    with Transport(credentials) as transport:
        return transport.send_request("GET", "/v1/site").decode(SiteInfo)


def get_error_code(credentials, method, path):
    with Transport(credentials) as transport, pytest.raises(ProblemError) as caught:
        transport.send_request(method, path, json={} if method == "POST" else None)
    return caught.value.code


def test_added_site_can_authenticate_and_a_repeat_changes_nothing(admin, tmp_path):
    name = "Hôpital St. Mary's"
    command = ["site", "add", name, "--finding=FINDING-01", "--output-directory", tmp_path]
    assert "Enrolled 1 site." in run_command(admin, *command)
    [path] = tmp_path.iterdir()
    assert (path.name, stat.S_IMODE(path.stat().st_mode)) == (f"{name}.toml", 0o600)
    site = get_site(read_credentials(path))
    assert (site.site, site.findings) == (name, ["finding-01"])

    content = path.read_bytes()
    assert "1 already enrolled" in run_command(admin, *command)
    assert path.read_bytes() == content
    command[-1] = tmp_path / "other"
    assert "already enrolled" in run_command(admin, *command, "unaffected", exit_code=1)
    assert "unaffected" not in run_command(admin, "site", "list")


def test_csv_enrols_several_batches_and_changes_rosters(admin, tmp_path, monkeypatch):
    monkeypatch.setattr("petrel.client.operator.sites.MAX_SITES_PER_ENROLMENT", 50)
    table = tmp_path / "sites.csv"
    rows = [f"csv-{index},finding-0{index % 3}\n" for index in range(70)]
    table.write_text("name,findings\n" + "".join(rows) + "csv-70,unknown\n")
    command = ["site", "add", "--from-csv", table, "--output-directory", tmp_path / "sites"]
    assert "line 72: unknown finding" in run_command(admin, *command, exit_code=1)
    assert "csv-0" not in run_command(admin, "site", "list")

    table.write_text("name,findings\n" + "".join(rows))
    sites = run_json_command(admin, *command)
    assert [site["index"] - sites[0]["index"] for site in sites] == list(range(70))
    credentials = read_credentials(tmp_path / "sites/csv-68.toml")
    assert credentials.preferred_endpoint_index == sites[68]["index"]
    assert get_site(credentials).findings == ["finding-02"]

    table.write_text("name,finding-00,finding-01\ncsv-68,yes,yes\n")
    run_command(admin, "site", "approve", "--from-csv", table)
    assert get_site(credentials).findings == ["finding-00", "finding-01"]


def test_name_with_a_slash_gets_a_file_of_its_own(admin, tmp_path):
    (tmp_path / "sites.csv").write_text("clinic,city\nLake D/B/A Lake Hospital,Springfield\n")
    command = ["site", "add", "--output-directory", tmp_path / "sites"]
    run_command(admin, *command, "--from-csv", tmp_path / "sites.csv", "--id-column=clinic")
    credentials = read_credentials(tmp_path / "sites/Lake D_B_A Lake Hospital.toml")
    assert get_site(credentials).site == "Lake D/B/A Lake Hospital"
    assert "share the file x_y.toml" in run_command(admin, *command, "x/y", "x_y", exit_code=1)


@pytest.mark.parametrize(
    ("verb", "method"), [("add", "add_sites"), ("rotate", "rotate_site_token")]
)
def test_lost_reply_loses_no_token(cluster, admin, tmp_path, monkeypatch, verb, method):
    name, send_request = f"interrupted-{verb}", getattr(OperatorClient, method)
    if verb == "rotate":
        cluster.add_sites([name])

    def drop_reply(*arguments, **options):
        send_request(*arguments, **options)
        raise TransportError("connection reset")

    command = ["site", verb, name, "--output-directory", tmp_path]
    with monkeypatch.context() as patch:
        patch.setattr(OperatorClient, method, drop_reply)
        run_command(admin, *command, exit_code=1)
    pending = read_credentials(tmp_path / f"{name}.toml.pending")
    run_command(admin, *command)
    [path] = tmp_path.iterdir()
    assert read_credentials(path).token == pending.token
    assert get_site(pending).site == name


def test_rotation_and_revocation_invalidate_tokens(cluster, admin, tmp_path):
    [previous] = cluster.add_sites(["rotated"])
    run_command(admin, "site", "rotate", "rotated", "--output-directory", tmp_path)
    current = read_credentials(tmp_path / "rotated.toml")
    assert get_error_code(previous, "GET", "/v1/site") is ErrorCode.INVALID_TOKEN
    assert get_site(current).site == "rotated"
    assert run_json_command(admin, "site", "revoke", "rotated")[0]["state"] == "revoked"
    assert get_error_code(current, "GET", "/v1/site") is ErrorCode.INVALID_TOKEN
    assert "no site is named" in run_command(admin, "site", "revoke", "absent", exit_code=1)


@pytest.mark.parametrize("verb", ["add", "rotate"])
def test_site_named_admin_does_not_overwrite_admin_credentials(cluster, admin, verb):
    if verb == "rotate":
        cluster.add_sites(["admin"])
    content = admin.read_bytes()
    command = ["site", verb, "admin", "--output-directory", admin.parent]
    assert "refusing to overwrite" in run_command(admin, *command, exit_code=1)
    assert admin.read_bytes() == content


def test_every_route_checks_the_role(cluster, admin, tmp_path):
    run_command(admin, "operator", "add", "viewer", "--read-only", "--output-directory", tmp_path)
    viewer = read_credentials(tmp_path / "viewer.toml")
    [site] = cluster.add_sites(["curious"])
    unknown = cluster.operator.create_credentials("unknown")
    with Transport(viewer) as transport:
        paths = json.loads(transport.send_request("GET", "/openapi.json").body)["paths"]
    routes = [
        (method.upper(), path.format(round=1))
        for path, operations in paths.items()
        for method in operations
        if path.startswith("/v1/admin/")
    ]
    assert ("POST", "/v1/admin/settings") in routes
    for method, path in [*routes, ("GET", "/metrics")]:
        assert get_error_code(unknown, method, path) is ErrorCode.INVALID_TOKEN
        assert get_error_code(site, method, path) is ErrorCode.FORBIDDEN
        if method == "GET":
            with Transport(viewer) as transport:
                assert transport.send_request(method, path).status == 200
        else:
            assert get_error_code(viewer, method, path) is ErrorCode.FORBIDDEN
    run_command(admin, "operator", "revoke", "viewer")
    assert get_error_code(viewer, "GET", "/v1/admin/status") is ErrorCode.INVALID_TOKEN


def test_settings_are_validated_and_audited_under_the_operator_name(admin, tmp_path):
    run_command(admin, "operator", "add", "alice", "--output-directory", tmp_path)
    alice = tmp_path / "alice.toml"
    for invalid in ("round.max_backlog=0", "round.period_seconds=nan", "storage.redundancy=raid"):
        run_command(alice, "config", "set", "round.window_seconds=1", invalid, exit_code=1)
    report = run_json_command(alice, "config", "set", "round.window_seconds=900")
    assert report["current_values"]["round.window_seconds"] == 600
    assert run_command(alice, "config", "get", "round.window_seconds") == "900\n"

    run_command(alice, "audit", "export", "--csv", "--output", tmp_path / "audit.csv")
    *_, added, changed = csv.DictReader((tmp_path / "audit.csv").read_text().splitlines())
    assert (added["actor"], added["action"]) == ("admin", "operator.add")
    assert (changed["actor"], changed["action"]) == ("alice", "config.set")
    expected_changes = {"round.window_seconds": {"from": 600, "to": 900}}
    assert json.loads(changed["details"]) == {"changes": expected_changes}


def test_operator_can_revoke_their_own_token(admin, tmp_path):
    run_command(admin, "operator", "add", "leaving", "--output-directory", tmp_path)
    assert "leaving" not in run_command(tmp_path / "leaving.toml", "operator", "revoke", "leaving")


@pytest.mark.parametrize("name", ["=1+1", "+1", "-1", "@A1", "a;=1+1", 'a; "@A1'])
def test_name_that_a_spreadsheet_reads_as_a_formula_is_refused(cluster, admin, tmp_path, name):
    for group in ("site", "operator"):
        arguments = [group, "add", "--output-directory", tmp_path, "--", name]
        assert "is invalid" in run_command(admin, *arguments, exit_code=1)
    assert not list(tmp_path.iterdir())
    with pytest.raises(ProblemError):
        cluster.operator.add_sites([name])
    with pytest.raises(ProblemError):
        cluster.operator.add_operator(name)


def run_at_terminal(credentials_path, typed_text, *arguments):
    """Return the exit status of a command whose standard streams are a pseudo-terminal."""
    controller, terminal = os.openpty()
    try:
        os.write(controller, typed_text.encode())
        command = [sys.executable, "-m", "petrel", *arguments, f"--credentials={credentials_path}"]
        streams = dict.fromkeys(["stdin", "stdout", "stderr"], terminal)
        return subprocess.run(command, timeout=120, **streams).returncode
    finally:
        os.close(controller)
        os.close(terminal)


def test_names_from_a_table_are_shown_and_confirmed_at_a_terminal(admin, tmp_path):
    (table := tmp_path / "sites.csv").write_text("name\nNorth\nSouth\nVertraulich\n")
    command = ["site", "add", "--from-csv", table, "--output-directory", tmp_path / "sites"]
    assert run_at_terminal(admin, "\n", *command) == 1
    assert "North" not in run_command(admin, "site", "list")
    assert "  North\n  South\n  Vertraulich\nEnrolled 3 sites" in run_command(admin, *command)


def test_destructive_commands_ask_for_confirmation_at_a_terminal(cluster, admin):
    cluster.add_sites(["departing"])
    for arguments in ["round abandon 1", "site revoke departing"]:
        assert run_at_terminal(admin, "\n", *arguments.split()) == 1
    assert cluster.operator.get_round(1).state == "open"
    assert cluster.operator.list_sites()[-1].state == "active"
    assert run_at_terminal(admin, "y\n", "site", "revoke", "departing") == 0
    assert cluster.operator.list_sites()[-1].state == "revoked"
    for option in ("--yes", "--json"):
        assert run_at_terminal(admin, "n\n", "round", "abandon", "1", option) == 0
    assert cluster.operator.get_round(1).state == "abandoned"

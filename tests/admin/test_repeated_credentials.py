"""Repeating a command that issues or revokes credentials revives no token and enrols no copy."""

import shutil
import unicodedata

import pytest

from petrel.client.errors import ProblemError
from petrel.client.operator import OperatorClient
from petrel.protocol.credentials import hash_token, read_credentials
from petrel.protocol.recovery.revoked_tokens import read_revoked_tokens
from petrel.simulation.local_cluster import LocalCluster
from tests.admin.operator_support import run_command, wait_for_histories
from tests.admin.small_network import start_small_network


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("credentials") / "cluster", 1, 100, 2) as cluster:
        yield cluster


@pytest.fixture
def issue_token(cluster, tmp_path):
    def issue_token(*command):
        run_command(cluster.admin_credentials_path, *command, "--output-directory", tmp_path)
        return read_credentials(tmp_path / f"{command[-1]}.toml").token

    return issue_token


def decompose_name(name):
    return unicodedata.normalize("NFD", name)


def test_pending_file_does_not_reissue_a_revoked_operator_token(cluster, issue_token, tmp_path):
    revoked_token = issue_token("operator", "add", "bob")
    (tmp_path / "bob.toml").rename(tmp_path / "bob.toml.pending")
    cluster.operator.revoke_operator("bob")

    assert issue_token("operator", "add", "bob") != revoked_token


def test_pending_file_does_not_reissue_a_replaced_site_token(cluster, issue_token, tmp_path):
    cluster.add_sites(["replaced"])
    replaced_token = issue_token("site", "rotate", "replaced")
    (tmp_path / "replaced.toml").rename(tmp_path / "replaced.toml.pending")
    cluster.operator.rotate_site_token("replaced")

    assert issue_token("site", "rotate", "replaced") != replaced_token


def test_rotation_replaces_a_token_whose_pending_file_was_not_deleted(issue_token, tmp_path):
    token = issue_token("site", "add", "confirmed")
    shutil.copy(tmp_path / "confirmed.toml", tmp_path / "confirmed.toml.pending")

    assert issue_token("site", "rotate", "confirmed") != token


def test_repeated_operator_revocation_records_the_token(cluster):
    digest = hash_token(cluster.operator.add_operator("carol").token)
    with OperatorClient(cluster.admin_credentials) as token_only:
        token_only.revoke_operator("carol")
    assert digest not in read_revoked_tokens(cluster.directory)

    run_command(cluster.admin_credentials_path, "operator", "revoke", "carol")

    assert digest in read_revoked_tokens(cluster.directory)
    output = run_command(cluster.admin_credentials_path, "operator", "revoke", "carl", exit_code=1)
    assert "no operator is named" in output


def test_site_list_in_another_unicode_form_names_the_same_sites(cluster, tmp_path):
    name, path = "Hôpital Nord", cluster.admin_credentials_path
    table = tmp_path / "sites.csv"
    for spelling in (name, decompose_name(name)):
        table.write_text(f"name\n{spelling}\n", encoding="utf-8")
        run_command(path, "site", "add", "--from-csv", table, "--output-directory", tmp_path)
    run_command(path, "site", "revoke", decompose_name(name))

    sites = [site for site in cluster.operator.list_sites() if site.name.endswith("Nord")]
    assert [(site.name, site.state) for site in sites] == [(name, "revoked")]


def test_api_refuses_a_site_name_in_another_unicode_form(cluster):
    cluster.operator.add_sites(["Clínica Sur"])
    with pytest.raises(ProblemError, match="never reused"):
        cluster.operator.add_sites([decompose_name("CLÍNICA SUR")])


def test_api_refuses_an_operator_name_in_another_unicode_form(cluster):
    cluster.operator.add_operator("Zoë")
    with pytest.raises(ProblemError, match="already named"):
        cluster.operator.add_operator(decompose_name("Zoë"))


def test_operator_is_revoked_by_its_name_in_another_unicode_form(cluster):
    name = decompose_name("Renée")
    cluster.operator.add_operator(name)
    for _ in range(2):
        run_command(cluster.admin_credentials_path, "operator", "revoke", "Renée")
    assert name not in [each.name for each in cluster.operator.list_operators()]


@pytest.mark.slow
def test_history_shows_a_site_by_its_name_in_another_unicode_form(tmp_path):
    name = decompose_name("Hôpital")
    with start_small_network(tmp_path, 1) as network:
        network.cluster.add_sites([name])
        network.publish_round()
        wait_for_histories(network.cluster)
        path = network.cluster.admin_credentials_path
        assert name in run_command(path, "site", "history", "Hôpital")


def test_revocation_of_an_earlier_spelling_fails_while_the_operator_has_a_token(cluster):
    cluster.operator.add_operator("Dana")
    cluster.operator.revoke_operator("Dana")
    cluster.operator.add_operator("dana")
    output = run_command(cluster.admin_credentials_path, "operator", "revoke", "Dana", exit_code=1)
    assert "'dana'" in output

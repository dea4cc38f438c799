import shutil

from tests.admin.operator_support import run_command, run_json_command
from tests.admin.small_network import start_small_network

DESCRIPTION = '''\ufeffimages = "https://images.example/set.tar"
preparation = """Résumé:
do not crop."""
[findings]
FINDING_01 = "<b>Any</b> opacity"
'''
REFUSALS = {
    'image = "x"': "unknown field `image`",
    'images = "\\u001b[2J"': "$.images",
    f'images = "{"x" * 4001}"': "length <= 4000",
    '[findings]\nEdema = "x"': "unknown finding 'Edema'",
    '[findings]\nfinding-00 = "x"\nFinding-00 = "y"': "two spellings",
    "images =": "description.toml",
}


def test_sites_read_the_description_that_the_key_holder_sets(tmp_path, monkeypatch):
    monkeypatch.setenv("PETREL_STATE_DIRECTORY", str(tmp_path / "state"))
    with start_small_network(tmp_path, 1) as network, network.create_client() as client:
        admin_path, site_path = network.cluster.admin_credentials_path, tmp_path / "site-0.toml"

        def set_description(text, credentials_path=admin_path, exit_code=1):
            (path := tmp_path / "description.toml").write_text(text, encoding="utf-8")
            arguments = ["proxy-set", "set-description", path]
            return run_command(credentials_path, *arguments, exit_code=exit_code)

        assert run_command(site_path, "proxy-set", "describe").count("Not described") == 4
        network.upload_round([0])
        assert "forbidden" in set_description(DESCRIPTION, site_path)
        assert "cluster key" in set_description(DESCRIPTION, shutil.copy(admin_path, tmp_path))
        set_description(DESCRIPTION, exit_code=0)
        for text, message in REFUSALS.items():
            assert message in set_description(text)

        assert client.get_proxy_set_description().findings == {"finding-01": "<b>Any</b> opacity"}
        assert "Preparation:\n  Résumé:\n  do not crop." in run_command(
            site_path, "proxy-set", "describe"
        )
        assert run_json_command(site_path, "proxy-set", "describe")["images"].endswith("set.tar")
        assert network.list_actions().count("proxy-set.set-description") == 1

import ssl
import stat
from datetime import UTC, datetime

import pytest
from click.testing import CliRunner
from cryptography import x509

from petrel.cli.main import main
from petrel.protocol.credentials import hash_token, read_credentials
from petrel.provisioning.certificates import Authority
from petrel.provisioning.node_changes import create_node_directory, plan_node_address
from petrel.rpc.reloading_context import get_expiry
from petrel.server.config import NodeDirectory

CLEAN_PROXY_SET = "image_id,Edema,Lung Opacity\n007,,\nb.png,,\n"
FORMULAS = [b"=1+1", b"+1", b"-1", b"@A1", b" =1", b"a;=1+1"]


def run_cluster_command(*arguments):
    return CliRunner().invoke(main, ["cluster", *map(str, arguments)], catch_exceptions=False)


def read_tree(path):
    files = (child for child in path.rglob("*") if child.is_file())
    return {file: file.read_bytes() for file in files if file.name != ".petrel-lock"}


def initialize_from_csv(directory, content):
    directory.mkdir()
    (directory / "proxy.csv").write_bytes(content)
    return run_cluster_command(
        "init", directory, "--nodes=1", "--proxy-set", directory / "proxy.csv"
    )


@pytest.mark.parametrize(
    ("options", "min_contributors", "noise_sigma_logits"),
    [
        ([], 30, 16),
        (["--sites=3", "--set=aggregation.max_faulty_fraction=0"], 3, 0.48),
        (["--sites=4"], 3, 0.64),
        (["--sites=40"], 16, 6.4),
        (["--sites=600"], 30, 16),
        (["--sites=40", "--set=aggregation.noise_sigma_logits=20"], 16, 20),
    ],
)
def test_init_chooses_the_settings_for_the_number_of_sites(
    tmp_path, options, min_contributors, noise_sigma_logits
):
    output = run_cluster_command("init", tmp_path, "--nodes=1", *options).output

    settings = NodeDirectory(tmp_path / "node-0").settings.aggregation
    assert settings.min_contributors == min_contributors
    assert settings.noise_sigma_logits == noise_sigma_logits
    summary = f"at least {min_contributors} sites, and has noise (noise_sigma_logits = "
    assert (f"{summary}{noise_sigma_logits})" in output) == bool(options)


@pytest.mark.parametrize(
    ("site_count", "last_row"),
    [
        (12, "every label no limit no limit no limit no limit"),
        (40, "every label 92% 98% no limit no limit"),
        (600, "480 or more counted votes 57% 60% 61% 65%"),
    ],
)
def test_init_prints_the_bounds_that_the_network_can_reach(tmp_path, site_count, last_row):
    output = run_cluster_command("init", tmp_path, "--nodes=1", f"--sites={site_count}").output

    assert f"{last_row} These bounds" in " ".join(output.split())
    assert ("a missed upload can reveal" in output) == (site_count < 40)


@pytest.mark.parametrize("site_count", [2, 0, 10**9])
def test_init_refuses_an_impossible_number_of_sites(tmp_path, site_count):
    result = run_cluster_command("init", tmp_path, "--nodes=1", f"--sites={site_count}")
    assert result.exit_code == 2 and "--sites" in result.output and not read_tree(tmp_path)


def test_init_writes_private_and_consistent_node_directories(tmp_path):
    options = ["--nodes=3", "--base-port=9000", "--images=5", "--set=round.period_seconds=0"]
    assert run_cluster_command("init", tmp_path, *options).exit_code == 0

    credentials = read_credentials(tmp_path / "admin.toml")
    assert credentials.endpoints == [f"https://127.0.0.1:{port}" for port in (9000, 9010, 9020)]
    nodes = [NodeDirectory(tmp_path / f"node-{index}") for index in range(3)]
    for index, node in enumerate(nodes):
        assert (node.config.node_index, node.config.bind_host) == (index, "127.0.0.1")
        assert node.config.admin_token_sha256 == hash_token(credentials.token)
        assert node.settings.round.period_seconds == 0
        assert node.secrets == nodes[0].secrets
    for path, content in read_tree(tmp_path).items():
        assert stat.S_IMODE(path.stat().st_mode) == 0o600
        assert (credentials.token.encode() in content) == (path.name == "admin.toml")


def test_peer_authority_did_not_issue_the_public_certificate(tmp_path):
    run_cluster_command("init", tmp_path, "--nodes=1")
    authority, peer, public = (
        x509.load_pem_x509_certificate((tmp_path / "node-0" / name).read_bytes())
        for name in ("peer-ca.crt", "peer.crt", "public.crt")
    )
    peer.verify_directly_issued_by(authority)
    with pytest.raises(ValueError, match="does not match"):
        public.verify_directly_issued_by(authority)


def test_init_refuses_to_overwrite(tmp_path):
    run_cluster_command("init", tmp_path, "--nodes=1")
    (tmp_path / "admin.toml").unlink()
    files = read_tree(tmp_path)
    result = run_cluster_command("init", tmp_path, "--nodes=3")
    assert result.exit_code == 1
    assert "refusing to overwrite" in result.output
    assert read_tree(tmp_path) == files


def test_advertised_addresses_differ_from_bound_ones(tmp_path):
    options = ["--hosts=a.test,b.test", "--public-port=8443"]
    run_cluster_command("init", tmp_path, *options, "--endpoints=https://x.test,https://y.test/")
    config = NodeDirectory(tmp_path / "node-1").config
    assert config.bind_host == "::"
    assert (config.nodes[1].host, config.nodes[1].public_port) == ("b.test", 8443)
    assert read_credentials(tmp_path / "admin.toml").endpoints[1] == "https://y.test"
    certificate = x509.load_pem_x509_certificate((tmp_path / "node-1/public.crt").read_bytes())
    names = certificate.extensions.get_extension_for_class(x509.SubjectAlternativeName).value
    assert x509.DNSName("y.test") in names


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ([], "exactly one of --nodes and --hosts"),
        (["--hosts=a.test,,b.test"], "host '' is invalid"),
        (["--hosts=a.test:80"], "host 'a.test:80' is invalid"),
        (["--hosts=fe80::1%eth0"], "is invalid; expected a DNS name or an IP address"),
        (["--hosts=::1", "--endpoints=https://[1:2]"], "expected https://HOST"),
        (["--hosts=a.test", "--endpoints=http://a.test"], "expected https://HOST"),
        (["--nodes=2", "--public-port=443"], "bound twice"),
        (["--nodes=3", "--base-port=65520"], "above 65535"),
        (["--nodes=1", "--images=10000001"], "not in the range"),
        (["--nodes=1", "--set=round.period"], "KEY=VALUE"),
        (["--nodes=1", "--set=round.period=1"], "unknown setting 'round.period'"),
        (["--nodes=1", "--set=aggregation.min_contributors=8"], "--sites 8"),
        (["--nodes=1", "--set=aggregation.noise_sigma_logits=0"], "noise_sigma_logits"),
    ],
)
def test_invalid_options_write_nothing(tmp_path, options, message):
    result = run_cluster_command("init", tmp_path / "cluster", *options)
    assert result.exit_code != 0
    assert message in result.output
    assert not (tmp_path / "cluster").exists()


@pytest.mark.parametrize(
    "content",
    [
        "\ufeff" + CLEAN_PROXY_SET.replace("\n", "\r\n"),
        CLEAN_PROXY_SET.replace(",", ";"),
        CLEAN_PROXY_SET.replace(",", "\t"),
        ",image_id,Edema,Lung Opacity\n0,007,,\n1,b.png,,\n",
        "Edema\tLung Opacity\tImage ID\n\t\t007\n\t\tb.png\n",
        CLEAN_PROXY_SET.replace("b.png", "image_id,Edema,Lung Opacity\nb.png"),
        'Proxy set,,\n\n"Image_ID","Edema","Lung Opacity",\n"007",0.5,1,\n,,,\n b.png \n\n',
    ],
)
def test_saved_variants_give_the_same_proxy_set(tmp_path, content):
    initialize_from_csv(tmp_path / "clean", CLEAN_PROXY_SET.encode())
    result = initialize_from_csv(tmp_path / "variant", content.encode())
    assert "cannot be removed later: Edema, Lung Opacity\n" in result.output
    clean, variant = (NodeDirectory(tmp_path / name / "node-0") for name in ("clean", "variant"))
    assert variant.config.proxy_set == clean.config.proxy_set
    assert variant.config.proxy_set.findings == ["Edema", "Lung Opacity"]
    assert (variant.path / "image-ids.txt").read_text() == "007\nb.png\n"


@pytest.mark.parametrize(
    ("content", "message"),
    [
        (b"", "the file is empty"),
        (b"image_id,A\n", "empty below its header"),
        (b"image_id\nx\n", "0 finding columns"),
        (b"image_id,A,a\nx\n", "'A' occurs more than once"),
        (b"image_id,,B\nx,0.5\n", "'column-2' do not look like findings"),
        (b"image_id,A\nx\ny\nx\n", "line 4: image_id 'x' repeats line 2"),
        *[(b"image_id,A\n%s\n" % name, "read a formula") for name in FORMULAS],
        *[(b"image_id,%s\nx\n" % name, "read a formula") for name in FORMULAS],
        (b"image_id,A\n,0.5\n", "line 2, column 'image_id': the row has values but no ID"),
        (b'image_id,A\n"x\ny",\n', "printable characters"),
        (b'image_id,A\n"x,\n', "unexpected end of data"),
        ("image_id,A\nx\n".encode("utf-16"), "UTF-8"),
    ],
)
def test_invalid_proxy_set_is_refused(tmp_path, content, message):
    result = initialize_from_csv(tmp_path / "cluster", content)
    assert result.exit_code == 1
    assert message in result.output


@pytest.mark.parametrize("option", ["--ignore-column=Age", "--finding=Edema"])
def test_options_select_the_findings_of_a_proxy_set(tmp_path, option):
    (tmp_path / "proxy.csv").write_text("Image Index,Age,Edema\n1.png,50,0\n")
    arguments = ["init", tmp_path / "cluster", "--nodes=1", "--proxy-set", tmp_path / "proxy.csv"]
    assert "'Age' do not look like findings" in run_cluster_command(*arguments).output
    assert ": Edema\n" in run_cluster_command(*arguments, option).output


def test_renewal_changes_only_the_certificates(tmp_path):
    run_cluster_command("init", tmp_path, "--nodes=2")
    files = read_tree(tmp_path)
    assert run_cluster_command("renew-certificates", tmp_path, "--validity-days=900").exit_code == 0
    changed = {path for path, content in read_tree(tmp_path).items() if content != files[path]}
    assert {path.name for path in changed} == {"public.crt", "peer.crt"}
    assert len(changed) == 4
    for path in changed:
        assert (get_expiry(path.read_bytes()) - datetime.now(UTC)).days == 899
        ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER).load_cert_chain(path, path.with_suffix(".key"))


def test_supplied_certificate_is_installed_only_if_sites_accept_it(tmp_path):
    trusted, untrusted = Authority.create("trusted"), Authority.create("untrusted")
    (tmp_path / "ca.pem").write_bytes(trusted.certified_key.certificate)
    cluster = tmp_path / "cluster"
    run_cluster_command("init", cluster, "--hosts=a.test", "--ca-certificate", tmp_path / "ca.pem")
    files = read_tree(cluster)

    def install_certificate(certificate, private_key):
        (tmp_path / "chain.pem").write_bytes(certificate)
        (tmp_path / "key.pem").write_bytes(private_key)
        paths = ["--certificate", tmp_path / "chain.pem", "--key", tmp_path / "key.pem"]
        return run_cluster_command("install-certificate", cluster, "--node=0", *paths).output

    valid, other_host, other_authority = (
        authority.issue_certificate("node", [host], 30, is_client=False)
        for authority, host in [(trusted, "a.test"), (trusted, "b.test"), (untrusted, "a.test")]
    )
    assert "mismatch" in install_certificate(other_host.certificate, other_host.private_key)
    assert "issuer" in install_certificate(other_authority.certificate, other_authority.private_key)
    assert "not the unencrypted" in install_certificate(valid.certificate, other_host.private_key)
    assert read_tree(cluster) == files

    assert "replaced" in install_certificate(valid.certificate, valid.private_key)
    assert "public.crt: skipped" in run_cluster_command("renew-certificates", cluster).output
    assert (cluster / "node-0/public.crt").read_bytes() == valid.certificate


@pytest.mark.parametrize(
    ("bind_host", "added_host", "expected"),
    [
        ("192.0.2.1", "192.0.2.2", "192.0.2.2"),
        ("192.0.2.9", "192.0.2.1", "192.0.2.9"),
        ("127.0.0.1", "192.0.2.2", "127.0.0.1"),
    ],
)
def test_added_node_binds_no_address_of_another_host(tmp_path, bind_host, added_host, expected):
    run_cluster_command("init", tmp_path, "--hosts=192.0.2.1", f"--bind-host={bind_host}")
    addresses = NodeDirectory(tmp_path / "node-0").config.nodes
    addresses.append(plan_node_address(addresses, added_host, None))
    assert (
        NodeDirectory(create_node_directory(tmp_path, addresses, [])).config.bind_host == expected
    )

"""A cluster whose proxy images a real nginx serves, over HTTP and HTTPS."""

import json
from contextlib import contextmanager

import pytest

from petrel.provisioning import image_shards
from petrel.provisioning.certificates import Authority
from petrel.simulation.local_cluster import reserve_ports
from tests.admin.operator_support import invoke_command, run_command
from tests.admin.small_network import SHAPE, start_small_network
from tests.client.test_proxies import run_server
from tests.images.image_sources import create_set, write_png

NGINX_CONFIG = """
daemon off;
master_process off;
pid nginx.pid;
events {{}}
http {{
    log_format requests '$uri $status $body_bytes_sent $http_authorization';
    access_log access.log requests;
    client_body_temp_path body; proxy_temp_path proxy; fastcgi_temp_path fastcgi;
    uwsgi_temp_path uwsgi; scgi_temp_path scgi;
    server {{
        listen 127.0.0.1:{port};
        listen 127.0.0.1:{tls_port} ssl;
        ssl_certificate nginx.crt;
        ssl_certificate_key nginx.key;
        root www;
        location /slow/ {{ alias www/set/; limit_rate 10k; }}
        location /without-ranges/ {{ alias www/set/; max_ranges 0; }}
        location /moved/ {{ rewrite ^/moved/(.*) /set/$1 redirect; }}
    }}
}}
"""


class PublishedSet:
    def __init__(self, directory, port):
        self.directory, self.port = directory, port
        self.source, self.output = directory / "source", directory / "www" / "set"
        self.access_log = directory / "access.log"
        self.root_url = f"http://127.0.0.1:{port}"
        self.tls_url = f"https://127.0.0.1:{port + 1}/set"

    def pack_images(self):
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(image_shards, "MEAN_SHARD_IMAGE_COUNT", 60)
            create_set(self.source, self.output)

    def run_operator(self, *arguments, **options):
        return run_command(self.network.cluster.admin_credentials_path, *arguments, **options)

    def sign_images(self, **options):
        url = f"{self.root_url}/set"
        return self.run_operator("proxy-set", "set-images", self.output, "--url", url, **options)

    def invoke_site(self, images_path, *arguments, exit_code=0):
        """The site's state directory is beside its images."""
        arguments += ("--state-directory", images_path.with_name("state"))
        return invoke_command(self.directory / "site-0.toml", *arguments, exit_code=exit_code)

    def fetch_images(self, path, *options, exit_code=0):
        """Return the report, or else the error message."""
        arguments = "proxy-set", "fetch", path, "--json", *options
        result = self.invoke_site(path, *arguments, exit_code=exit_code)
        return json.loads(result.stdout) if result.stdout else result.stderr


@contextmanager
def publish_set(directory):
    """Yield a set that the operator has not signed yet."""
    port, reservation = reserve_ports(1)
    published = PublishedSet(directory, port)
    for index in range(SHAPE[0]):
        write_png(published.source / f"ward {index % 3}" / f"é{index:03}.png", index)
    published.pack_images()
    authority = Authority.create("static server")
    certified_key = authority.issue_certificate("nginx", ["127.0.0.1"], 1, is_client=False)
    (directory / "ca.pem").write_bytes(authority.certified_key.certificate)
    (directory / "nginx.crt").write_bytes(certified_key.certificate)
    (directory / "nginx.key").write_bytes(certified_key.private_key)
    (directory / "nginx.conf").write_text(NGINX_CONFIG.format(port=port, tls_port=port + 1))
    arguments = ["-p", directory, "-c", "nginx.conf", "-e", "stderr"]
    table_path = published.output / "proxy-set.csv"
    with (
        reservation,
        run_server("nginx", arguments, port, directory / "nginx.log"),
        start_small_network(directory, 1, proxy_set_path=table_path) as published.network,
    ):
        yield published

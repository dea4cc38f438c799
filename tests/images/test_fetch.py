"""`petrel proxy-set set-images`, `fetch` and `petrel check`, with a real static server."""

import hashlib
import json
import shutil
import signal
import sys
import threading
from functools import partial
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer

import pytest
from msgspec.structs import replace

from petrel import Client
from petrel.client.errors import ProblemError
from petrel.client.images import parallel
from petrel.client.images.directory import ProxyImages, fetch_signed_index
from petrel.client.images.files import ImageError
from petrel.client.operator import OperatorClient
from petrel.files.locks import lock_file
from petrel.provisioning.cluster_directory import read_authorities
from tests.admin.operator_support import run_command, wait_until
from tests.client.network import SiteShell, wait_for_process
from tests.client.test_proxies import TINYPROXY_CONFIG, run_server
from tests.images.image_sources import create_set, read_files, read_index, write_png
from tests.images.published_set import publish_set

RUN_WITH_PROCESSES = """
from petrel.cli.main import main
from petrel.client.images import parallel
parallel.MAX_THREADED_IMAGE_COUNT = 0
main()
"""
FIRST_ID, SECOND_ID, THIRD_ID = "ward 0/é000.png", "ward 1/é151.png", "ward 2/é299.png"


@pytest.fixture(scope="module")
def published(tmp_path_factory):
    with publish_set(tmp_path_factory.mktemp("published")) as published:
        assert "Warning" not in published.sign_images()
        yield published


@pytest.fixture
def path(tmp_path):
    return tmp_path / "images"


@pytest.fixture
def mirror(published, tmp_path):
    """A copy of the published directory, and its URL."""
    directory = shutil.copytree(published.output, published.output.with_name(tmp_path.name))
    return directory, f"{published.root_url}/{tmp_path.name}"


@pytest.fixture
def signed(published):
    """The cluster's signed index, which is put back after the test."""
    operator = published.network.operator
    yield (signed := fetch_signed_index(operator.transport))
    operator.set_proxy_images(signed)


def damage_three_images(path):
    (path / FIRST_ID).unlink()
    (path / SECOND_ID).write_bytes((path / SECOND_ID).read_bytes()[::-1])
    (path / THIRD_ID).write_bytes((path / THIRD_ID).read_bytes()[:100])


@pytest.mark.parametrize("location", ["set", "without-ranges", "moved"])
def test_later_fetch_downloads_only_damaged_images(published, path, location):
    options = [] if location == "set" else ["--url", f"{published.root_url}/{location}/"]
    assert published.fetch_images(path, *options)["downloaded_count"] == 300
    assert published.fetch_images(path, *options)["downloaded_count"] == 0
    damage_three_images(path)
    request_count = len(published.access_log.read_text().splitlines())

    report = published.fetch_images(path, *options)

    assert report["downloaded_count"] == 3 and read_files(path) == read_files(published.source)
    wait_until(lambda: published.access_log.read_text().count("\n") >= request_count + 3)
    requests = [line.split() for line in published.access_log.read_text().splitlines()]
    assert {request[3] for request in requests} == {"-"}  # No request had a token.
    if location == "set":
        assert sum(int(each[2]) for each in requests[request_count:]) == report["downloaded_bytes"]


def test_images_of_changed_truncated_and_missing_shards_are_named(published, path, mirror):
    directory, url = mirror
    changed, truncated, missing = sorted(
        read_index(directory)["shards"], key=lambda s: -len(s["images"])
    )[:3]
    with (directory / changed["name"]).open("r+b") as file:
        file.seek(changed["images"][1][2] + 200)
        file.write(b"changed")
    with (directory / truncated["name"]).open("r+b") as file:
        file.truncate(truncated["images"][-2][2] + 200)
    (directory / missing["name"]).unlink()
    rows = [changed["images"][1], *truncated["images"][-2:], *missing["images"]]
    expected = read_files(published.source)

    for _ in range(2):
        failures = published.fetch_images(path, "--url", url, exit_code=1)["failures"]
        assert failures.keys() == {row[0] for row in rows}
        assert read_files(path) == {name: expected[name] for name in expected.keys() - failures}
    assert published.fetch_images(path)["downloaded_count"] == len(rows)


def test_changed_index_is_refused(published, path, mirror):
    directory, url = mirror
    index = read_index(directory)
    index["shards"].pop()
    (directory / "index.json").write_text(json.dumps(index))
    assert "differs from the signed" in published.fetch_images(path, "--url", url, exit_code=1)
    assert not read_files(path)


def test_statement_without_the_authoritys_signature_is_refused(published, path, signed, mirror):
    published.network.operator.set_proxy_images(replace(signed, url=mirror[1]))
    assert "not signed by the authority" in published.fetch_images(path, exit_code=1)


@pytest.mark.parametrize(
    "image_id", ["../a.png", "a/../../a.png", "{}/a.png", "..\\a.png", ".petrel/lock"]
)
def test_signed_index_cannot_name_a_path_outside_the_images(
    published, path, signed, mirror, image_id
):
    (directory, url), cluster = mirror, published.network.cluster
    index = read_index(directory)
    index["shards"][0]["images"][0][0] = image_id.format(path.parent)
    (directory / "index.json").write_bytes(content := json.dumps(index).encode())
    arguments = "proxy-set", "set-images", directory, "--url", url
    assert "expected a relative path" in published.run_operator(*arguments, exit_code=1)
    digest = hashlib.sha256(content).hexdigest()
    signed = replace(signed, url=url, index_sha256=digest, index_size=len(content))
    cluster.operator.set_proxy_images(read_authorities(cluster.directory).public.sign_index(signed))

    assert "expected a relative path" in published.fetch_images(path, exit_code=1)
    assert not list(path.parent.rglob("*.png"))


def test_symbolic_links_and_foreign_files_are_never_written_to(published, path, tmp_path):
    (private := tmp_path / "private").mkdir()
    path.mkdir()
    (path / "ward 0").symlink_to(private)
    assert "symbolic link" in published.fetch_images(path, exit_code=1)
    assert not read_files(private)
    (path / "ward 0").unlink()
    (path / "ward 0").mkdir()
    (path / FIRST_ID).write_text("private scan")
    for _ in range(2):
        assert FIRST_ID in published.fetch_images(path, exit_code=1)
    assert read_files(path) == {FIRST_ID: b"private scan"}


def test_full_disk_concurrent_fetch_and_stopped_server_are_named(published, path, monkeypatch):
    options = "--url", f"http://127.0.0.1:{published.port + 3}", "--retry-seconds=0.3"
    assert "refused" in published.fetch_images(path, *options, exit_code=1)
    with lock_file(path / ".petrel" / "lock"):
        assert "holds the lock" in published.fetch_images(path, exit_code=1)
    usage = shutil.disk_usage(path)._replace(free=10**6)
    monkeypatch.setattr(shutil, "disk_usage", lambda _: usage)
    assert "need 1,228,800 more bytes" in published.fetch_images(path, exit_code=1)
    assert not read_files(path)


def test_token_alone_cannot_change_the_index(published, signed, tmp_path):
    cluster = published.network.cluster
    with (
        OperatorClient(cluster.admin_credentials) as operator,
        pytest.raises(ProblemError, match="cluster key"),
    ):
        operator.set_proxy_images(replace(signed, url=published.tls_url))
    credentials_path = shutil.copy(cluster.admin_credentials_path, tmp_path)
    arguments = "proxy-set", "set-images", published.output, "--url", published.tls_url
    assert "cluster key" in run_command(credentials_path, *arguments, exit_code=1)
    assert fetch_signed_index(cluster.operator.transport) == signed
    assert "proxy-set.set-images" in published.network.list_actions()


@pytest.mark.parametrize(
    "url", ["s3://bucket", "/srv/set", "http://a:b@127.0.0.1/", "http://127.0.0.1:x/"]
)
def test_invalid_url_is_refused(published, url):
    arguments = "proxy-set", "set-images", published.output, "--url", url
    assert "--url is invalid" in published.run_operator(*arguments, exit_code=1)


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGINT])
def test_interrupted_fetch_continues(published, path, signal_number):
    shell, expected = (
        SiteShell(path.parent, published.network.credentials[0]),
        read_files(published.source),
    )
    options = "--url", f"{published.root_url}/slow", "--connections=1"
    with shell.start(
        sys.executable, "-c", RUN_WITH_PROCESSES, "proxy-set", "fetch", path, *options
    ) as process:
        wait_until(lambda: len(list(path.glob("ward */*"))) > 3)
        process.send_signal(signal_number)
        wait_for_process(process)  # The pipes close only once the workers have ended too.
    present = read_files(path)
    assert present.items() < expected.items()
    assert published.fetch_images(path)["downloaded_count"] == 300 - len(present)
    assert read_files(path) == expected


def test_connections_that_close_early_are_retried(published, path):
    requested_paths = []

    class UnreliableHandler(SimpleHTTPRequestHandler):
        def copyfile(self, source, destination):
            requested_paths.append(self.path)
            destination.write(
                source.read({1: 0, 2: 700, 3: 3000}.get(requested_paths.count(self.path)))
            )

        def log_message(self, *_):
            pass

    handler = partial(UnreliableHandler, directory=published.output)
    with ThreadingHTTPServer(("127.0.0.1", 0), handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        published.fetch_images(path, "--url", f"http://127.0.0.1:{server.server_port}")
        server.shutdown()
    assert read_files(path) == read_files(published.source)


@pytest.mark.parametrize("scheme", ["http", "https"])
def test_fetch_through_a_forward_proxy(published, path, tmp_path, monkeypatch, scheme):
    port, log_path = published.port + 2, tmp_path / "proxy.log"
    url = published.tls_url if scheme == "https" else f"{published.root_url}/set"
    (config := tmp_path / "proxy.conf").write_text(TINYPROXY_CONFIG.format(port=port))
    monkeypatch.setattr(parallel, "MAX_THREADED_IMAGE_COUNT", 0)
    monkeypatch.setenv(f"{scheme.upper()}_PROXY", f"http://engineer:secret@127.0.0.1:{port}")
    with run_server("tinyproxy", ["-d", "-c", config], port, log_path):
        if scheme == "https":
            assert "--ca-file" in published.fetch_images(path, "--url", url, exit_code=1)
        published.fetch_images(
            path, "--url", url, "--ca-file", published.directory / "ca.pem", "--connections=2"
        )
    assert read_files(path) == read_files(published.source)
    request = f"CONNECT 127.0.0.1:{published.port + 1}" if scheme == "https" else f"GET {url}/shard"
    assert request in log_path.read_text()


def test_redirect_to_a_host_in_no_proxy_bypasses_the_proxy(published, path, monkeypatch):
    class RedirectingProxy(SimpleHTTPRequestHandler):
        def do_GET(self):
            is_mirror = self.path.startswith("http://mirror.invalid/")
            self.send_response(302 if is_mirror else 403)
            self.send_header("Location", f"{published.root_url}/set/{self.path.split('/')[-1]}")
            self.end_headers()

        def log_message(self, *_):
            pass

    with ThreadingHTTPServer(("127.0.0.1", 0), RedirectingProxy) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        monkeypatch.setenv("HTTP_PROXY", f"http://127.0.0.1:{server.server_port}")
        monkeypatch.setenv("NO_PROXY", "127.0.0.1")
        published.fetch_images(path, "--url", "http://mirror.invalid/set")
        server.shutdown()
    assert read_files(path) == read_files(published.source)


def test_directory_that_was_copied_by_hand_is_verified_too(published, path):
    damage_three_images(shutil.copytree(published.source, path))
    images = ProxyImages(path)
    with published.network.create_client() as client:
        images.refresh_index(client)
    *damaged, intact = images.list_files([FIRST_ID, SECOND_ID, THIRD_ID, "ward 0/é003.png"])
    for file in damaged:
        with pytest.raises(ImageError, match=file.image_id):
            file.read_verified()
    assert intact.read_verified()[1] == intact.sha256


def test_task_never_uses_the_images_of_another_task(published, path, tmp_path):
    """Both tasks have the same image IDs, and the other task's index is signed later."""
    for image_id in read_files(published.source):
        write_png(tmp_path / "source" / image_id, 1000)
    create_set(tmp_path / "source", output := published.output.with_name("other"))
    published.run_operator("task", "add", "other", "--proxy-set", output / "proxy-set.csv")
    published.run_operator("task", "enrol", "other", "site-0")
    published.fetch_images(path)

    def check_images(directory, task):
        arguments = "check", "--proxy-images", directory, "--task", task
        return published.invoke_site(path, *arguments, exit_code=1).stdout

    assert "may be another task's images" in check_images(path, "other")
    url = f"{published.root_url}/other"
    published.run_operator("proxy-set", "set-images", output, "--url", url, "--task=other")
    assert "the task default" in published.fetch_images(path, "--task=other", exit_code=1)
    assert read_files(path) == read_files(published.source)
    published.fetch_images(other_path := tmp_path / "other", "--task=other")
    assert "300 of 300 images are missing or changed" in check_images(other_path, "default")

    shutil.rmtree(path / ".petrel" / "tasks")  # Release 0.5.0 recorded no task.
    assert "not fetched for the task" in published.fetch_images(path, "--task=other", exit_code=1)
    assert published.fetch_images(path)["downloaded_count"] == 0

    # Another index of equal files can share the directory.
    write_png(shutil.copytree(published.source, tmp_path / "grown") / "added.png")
    create_set(tmp_path / "grown", output)
    published.run_operator("proxy-set", "update", output / "proxy-set.csv", "--task=other")
    published.run_operator("proxy-set", "set-images", output, "--url", url, "--task=other")
    assert published.fetch_images(path, "--task=other")["downloaded_count"] == 1
    assert published.fetch_images(path, "--url", f"{url}/absent")["downloaded_count"] == 0
    shutil.rmtree(output)
    published.invoke_site(path, "check", "--task=other")


def test_corrected_image_replaces_its_file_without_a_record_of_the_task(
    published, path, signed, tmp_path
):
    published.fetch_images(path)
    shutil.rmtree(path / ".petrel" / "tasks")  # Release 0.5.0 wrote none.
    write_png(shutil.copytree(published.source, tmp_path / "source") / FIRST_ID, 1000)
    create_set(tmp_path / "source", output := published.output.with_name("corrected"))
    published.run_operator(
        "proxy-set", "set-images", output, "--url", f"{published.root_url}/corrected"
    )
    assert published.fetch_images(path)["downloaded_count"] == 1


@pytest.mark.parametrize("task", ["signing", "closing"])
def test_corrected_image_replaces_a_shared_file_once_no_task_needs_the_earlier_one(
    published, path, signed, tmp_path, task
):
    def sign_images(output, *options):
        url = f"{published.root_url}/{output.name}"
        published.run_operator("proxy-set", "set-images", output, "--url", url, *options)

    published.run_operator("task", "add", task, "--proxy-set", published.output / "proxy-set.csv")
    published.run_operator("task", "enrol", task, "site-0")
    sign_images(published.output, "--task", task)
    published.fetch_images(path)
    published.fetch_images(path, "--task", task)
    write_png(shutil.copytree(published.source, tmp_path / "source") / FIRST_ID, 1000)
    create_set(tmp_path / "source", output := published.output.with_name(task))
    sign_images(output)
    assert f"the task {task}" in published.fetch_images(path, exit_code=1)
    assert read_files(path) == read_files(published.source)

    if task == "signing":
        sign_images(output, "--task", task)
    else:
        published.run_operator("task", "close", task, "--yes")
    assert published.fetch_images(path)["downloaded_count"] == 1
    if task == "signing":
        assert published.fetch_images(path, "--task", task)["downloaded_count"] == 0
    assert read_files(path) == read_files(tmp_path / "source")


def test_unreachable_new_index_comes_from_the_mirror_or_leaves_the_earlier_one(
    published, path, mirror, signed, tmp_path
):
    directory, url = mirror
    published.fetch_images(path, "--url", url)
    write_png(shutil.copytree(published.source, tmp_path / "source") / FIRST_ID, 1000)
    create_set(tmp_path / "source", output := tmp_path / "output")
    published.run_operator("proxy-set", "set-images", output, "--url", f"{url}/absent")

    images = ProxyImages(path)
    with Client(published.network.credentials[0], state_directory=tmp_path / "state") as client:
        images.refresh_index(client)
        assert images.signed_index == signed and "earlier index" in images.warning
        shutil.copy(output / "index.json", directory)
        images.refresh_index(client)
        assert (images.signed_index, images.warning) == (fetch_signed_index(client.transport), None)


def test_check_reports_the_images_and_their_cost(published, path):
    def run_checks(*options, exit_code=0):
        result = published.invoke_site(path, "check", "--json", *options, exit_code=exit_code)
        return {check["name"]: check for check in json.loads(result.stdout)["checks"]}

    checks = run_checks()
    assert checks["images"]["status"] == "warning" and "fetch" in checks["images"]["detail"]
    assert "1.6 MB of disk" in checks["budget"]["detail"]
    published.fetch_images(path)
    assert "all 300 are present" in run_checks()["images"]["detail"]
    damage_three_images(path)
    for options in ([], ["--proxy-images", path]):
        detail = run_checks(*options, exit_code=1)["images"]["detail"]
        assert all(text in detail for text in ("3 of 300", FIRST_ID, SECOND_ID, THIRD_ID))

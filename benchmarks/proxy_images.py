"""Time `petrel proxy-set create`, `set-images` and `fetch` against nginx on loopback.

The files are a PNG signature and random bytes, since these commands decode no pixels. The sources
are deleted before the fetch, to halve the disk space.
"""

import argparse
import os
import random
import shutil
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

from petrel.protocol.credentials import write_credentials
from petrel.simulation.local_cluster import LocalCluster, reserve_ports

NGINX_CONFIG = """
daemon off; master_process off; pid nginx.pid; events {{}}
http {{
    access_log off; sendfile on;
    client_body_temp_path body; proxy_temp_path proxy; fastcgi_temp_path fastcgi;
    uwsgi_temp_path uwsgi; scgi_temp_path scgi;
    server {{ listen 127.0.0.1:{port}; root set; }}
}}
"""


def get_image_path(directory: Path, index: int) -> Path:
    return directory / f"patient-{index // 1000:04}" / f"image-{index:07}.png"


def create_content(seed: int, size: int) -> bytes:
    return b"\x89PNG\r\n\x1a\n" + random.Random(seed).randbytes(size - 8)


def time_command(title: str, directory: Path, command: str) -> None:
    started_at = time.monotonic()
    arguments = [sys.executable, "-m", "petrel", *command.split()]
    with (directory / "command.log").open("w") as log:
        process = subprocess.Popen(arguments, cwd=directory, stdout=log, stderr=log)
    _, status, usage = os.wait4(process.pid, 0)
    assert status == 0, (directory / "command.log").read_text()
    print(
        f"{title}: {time.monotonic() - started_at:.1f} s, {usage.ru_utime:.1f} s user, "
        f"{usage.ru_stime:.1f} s system, {usage.ru_maxrss / 1024:.0f} MiB",
        flush=True,
    )


def run_benchmark(directory: Path, image_count: int, image_bytes: int, cleanup: ExitStack) -> None:
    for index in range(image_count):
        path = get_image_path(directory / "source", index)
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(create_content(index, image_bytes))
    for title in ("create", "create, unchanged"):
        time_command(title, directory, "proxy-set create source --finding A --output-directory set")
    shutil.rmtree(directory / "source")

    port, reservation = reserve_ports(1)
    cleanup.enter_context(reservation)
    (directory / "nginx.conf").write_text(NGINX_CONFIG.format(port=port))
    arguments = ["/usr/sbin/nginx", "-p", str(directory), "-c", "nginx.conf", "-e", "stderr"]
    cleanup.callback(cleanup.enter_context(subprocess.Popen(arguments)).kill)
    table_path = directory / "set" / "proxy-set.csv"
    cluster = cleanup.enter_context(
        LocalCluster(directory / "cluster", 1, proxy_set_path=table_path)
    )
    write_credentials(directory / "site.toml", cluster.add_sites(["site"])[0])
    options = f"--url http://127.0.0.1:{port} --credentials cluster/admin.toml"
    time_command("set-images", directory, f"proxy-set set-images set {options}")

    options = "--credentials site.toml --state-directory state"
    for title in ("fetch", "fetch, unchanged"):
        time_command(title, directory, f"proxy-set fetch images {options}")
    for index in range(0, image_count, 100):
        path = get_image_path(directory / "images", index)
        assert path.read_bytes() == create_content(index, image_bytes)
        path.unlink()
    time_command("fetch, 1% missing", directory, f"proxy-set fetch images {options}")
    time_command("check", directory, f"check {options}")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--images", type=int, default=1_000_000)
    parser.add_argument("--image-bytes", type=int, default=500)
    parsed = parser.parse_args()
    with tempfile.TemporaryDirectory() as name, ExitStack() as stack:
        run_benchmark(Path(name), parsed.images, parsed.image_bytes, stack)

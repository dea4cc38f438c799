"""A real S3-compatible server on loopback: SeaweedFS from conda-forge, in the user cache."""

import json
import os
import shutil
import subprocess
import sys
import time
from contextlib import contextmanager
from pathlib import Path

import boto3
import platformdirs
from botocore.config import Config
from botocore.exceptions import BotoCoreError, ClientError

from petrel.files.locks import lock_file
from petrel.simulation.local_cluster import PORTS_PER_NODE, reserve_ports

SEAWEEDFS_VERSION = "4.18"
INSTALL_SCRIPT = Path(__file__).parents[1] / ".ci" / "install_conda_forge_package.py"
START_TIMEOUT_SECONDS = 180
BUCKET = "petrel-tests"
ACCESS_KEY, READER_ACCESS_KEY, SECRET_KEY = "writer", "reader", "test-secret"
NO_LIST_ACCESS_KEY = "no-list"
PERMISSIONS = {
    ACCESS_KEY: ["Admin"],
    READER_ACCESS_KEY: ["Read", "List"],
    NO_LIST_ACCESS_KEY: ["Read", "Write"],
}


def find_seaweedfs_binary() -> Path:
    cache_directory = platformdirs.user_cache_path("petrel", ensure_exists=True)
    prefix = cache_directory / f"seaweedfs-{SEAWEEDFS_VERSION}"
    with lock_file(cache_directory / "seaweedfs.lock"):
        if not prefix.exists():
            staging_prefix = cache_directory / "seaweedfs.partial"
            shutil.rmtree(staging_prefix, ignore_errors=True)
            package = f"seaweedfs=={SEAWEEDFS_VERSION}"
            subprocess.run([sys.executable, INSTALL_SCRIPT, package, staging_prefix], check=True)
            staging_prefix.rename(prefix)
    return prefix / "bin" / "weed"


class ObjectStore:
    """`variables` keep boto3 away from the user's files and from any instance metadata."""

    def __init__(self, directory: Path, base_port: int):
        self._directory, self._base_port = directory, base_port
        self.variables = {
            "AWS_ENDPOINT_URL": f"http://127.0.0.1:{base_port}",
            "AWS_ACCESS_KEY_ID": ACCESS_KEY,
            "AWS_SECRET_ACCESS_KEY": SECRET_KEY,
            "AWS_DEFAULT_REGION": "us-east-1",
            "AWS_EC2_METADATA_DISABLED": "true",
            "AWS_CONFIG_FILE": os.devnull,
            "AWS_SHARED_CREDENTIALS_FILE": os.devnull,
            "NO_PROXY": "127.0.0.1",
            "no_proxy": "127.0.0.1",
        }
        self.client = boto3.Session(ACCESS_KEY, SECRET_KEY, region_name="us-east-1").client(
            "s3",
            endpoint_url=self.variables["AWS_ENDPOINT_URL"],
            config=Config(retries={"total_max_attempts": 1}, proxies={}),
        )

    def start(self):
        identities = [
            {"name": name, "credentials": [{"accessKey": name, "secretKey": SECRET_KEY}]}
            | {"actions": actions}
            for name, actions in PERMISSIONS.items()
        ]
        (self._directory / "s3.json").write_text(json.dumps({"identities": identities}))
        names = [
            f"{service}.{port}"
            for service in ("s3", "master", "volume", "filer")
            for port in ("port", "port.grpc")
        ]
        options = [f"-{name}={self._base_port + offset}" for offset, name in enumerate(names)]
        options += ["-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false"]
        options += ["-s3", "-s3.config=s3.json", "-s3.port.iceberg=0", "-master.peers=none"]
        options += ["-s3.localSocket=s3.sock", "-filer.localSocket=filer.sock"]
        options += ["-dir=.", "-master.volumeSizeLimitMB=64", "-volume.max=100"]
        options += ["-volume.minFreeSpace=100MiB"]
        with (self._directory / "log").open("ab") as log:
            self.process = subprocess.Popen(
                [find_seaweedfs_binary(), "-logtostderr", "server", *options],
                cwd=self._directory,
                stdout=log,
                stderr=log,
            )
        deadline = time.monotonic() + START_TIMEOUT_SECONDS
        while True:
            try:
                if not self.client.list_buckets()["Buckets"]:
                    self.client.create_bucket(Bucket=BUCKET)
                self.client.put_object(Bucket=BUCKET, Key="probe", Body=bytes(2**16))
                return
            except (BotoCoreError, ClientError):
                if self.process.poll() is not None or time.monotonic() > deadline:
                    raise
                time.sleep(0.2)

    def stop(self):
        self.process.kill()
        self.process.wait()
        for port in range(self._base_port, self._base_port + PORTS_PER_NODE):
            for path in Path("/tmp").glob(f"seaweedfs-*-grpc-{port}.sock"):
                path.unlink()

    def list_objects(self, prefix: str) -> dict[str, dict]:
        entries = self.client.list_objects_v2(Bucket=BUCKET, Prefix=f"{prefix}/")
        return {
            each["Key"].removeprefix(f"{prefix}/"): each for each in entries.get("Contents", [])
        }


@contextmanager
def run_object_store(directory: Path):
    base_port, reservation = reserve_ports(1)
    with reservation:
        store = ObjectStore(directory, base_port)
        try:
            store.start()
            yield store
        finally:
            store.stop()

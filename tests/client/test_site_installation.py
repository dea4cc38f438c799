"""The site distribution installs without a compiler, and completes a round."""

import hashlib
import json
import os
import shutil
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

from petrel import Client
from petrel.protocol.upload_body import build_votes_body
from tests.client.network import create_predictions, wait_for_process

ROOT = Path(__file__).parents[2]
MAX_INSTALLED_BYTES = 120 * 10**6
PREDICTIONS = create_predictions(1000)


def run_command(*command, **options):
    environment = os.environ | {"CC": "false", "CXX": "false", "PIP_ONLY_BINARY": ":all:"}
    subprocess.run(command, check=True, timeout=400, env=environment, **options)


def build_wheel(directory):
    """Go through the source distribution, as a release does."""
    hatchling = [sys.executable, "-m", "hatchling", "build", "-d", directory, "-t"]
    run_command(*hatchling, "sdist", cwd=ROOT / "client")
    shutil.unpack_archive(next(directory.glob("*.tar.gz")), directory / "source")
    run_command(*hatchling, "wheel", cwd=next((directory / "source").iterdir()))
    return f"petrel-distill-client @ {next(directory.glob('*-py3-none-any.whl')).as_uri()}"


def create_repository(directory):
    for name in ("client", "src"):
        shutil.copytree(ROOT / name, directory / name, ignore=shutil.ignore_patterns("__pycache__"))
    shutil.copy(ROOT / "LICENSE", directory)
    git = ["git", "-C", directory, "-c", "user.name=Test", "-c", "user.email=test@example.org"]
    for arguments in (["init", "--quiet"], ["add", "."], ["commit", "--message=Add the source"]):
        run_command(*git, *arguments, stdout=subprocess.DEVNULL)
    return f"petrel-distill-client @ git+file://localhost{directory}#subdirectory=client"


@pytest.mark.parametrize("create_requirement", [build_wheel, create_repository])
def test_installed_client_completes_a_round(
    network, credentials, shell, tmp_path, create_requirement
):
    environment = tmp_path / "venv"
    run_command(sys.executable, "-m", "venv", "--without-pip", environment)
    install = [sys.executable, "-m", "pip", "--python", environment, "install", "--quiet"]
    requirement = create_requirement(tmp_path / "distribution")
    run_command(*install, requirement)
    paths = [path for path in (environment / "lib").rglob("*") if path.is_file()]
    assert sum(path.stat().st_size for path in paths) <= MAX_INSTALLED_BYTES

    def run_petrel(*arguments):
        return wait_for_process(shell.start(environment / "bin" / "petrel", *arguments))

    assert "version" in run_petrel("--version").stdout
    assert "cluster" not in run_petrel("--help").stdout
    assert "needs the distribution petrel-distill" in run_petrel("cluster", "init").stderr
    assert "client[learner]" in run_petrel("predict", ".", ".", "--output=scores.csv").stderr
    assert run_petrel("check").returncode == 0
    assert (
        "has not run `petrel proxy-set set-images`"
        in run_petrel("proxy-set", "fetch", "images").stderr
    )
    assert run_petrel("proxy-set", "export", "--output=template.csv").returncode == 0
    np.save(tmp_path / "predictions.npy", PREDICTIONS)
    receipt = json.loads(run_petrel("upload", "predictions.npy", "--json").stdout)
    with Client(credentials) as client:
        site = client.get_site()
    salt = bytes.fromhex(site.rotating_salt)
    body = build_votes_body(PREDICTIONS.astype(np.float16).T, site.rounding_phase, salt=salt)
    assert receipt["sha256"] == hashlib.sha256(body).hexdigest()
    expected = network.publish_round()
    download = run_petrel("download", "--output=t.npy", f"--wait-for-round={receipt['round']}")
    assert download.returncode == 0
    assert np.array_equal(np.load(tmp_path / "t.npy"), expected.labels, equal_nan=True)

    table_commands = [("download", "--output=t.csv"), ("validate", "t.csv")]
    for arguments in [table_commands[0], ("upload", "template.csv")]:
        assert "petrel-distill-client[tables]" in run_petrel(*arguments).stderr
    run_command(*install, requirement.replace(" @", "[tables] @"))
    assert [run_petrel(*arguments).returncode for arguments in table_commands] == [0, 0]

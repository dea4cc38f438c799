"""Paths that are URLs, file systems that lack a call, and the permissions of replaced files."""

import errno
import os
import stat
import struct
from pathlib import Path

import click
import pytest
from click.testing import CliRunner

from petrel import Client, PetrelError, PredictionError
from petrel.cli.backup import BackupLocation
from petrel.cli.main import main
from petrel.client.agent.directory import AgentDirectory
from petrel.client.agent.lineage import Checkpoint, Lineage
from petrel.files.atomic_writes import replace_atomically
from petrel.storage.data_directory import DataDirectory, DataDirectoryError

URLS = ["s3://bucket/petrel", "HTTPS://user:secret@host/x", "file:///tmp/x", "user@host:/srv/x"]
URLS += ["user@host:2027", "remote:bucket/petrel", "host:"]
ACL_ATTRIBUTE = "system.posix_acl_access"


@pytest.fixture(autouse=True)
def working_directory(tmp_path, monkeypatch):
    (path := tmp_path / "work").mkdir()
    monkeypatch.chdir(path)
    return path


@pytest.fixture(scope="module")
def teacher(network):
    return network.publish_round()


def invoke_command(credentials_path, *arguments):
    return CliRunner().invoke(main, [*arguments, "--credentials", str(credentials_path)])


def list_path_parameters(command):
    for parameter in command.params:
        if parameter.type.name in ("path", "file", "directory", "filename"):
            yield parameter
    if isinstance(command, click.Group):
        for name in command.list_commands(None):
            yield from list_path_parameters(command.get_command(None, name))


def fail_system_call(monkeypatch, name, error_number, is_affected=lambda _: True):
    function = getattr(os, name)

    def call_function(target, *arguments, **options):
        if is_affected(target):
            raise OSError(error_number, os.strerror(error_number))
        return function(target, *arguments, **options)

    monkeypatch.setattr(os, name, call_function)


def replace_file(path):
    with replace_atomically(path) as file:
        file.write(b"new")
    assert path.read_bytes() == b"new"
    return stat.S_IMODE(path.stat().st_mode)


def find_other_group():
    """A user with one group can only test that group."""
    return 4242 if os.geteuid() == 0 else max(os.getgroups(), key=lambda gid: gid != os.getegid())


@pytest.mark.parametrize("url", URLS)
def test_no_path_parameter_takes_a_url(url):
    parameters = list(list_path_parameters(main))
    assert len(parameters) > 100
    for parameter in parameters:
        if url == URLS[0] and isinstance(parameter.type, BackupLocation):
            continue
        with pytest.raises(click.BadParameter, match="is a URL") as error:
            parameter.type.convert(url, parameter, None)
        assert "secret" not in error.value.message


@pytest.mark.parametrize("url", ["gs://bucket/petrel", "s3:/bucket/petrel", "s3://a:secret@b/c"])
def test_backup_to_an_unsupported_url_writes_nothing(network, working_directory, url):
    result = invoke_command(network.cluster.admin_credentials_path, "backup", "create", url)
    assert result.exit_code == 2
    assert "URL" in result.output and "secret" not in result.output
    assert list(working_directory.iterdir()) == []


@pytest.mark.parametrize("url", [URLS[0], Path(URLS[0])])
def test_no_sdk_call_takes_a_url(credentials, teacher, working_directory, monkeypatch, url):
    for call_function in [
        Client.from_credentials,
        lambda path: Client(credentials, state_directory=path),
        lambda path: Client(credentials, ca_file=path),
        teacher.save,
    ]:
        with pytest.raises(PetrelError, match="is a URL"):
            call_function(url)
    with Client(credentials) as client, pytest.raises(PredictionError, match="is a URL"):
        client.upload_predictions(url)
    for variable in ["PETREL_STATE_DIRECTORY", "PETREL_CA_FILE"]:
        with monkeypatch.context() as patch, pytest.raises(PetrelError, match="is a URL"):
            patch.setenv(variable, str(url))
            Client(credentials)
    assert list(working_directory.iterdir()) == []


@pytest.mark.parametrize(
    "name",
    [
        "12:30/t.csv",
        "./s3:/t.csv",
        "c:/t.csv",
        "a/b:/t.csv",
        "./host:a/t.csv",
        "run-16:30:00/t.csv",
    ],
)
def test_local_name_may_have_a_colon(shell, teacher, name):
    Path(name).parent.mkdir(parents=True)
    result = invoke_command(shell.directory / "site.toml", "download", "--output", name)
    assert result.exit_code == 0, result.output
    assert teacher.image_ids[0] in Path(name).read_text()


def test_commands_need_no_directory_fsync(network, shell, teacher, monkeypatch):
    fail_system_call(monkeypatch, "fsync", errno.EINVAL, os.path.isdir)
    admin_path = network.cluster.admin_credentials_path
    for result in [
        invoke_command(admin_path, "backup", "create", "backup"),
        CliRunner().invoke(main, ["backup", "verify", "backup"]),
        invoke_command(shell.directory / "site.toml", "download", "--output", "t.csv"),
    ]:
        assert result.exit_code == 0, result.output


def test_node_refuses_a_data_directory_without_directory_fsync(monkeypatch):
    fail_system_call(monkeypatch, "fsync", errno.EINVAL, os.path.isdir)
    with pytest.raises(DataDirectoryError, match="no fsync of directories"):
        DataDirectory(Path("data"))


def test_failed_directory_fsync_is_an_error(monkeypatch):
    fail_system_call(monkeypatch, "fsync", errno.EIO, os.path.isdir)
    with pytest.raises(OSError, match="Input/output error"):
        replace_file(Path("output"))


def test_best_checkpoint_needs_no_chmod_or_utime(monkeypatch):
    def save_model(path):
        (path / "model").mkdir()
        (path / "model" / "weights").write_text("1")

    for name in ["chmod", "fchmod", "fchown", "utime"]:
        fail_system_call(monkeypatch, name, errno.ENOTSUP)
    directory = AgentDirectory(Path("agent"))
    with directory.lock_agent():
        directory.write_checkpoint(0, save_model)
        directory.replace_best(Lineage([Checkpoint(0, 0, 0.5)]))
    assert Path("agent/best/model/weights").read_text() == "1"


@pytest.mark.parametrize("mode", [0o600, 0o664, 0o440])
def test_output_file_keeps_its_mode_and_group(network, shell, teacher, mode):
    site_path, path = shell.directory / "site.toml", Path("output")
    for credentials_path, command in [
        (site_path, "download --output"),
        (site_path, "download --output t.npy --include-provisional --provisional-mask"),
        (site_path, "proxy-set export --output"),
        (network.cluster.admin_credentials_path, "audit export --output"),
    ]:
        path.touch()
        os.chown(path, -1, find_other_group())
        path.chmod(mode)
        assert invoke_command(credentials_path, *command.split(), path.name).exit_code == 0
        status = path.stat()
        assert (stat.S_IMODE(status.st_mode), status.st_gid) == (mode, find_other_group())
        assert status.st_size > 0
        path.unlink()


def test_group_gains_no_access_without_chown_and_chmod(monkeypatch):
    (path := Path("output")).touch(0o640)
    os.chown(path, -1, find_other_group())
    fail_system_call(monkeypatch, "fchown", errno.EPERM)
    if find_other_group() == os.getegid():
        fail_system_call(monkeypatch, "fchmod", errno.ENOTSUP)
    assert replace_file(path) == 0o600


def test_replaced_file_keeps_its_acl():
    # (tag, permissions, ID): the owner, user 4242, the group, the mask and other users.
    entries = [(1, 6, -1), (2, 4, 4242), (4, 0, -1), (16, 4, -1), (32, 0, -1)]
    acl = struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in entries)
    (path := Path("output")).touch()
    os.setxattr(path, ACL_ATTRIBUTE, acl)
    assert replace_file(path) == 0o640
    assert os.getxattr(path, ACL_ATTRIBUTE) == acl

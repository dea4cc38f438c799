"""The operator's steps of a restore, on a small network."""

from tests.admin.disk_copies import lose_every_disk, start_restored_nodes
from tests.admin.operator_support import run_command, run_json_command


def run_operator_command(network, *arguments, exit_code=0):
    return run_command(network.cluster.admin_credentials_path, *arguments, exit_code=exit_code)


def create_backup(network, *deleted_patterns):
    """Return the backup's path. Each of `deleted_patterns` must match a file."""
    backup_path = network.directory / "backup"
    run_operator_command(network, "backup", "create", backup_path)
    for pattern in deleted_patterns:
        paths = list(backup_path.glob(pattern))
        assert paths, pattern
        for path in paths:
            path.unlink()
    return backup_path


def restore_backup(network, should_resume=True, keeps_reference_files=False):
    """Return the command's JSON output."""
    lose_every_disk(network, keeps_reference_files)
    arguments = ["backup", "restore", network.directory / "backup", network.cluster.directory]
    result = run_json_command(network.cluster.admin_credentials_path, *arguments)
    start_restored_nodes(network)
    if should_resume:
        network.operator.confirm_recovery()
    return result

"""`petrel provenance`."""

import json
from pathlib import Path

import click

from petrel.cli.options import json_option, print_json
from petrel.cli.paths import LocalPath
from petrel.client.agent.consistent_reads import read_consistently
from petrel.client.agent.provenance import TrustedKeys, verify_provenance
from petrel.protocol.credentials import read_credentials
from petrel.protocol.tasks import DEFAULT_TASK


@click.group()
def provenance() -> None:
    """The record of what a model in best/ was trained on."""


@provenance.command("verify")
@click.argument("directory", type=LocalPath(exists=True, file_okay=False))
@click.option(
    "--credentials",
    "credentials_path",
    type=LocalPath(dir_okay=False),
    envvar="PETREL_CREDENTIALS",
    show_envvar=True,
    help="Trust only the public keys of this file.  [default: the keys in provenance.json]",
)
@json_option
def verify_directory(directory: Path, credentials_path: Path | None, as_json: bool) -> None:
    """Check a model's files, and the signatures of its teachers and images. It works offline.

    Exit status: 0, or 1 if a file or a signature does not match.
    """
    keys = None
    if credentials_path:
        credentials = read_credentials(credentials_path)
        keys = TrustedKeys(credentials.ca_certificate, credentials.signing_public_keys)
    record, unlisted_files = read_consistently(
        directory, lambda: verify_provenance(directory, keys)
    )
    fingerprint = (keys or record.origin.keys).compute_fingerprint()
    versions = [each.version for each in record.teachers if each.has_manifest]
    indexes = [each.proxy_images.index_sha256 for each in record.teachers if each.proxy_images]
    if as_json:
        print_json(
            {
                "files": record.files,
                "unlisted_files": unlisted_files,
                "model": record.model,
                "task": record.origin.task,
                "verified_versions": versions,
                "unverified_versions": [t.version for t in record.teachers if not t.has_manifest],
                "image_indexes": list(dict.fromkeys(indexes)),
                "key_fingerprint": fingerprint,
                "are_keys_trusted": keys is not None,
            }
        )
        return
    click.echo(f"Files: {len(record.files)}, unchanged since checkpoint {record.checkpoint}")
    if unlisted_files:
        click.echo(f"Added later, and not covered: {json.dumps(unlisted_files)}")
    click.echo(f"Teachers with a valid signature: {len(versions)} of {len(record.teachers)}")
    click.echo(f"Teachers used with signed images: {len(indexes)} of {len(record.teachers)}")
    if record.origin.task != DEFAULT_TASK:
        click.echo(f"Task: {json.dumps(record.origin.task)}")
    if record.model:
        click.echo(f"Model: {json.dumps(record.model)}")
    click.echo(f"Fingerprint of the cluster's keys: {fingerprint}")
    if keys is None:
        click.echo("These keys come from the record itself. To confirm them, pass --credentials.")

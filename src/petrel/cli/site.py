"""`petrel site`: the operator's commands on enrolments."""

from collections.abc import Callable, Sequence
from functools import partial
from pathlib import Path
from typing import Any

import click
import msgspec

from petrel.cli.column_options import pass_column_options
from petrel.cli.credentials_files import get_credentials_path, issue_credentials, read_own_token
from petrel.cli.history import show_site_history
from petrel.cli.operator_support import (
    ROUND_NUMBER,
    Output,
    format_table,
    needs_confirmation,
    output_directory_option,
    pass_operator_client,
    yes_option,
)
from petrel.cli.paths import LocalPath
from petrel.cli.tier_forecast import describe_tiers
from petrel.client.errors import ProblemError
from petrel.client.operator import OperatorClient
from petrel.client.operator.sites import get_enrolment_batch_size
from petrel.protocol.credentials import Credentials
from petrel.protocol.errors import ErrorCode
from petrel.protocol.names import fold_name, match_findings, resolve_names
from petrel.protocol.operator.fields import check_new_name
from petrel.protocol.operator.sites import RosterChange, Rosters, SiteDetails
from petrel.tables.options import ColumnOptions

names_argument = click.argument("names", metavar="NAME...", nargs=-1, required=True)


def roster_options(function: Callable[..., Any]) -> Callable[..., Any]:
    function = click.option(
        "--from-csv",
        "csv_path",
        type=LocalPath(exists=True, dir_okay=False),
        help="A table with the columns name,findings or name,FINDING,...",
    )(pass_column_options(function))
    function = click.option(
        "--finding",
        "findings",
        multiple=True,
        help="Approve the named sites for this finding. Repeatable.  [default: all findings]",
    )(function)
    return click.argument("names", metavar="[NAME]...", nargs=-1)(function)


@click.group()
def site() -> None:
    """Enrol, list, schedule, rotate and revoke sites."""


@site.command("add")
@roster_options
@output_directory_option
@click.option("--first-round", type=ROUND_NUMBER, help="Join in this round.  [default: now]")
@click.option(
    "--download-only",
    "is_download_only",
    is_flag=True,
    help="The sites get every teacher, but never vote and are never waited for.",
)
@click.option(
    "--reuse-credentials",
    "reuses_credentials",
    is_flag=True,
    help="Enrol the tokens of existing files again, as after a restore. Sites need no action.",
)
@yes_option
@pass_operator_client
def add_sites(
    client: OperatorClient,
    names: tuple[str, ...],
    findings: tuple[str, ...],
    csv_path: Path | None,
    column_options: ColumnOptions,
    output_directory: Path,
    first_round: int | None,
    is_download_only: bool,
    reuses_credentials: bool,
) -> Output:
    """Enrol sites and write their credentials. Safe to repeat after an interruption."""
    rosters = _collect_rosters(client, names, findings, csv_path, column_options)
    if is_download_only and any(rosters.values()):
        raise click.UsageError("a site with --download-only cannot be approved for findings")
    enrolled = {fold_name(site.name): site for site in client.list_sites()}
    new_names = [name for name in rosters if fold_name(name) not in enrolled]
    _check_new_sites(output_directory, new_names, reuses_credentials)
    owners: dict[str, str] = {}
    for name in rosters:
        if existing := enrolled.get(fold_name(name)):
            _check_repetition(client, output_directory, name, existing)
        file_name = get_credentials_path(output_directory, name).name
        if (owner := owners.setdefault(fold_name(file_name), name)) != name:
            raise click.ClickException(f"{owner!r} and {name!r} would share the file {file_name}")

    # A note below a list of names can look like a name.
    listing = "".join(f"  {name}\n" for name in new_names) if csv_path else ""
    if listing and needs_confirmation():
        click.confirm(f"{listing}Enrol these {len(new_names)} sites?", abort=True)
        listing = ""

    def enrol_batch(batch: list[str], tokens: list[str]) -> list[Credentials]:
        batch_rosters = [rosters[name] for name in batch]
        return client.add_sites(
            batch,
            batch_rosters,
            tokens=tokens,
            first_round=first_round,
            is_download_only=is_download_only,
        )

    batch_size = get_enrolment_batch_size(rosters.values())
    for start in range(0, len(rosters), batch_size):
        batch = list(rosters)[start : start + batch_size]
        issue_credentials(client, output_directory, batch, partial(enrol_batch, batch))
    documents = _describe_files(client, output_directory, list(rosters))
    new_count = len(new_names)
    summary = f"{listing}Enrolled {new_count} site{'' if new_count == 1 else 's'}"
    if new_count < len(rosters):
        summary += f"; {len(rosters) - new_count} already enrolled"
    return documents, f"{summary}. Credentials are in {output_directory}.{describe_tiers(client)}"


@site.command("list")
@pass_operator_client
def list_sites(client: OperatorClient) -> Output:
    """List every site with its state, rounds and approved findings."""
    return _format_sites(client.list_sites())


@site.command("revoke")
@names_argument
@yes_option
@pass_operator_client
def revoke_sites(client: OperatorClient, names: tuple[str, ...]) -> Output:
    """Invalidate the sites' tokens at once and for ever. Saved uploads still count."""
    names = _check_enrolled(client, names)
    if needs_confirmation():
        click.confirm(f"Revoke {', '.join(names)}? A revoked name is never reused.", abort=True)
    return _format_sites(client.revoke_sites(names))


@site.command("suspend")
@names_argument
@pass_operator_client
def suspend_sites(client: OperatorClient, names: tuple[str, ...]) -> Output:
    """Ignore the sites' votes from the open round on. They can still upload and download."""
    names = _check_enrolled(client, names)
    return _format_sites(client.suspend_sites(names))


@site.command("resume")
@names_argument
@pass_operator_client
def resume_sites(client: OperatorClient, names: tuple[str, ...]) -> Output:
    """Count the votes of suspended sites again, from the open round on."""
    names = _check_enrolled(client, names)
    return _format_sites(client.resume_sites(names))


@site.command("rotate")
@names_argument
@output_directory_option
@pass_operator_client
def rotate_tokens(client: OperatorClient, names: tuple[str, ...], output_directory: Path) -> Output:
    """Write new credentials for the sites. Their previous tokens stop working at once."""

    def rotate_token(name: str, tokens: list[str]) -> list[Credentials]:
        return [client.rotate_site_token(name, tokens[0])]

    names = _check_enrolled(client, names)
    for name in names:
        rotate = partial(rotate_token, name)
        issue_credentials(client, output_directory, [name], rotate, is_rotation=True)
    documents = _describe_files(client, output_directory, names)
    return documents, "\n".join(f"Wrote {document['credentials']}" for document in documents)


@site.command("approve")
@roster_options
@click.option("--add", "is_addition", is_flag=True, help="Add each --finding, and keep the others.")
@click.option(
    "--withdraw", "is_withdrawal", is_flag=True, help="Remove each --finding, and keep the others."
)
@pass_operator_client
def approve_findings(
    client: OperatorClient,
    names: tuple[str, ...],
    findings: tuple[str, ...],
    csv_path: Path | None,
    column_options: ColumnOptions,
    is_addition: bool,
    is_withdrawal: bool,
) -> Output:
    """Replace the findings that sites are approved for, from the next close of a round.

    A site with a list of findings is not approved for a finding that is added later.
    """
    if is_addition + is_withdrawal > bool(findings):
        raise click.UsageError("expected at most one of --add and --withdraw, with --finding")
    rosters = _collect_rosters(client, names, findings, csv_path, column_options)
    _check_enrolled(client, list(rosters))
    if is_addition or is_withdrawal:
        while not _edit_rosters(client, rosters, is_addition):
            pass  # Each further iteration follows another operator's committed change.
    else:
        _replace_rosters(client, rosters)
    sites, table = _format_sites([site for site in client.list_sites() if site.name in rosters])
    return sites, table + describe_tiers(client)


@site.command("schedule")
@names_argument
@click.option("--first-round", type=ROUND_NUMBER, help="The round in which the sites join.")
@click.option("--last-round", type=ROUND_NUMBER, help="The last round in which they take part.")
@click.option("--cancel-departure", is_flag=True, help="Cancel a departure.")
@pass_operator_client
def schedule_sites(
    client: OperatorClient,
    names: tuple[str, ...],
    first_round: int | None,
    last_round: int | None,
    cancel_departure: bool,
) -> Output:
    """Let sites join or leave together, which makes each one's influence harder to isolate."""
    if not (first_round or last_round or cancel_departure) or (last_round and cancel_departure):
        raise click.UsageError(
            "expected --first-round, or one of --last-round and --cancel-departure"
        )
    names = _check_enrolled(client, names)
    sites = client.schedule_sites(
        names, first_round=first_round, last_round=last_round, cancel_departure=cancel_departure
    )
    return _format_sites(sites)


site.add_command(show_site_history)


@site.command("categories")
@click.argument("names", metavar="[NAME]...", nargs=-1)
@pass_operator_client
def show_categories(client: OperatorClient, names: tuple[str, ...]) -> Output:
    """Show whose votes were missing or failed a check in the latest version."""
    report = client.get_site_categories()
    if names:
        names = _check_enrolled(client, names, is_change=False)
        sites = {name: row for name, row in report.sites.items() if name in names}
        report = msgspec.structs.replace(report, sites=sites)
    rows = []
    for name, categories in report.sites.items():
        findings: dict[str, list[str]] = {}
        for finding, category in zip(report.findings, categories, strict=True):
            findings.setdefault(category, []).append(finding)
        for category, members in findings.items():
            if names or category not in ("eligible", "not_approved"):
                rows.append((name, category, "all" if len(findings) == 1 else ", ".join(members)))
    if report.round is None:
        return report, "No version is published yet."
    return report, f"Round {report.round}\n{format_table(['Site', 'Category', 'Findings'], rows)}"


def _collect_rosters(
    client: OperatorClient,
    names: Sequence[str],
    findings: Sequence[str],
    csv_path: Path | None,
    column_options: ColumnOptions,
) -> Rosters:
    if bool(names) == bool(csv_path) or (csv_path and findings):
        raise click.UsageError("expected either site names, with any --finding, or --from-csv")
    known_findings = client.get_proxy_set().findings
    known_names = [site.name for site in client.list_sites()]
    if csv_path:
        from petrel.tables.site_lists import read_site_list  # pyarrow is slow to import.

        rosters = read_site_list(csv_path, known_findings, column_options)
        return dict(zip(resolve_names(rosters, known_names), rosters.values(), strict=True))
    if column_options != ColumnOptions():
        raise click.UsageError("the column options need --from-csv")
    if len({fold_name(name) for name in names}) < len(names):
        raise click.UsageError("a site name is repeated")
    names = resolve_names(names, known_names)
    return dict.fromkeys(names, match_findings(findings, known_findings) if findings else None)


def _replace_rosters(client: OperatorClient, rosters: Rosters) -> None:
    current = {site.name: site for site in client.list_sites()}
    changes: dict[tuple[str, ...] | None, list[str]] = {}
    for name, roster in rosters.items():
        # The request for an unchanged roster keeps a delayed earlier one from committing.
        if current[name].state != "revoked" or roster != current[name].findings:
            changes.setdefault(None if roster is None else tuple(roster), []).append(name)
    for changed_names in changes.values():
        client.approve_findings(changed_names, rosters[changed_names[0]])


def _edit_rosters(client: OperatorClient, edits: Rosters, is_addition: bool) -> bool:
    """Add or remove the findings of `edits`, except for revoked sites.

    Return False if a roster has changed since it was read.
    """
    known_findings, sites = client.get_proxy_set().findings, client.list_sites()
    changes: dict[bytes, RosterChange] = {}
    for details in sites:
        if (edited := edits.get(details.name)) and details.state != "revoked":
            approved = set(known_findings if details.findings is None else details.findings)
            changed = approved.union(edited) if is_addition else approved.difference(edited)
            roster = [finding for finding in known_findings if finding in changed]
            has_all = details.findings is None and changed == approved
            change = RosterChange([], None if has_all else roster, details.findings)
            changes.setdefault(msgspec.json.encode(change), change).names.append(details.name)
    try:
        for each in changes.values():
            client.approve_findings(
                each.names, each.findings, previous_findings=each.previous_findings
            )
    except ProblemError as error:
        if error.code is not ErrorCode.CONFLICT or client.list_sites() == sites:
            raise
        return False
    return True


def _check_new_sites(directory: Path, names: list[str], reuses_credentials: bool) -> None:
    for name in names:
        check_new_name(name)
    paths = [
        str(path) for name in names if (path := get_credentials_path(directory, name)).exists()
    ]
    if paths and not reuses_credentials:
        raise click.ClickException(
            f"refusing to overwrite what already exists: {', '.join(paths)}. If a restore has "
            "undone the enrolment of each such site, add --reuse-credentials; otherwise move its "
            "file aside"
        )


def _check_repetition(
    client: OperatorClient, directory: Path, name: str, existing: SiteDetails
) -> None:
    path = get_credentials_path(directory, name)
    paths = [path, path.with_name(f"{path.name}.pending")]
    if not any(read_own_token(client, path, name) for path in paths):
        raise click.ClickException(
            f"site {existing.name!r} is already enrolled; `petrel site rotate` issues a new token"
        )


def _check_enrolled(
    client: OperatorClient, names: Sequence[str], is_change: bool = True
) -> tuple[str, ...]:
    """Return the enrolled spellings. Refuse an unknown name before any change."""
    known_names = [site.name for site in client.list_sites()]
    names = tuple(dict.fromkeys(resolve_names(names, known_names)))
    for name in names:
        if name not in known_names:
            if not is_change:
                raise click.ClickException(f"no site is named {name!r}")
            # This changes no site. Its refusal keeps a delayed enrolment from committing.
            client.schedule_sites([name])
    return names


def _describe_files(
    client: OperatorClient, directory: Path, names: Sequence[str]
) -> list[dict[str, Any]]:
    sites = {site.name: msgspec.to_builtins(site) for site in client.list_sites()}
    return [
        sites[name] | {"credentials": str(get_credentials_path(directory, name))} for name in names
    ]


def _format_sites(sites: list[SiteDetails]) -> Output:
    rows = [
        (
            site.index,
            site.name,
            site.state,
            site.first_round,
            site.last_round,
            "all" if site.findings is None else ", ".join(site.findings) or "none",
        )
        for site in sites
    ]
    headers = ["Index", "Name", "State", "First round", "Last round", "Findings"]
    text = format_table(headers, rows)
    if names := [s.name for s in sites if s.state == "active" and not s.has_newest_proxy_set]:
        text += f"\n\nThese sites have not scored the newest proxy set: {', '.join(names)}"
    return sites, text

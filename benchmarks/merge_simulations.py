"""Merge the output of `petrel simulate --range ... --json` from several machines."""

import click
import msgspec

from petrel.cli.options import print_json
from petrel.simulation.results import SimulationReport, build_report


@click.command(help=__doc__)
@click.argument("paths", nargs=-1, required=True, type=click.Path(exists=True, dir_okay=False))
def main(paths):
    results = []
    for path in paths:
        with click.open_file(path, "rb") as file:
            try:
                results += msgspec.json.decode(file.read(), type=SimulationReport).rounds
            except msgspec.DecodeError as error:
                raise click.FileError(path, str(error)) from error
    print_json(build_report(results).summaries)


if __name__ == "__main__":
    main()

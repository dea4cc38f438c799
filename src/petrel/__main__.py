"""Run the command line as `python -m petrel`."""

from petrel.cli.main import main

main(prog_name="petrel")

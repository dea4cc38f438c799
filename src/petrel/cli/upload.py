"""`petrel upload`."""

import atexit
import functools
import math
import signal
from contextlib import suppress
from pathlib import Path
from typing import Any, NoReturn

import click

from petrel.cli.client_support import (
    Command,
    ProgressPrinter,
    pass_client,
    pass_read_options,
    print_or_discard,
)
from petrel.cli.options import format_json
from petrel.cli.paths import LocalPath
from petrel.cli.receipt import format_receipt
from petrel.client.errors import NotSavedError, OutcomeUnknownError
from petrel.client.site import Client
from petrel.client.state import StateDirectory
from petrel.client.uploads.records import EARLIER_RUN_ADVICE, NOT_SAVED_NOTE, has_unresolved_upload
from petrel.protocol.errors import PetrelError
from petrel.protocol.messages import Receipt

EXIT_STATUSES = {"not_saved": 1, "unknown": 75}


def report_failure(command: Command) -> Command:
    """Turn every error, also one of the credentials file, into an outcome and its exit status."""

    @functools.wraps(command)
    def run(*, as_json: bool, **arguments: Any) -> None:
        try:
            command(as_json=as_json, **arguments)
        except OutcomeUnknownError as error:
            _exit_with_outcome("unknown", str(error), as_json)
        except NotSavedError as error:
            _exit_with_outcome("not_saved", str(error), as_json)
        except (PetrelError, MemoryError, OSError) as error:
            # Neither the site nor the predictions may be known, so any unresolved upload counts.
            detail = str(error) or type(error).__name__
            if has_unresolved_upload(
                StateDirectory(arguments["state_directory"], arguments["task"]), None
            ):
                _exit_with_outcome("unknown", f"{detail}. {EARLIER_RUN_ADVICE}", as_json)
            _exit_with_outcome("not_saved", detail, as_json)
        except KeyboardInterrupt as interrupt:
            state = StateDirectory(arguments["state_directory"], arguments["task"])
            is_not_saved = NOT_SAVED_NOTE in getattr(interrupt, "__notes__", ())
            if is_not_saved or not has_unresolved_upload(state, None):
                _exit_with_outcome("not_saved", "interrupted", as_json)
            _exit_with_outcome("unknown", "interrupted; run the same command again", as_json)

    return run


@click.command()
@click.argument("file", type=LocalPath())
@click.option(
    "--round",
    "round_number",
    type=click.IntRange(min=1),
    help="Upload to this round only. Default: the open round.",
)
@click.option(
    "--wait",
    "should_wait",
    is_flag=True,
    help="Wait for the round's window before uploading, so that its teacher follows soon, and "
    "retry through any outage.",
)
@report_failure
@pass_read_options
@pass_client()
def upload(
    client: Client,
    file: Path,
    read_options: dict[str, Any],
    round_number: int | None,
    should_wait: bool,
    as_json: bool,
) -> None:
    """Upload the predictions in FILE (.npy, .npz, CSV or Parquet) and print the receipt.

    The problems that `petrel validate` and `petrel report` would show are printed as warnings.

    Exit status: 0 saved, 1 not saved, 75 unknown. After 75, run the same command again with the
    same state directory: it never counts the predictions twice.
    """

    def print_receipt(receipt: Receipt) -> None:
        print_or_discard(format_json(receipt) if as_json else format_receipt(receipt))
        # From here on a repetition counts again, so an interrupt must not change the exit status.
        with suppress(ValueError):  # Only the main thread receives signals.
            signal.signal(signal.SIGINT, lambda *_: None)
            # Python resets a handler before it unloads modules. Child processes inherit SIG_IGN.
            atexit.register(signal.signal, signal.SIGINT, signal.SIG_IGN)

    client.upload_predictions(
        file,
        **read_options,
        round_number=round_number,
        wait_seconds=math.inf if should_wait else 0,
        on_progress=ProgressPrinter("Uploaded"),
        on_receipt=print_receipt,
    )


def _exit_with_outcome(outcome: str, detail: str, as_json: bool) -> NoReturn:
    if as_json:
        print_or_discard(format_json({"outcome": outcome, "detail": detail}))
    print_or_discard(
        f"{'Outcome unknown' if outcome == 'unknown' else 'Not saved'}: {detail}", err=True
    )
    raise SystemExit(EXIT_STATUSES[outcome])

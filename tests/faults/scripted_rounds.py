"""Steps for scenarios that control each round themselves."""

import asyncio

from tests.faults.clients.progress import PROGRESS_TIMEOUT_SECONDS, StallError
from tests.faults.recorded_run import RecordedRun

MANUAL_ROUND_SETTINGS = {"round.window_seconds": 3600}
"""A round then closes only by command or with the last site's receipt."""


async def upload_from_sites(run: RecordedRun, round_number: int, site_names):
    """Return as soon as each of `site_names` has a receipt in the round."""
    for site in site_names:
        run.sender.start_task(run.sender.send_upload(round_number, run.sender.create_upload(site)))
    await run.progress.wait_until(
        lambda: run.progress.saved_sites[round_number] >= set(site_names),
        f"the receipts of {site_names} in round {round_number}",
    )


async def close_round(run: RecordedRun, round_number: int):
    request = run.sender.send_hedged(
        lambda node_index: run.recorder.close_round(node_index, round_number),
        lambda operation: operation.is_successful,
    )
    try:
        await asyncio.wait_for(request, PROGRESS_TIMEOUT_SECONDS)
    except TimeoutError:
        raise StallError(f"no node closed round {round_number}") from None


async def complete_round(run: RecordedRun, round_number: int):
    await upload_from_sites(run, round_number, run.deployment.site_names)
    await run.require_publication(round_number)

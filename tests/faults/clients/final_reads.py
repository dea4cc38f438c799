"""The end of a run: wait for the healed cluster, then read back everything that it decided."""

import asyncio
import json
from functools import partial

from tests.faults.clients.progress import PROGRESS_TIMEOUT_SECONDS, StallError, wait_until_resolved
from tests.faults.clients.sender import Sender

CONCURRENT_READ_COUNT = 6


async def wait_until_ready(sender: Sender, node_indices=None, timeout=PROGRESS_TIMEOUT_SECONDS):
    async def get_problem(node_index):
        operation = await sender.recorder.read_as_operator(node_index, "/readyz")
        return None if operation.is_successful else f"node {node_index} is not ready: {operation}"

    for node_index in sender.deployment.node_indices if node_indices is None else node_indices:
        await wait_until_resolved(partial(get_problem, node_index), timeout)


async def read_final_state(sender: Sender, node_indices, timeout=PROGRESS_TIMEOUT_SECONDS):
    """Read every receipt and the audit log from one node, and every version from all of them."""
    recorder, progress = sender.recorder, sender.progress
    reads = [
        partial(recorder.read_receipt, site, sender.random.choice(node_indices), round_number)
        for round_number in range(1, max([progress.open_round, *progress.saved_sites]) + 1)
        for site in sender.deployment.site_names
    ]
    for node_index in node_indices:
        reads.append(partial(recorder.read_latest, sender.choose_site(), node_index))
        for version in range(1, progress.latest_version + 1):
            site = sender.choose_site()
            reads.append(partial(recorder.read_manifest, site, node_index, version))
            for file_name in ("labels.npy", "provisional", "codes", "patch"):
                reads.append(partial(recorder.download_file, site, node_index, version, file_name))

    reads.append(partial(recorder.read_audit_page, node_indices[-1], 0))

    async def get_problem(read):
        operation = await read()
        is_answered = operation.status is not None and operation.status < 429
        if operation.kind == "read_audit_log" and operation.is_successful:
            next_page = json.loads(operation.response)["next_page"]
            if next_page is not None:
                reads.append(partial(recorder.read_audit_page, operation.node_index, next_page))
        return None if is_answered else f"a final read has no answer: {operation}"

    async def run_reads():
        while reads:
            await wait_until_resolved(partial(get_problem, reads.pop()), timeout)

    try:
        async with asyncio.TaskGroup() as group:
            for _ in range(CONCURRENT_READ_COUNT):
                group.create_task(run_reads())
    except* StallError as errors:
        raise errors.exceptions[0] from None

"""Requesting and verifying a site's report."""

from contextlib import suppress

import msgspec
from msgspec.structs import replace

from petrel.client.network.transport import Transport
from petrel.protocol.errors import PetrelError
from petrel.protocol.messages import Receipt
from petrel.protocol.site_report import MAX_REPORTED_ROUND_COUNT, SiteReport, UploadProblem


class _SignedReceipts(msgspec.Struct):
    receipts: list[msgspec.Raw]


def fetch_report(transport: Transport, round_count: int) -> SiteReport:
    """Return the report with the verified receipts of the last `round_count` rounds."""
    report = _fetch_page(transport, round_count, {})
    remaining_count = round_count
    while (
        remaining_count := remaining_count - MAX_REPORTED_ROUND_COUNT
    ) > 0 and report.first_round > 1:
        page = _fetch_page(transport, remaining_count, {"before": report.first_round})
        receipts = page.receipts + report.receipts
        report = replace(report, first_round=page.first_round, receipts=receipts)
    return report


def list_lasting_problems(transport: Transport) -> list[str]:
    """Return warnings. Each endpoint is asked at most once: no failure may prevent an upload."""
    with suppress(PetrelError), transport.override_retry_seconds(0):
        problems = fetch_report(transport, 0).problems
        return [f"{format_problem(problem)} See `petrel report`." for problem in problems]
    return []


def format_problem(problem: UploadProblem) -> str:
    findings = "" if problem.kind == "shuffled" else f", on {', '.join(problem.findings)}"
    return (
        f"In the uploads of rounds {problem.since_round} to {problem.last_round}{findings}. "
        f"{problem.cause} {problem.remedy}"
    )


def _fetch_page(transport: Transport, round_count: int, query: dict[str, int]) -> SiteReport:
    query = query | {"count": min(round_count, MAX_REPORTED_ROUND_COUNT)}
    response = transport.send_request("GET", "/v1/site/report", query=query)
    documents = response.decode(_SignedReceipts).receipts
    receipts = [transport.verifier.verify_document(bytes(each), Receipt) for each in documents]
    return replace(response.decode(SiteReport), receipts=receipts)

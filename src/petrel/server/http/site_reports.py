"""The route of a site's report on its own uploads."""

from contextlib import suppress
from dataclasses import dataclass
from typing import Annotated

import msgspec
from aiohttp import web
from msgspec import Meta

from petrel.etcd.store import MetadataStore
from petrel.metadata.rounds.ordinals import get_round_number, get_round_ordinal
from petrel.metadata.rounds.queries import get_newest_round
from petrel.protocol.messages import Receipt
from petrel.protocol.operator.fields import Ordinal
from petrel.protocol.site_report import MAX_REPORTED_ROUND_COUNT, SiteReport
from petrel.server.blobs.receipts import Receipts
from petrel.server.blobs.replicated_blobs import LostFileError
from petrel.server.history.feedback import list_receipt_problems
from petrel.server.history.upload_checks import UploadChecker
from petrel.server.http.access import SITES, Caller
from petrel.server.http.openapi import Content
from petrel.server.http.responses import create_json_response
from petrel.server.http.routes import route


@dataclass(frozen=True)
class SiteReportHandlers:
    store: MetadataStore
    receipts: Receipts
    checker: UploadChecker

    @route("GET", "/v1/site/report", SITES, responses={200: Content("The report.", SiteReport)})
    async def get_site_report(
        self,
        caller: Caller,
        count: Annotated[int, Meta(ge=0, le=MAX_REPORTED_ROUND_COUNT)] = 24,
        before: Ordinal | None = None,
    ) -> web.Response:
        """The caller's lasting problems, and its receipts of the `count` rounds up to the newest.

        With `before`, those rounds end before that one.
        """
        snapshot = self.store.snapshot
        end = min(before or 2**31, get_newest_round(snapshot).number + 1)
        last_ordinal = get_round_ordinal(snapshot, end - 1)
        ordinals = range(max(1, last_ordinal - count + 1), last_ordinal + 1)
        numbers = [get_round_number(snapshot, ordinal) for ordinal in ordinals]
        found = []
        for number in numbers:
            with suppress(LostFileError):
                found.append((await self.receipts.find_receipt(caller.name, number))[1])
        problems = await self.checker.list_problems(snapshot, caller.name)
        problems += list_receipt_problems(
            [msgspec.json.decode(each.document, type=Receipt) for each in found if each]
        )
        report = SiteReport(caller.name, min(numbers, default=end), end - 1, [], problems)
        receipts = [msgspec.Raw(receipt.encode_with_state()) for receipt in found if receipt]
        return create_json_response(msgspec.structs.replace(report, receipts=receipts))

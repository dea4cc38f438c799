"""Unresolved uploads whose predictions now have another body, or are now refused.

That follows a change of the salt, of the round's proxy set, or of the SDK's encoding.

Invariant: while a delayed request could still save the earlier body, the new one is sent only to
the same round. The cluster saves one upload per site and round, so at most one of them counts.
"""

from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from msgspec.structs import replace

from petrel.client.errors import NotSavedError, OutcomeUnknownError, StateError
from petrel.client.network.transport import Transport
from petrel.client.state import StateDirectory
from petrel.client.uploads.records import EARLIER_RUN_ADVICE, ReceiptCallback, deliver_receipt
from petrel.client.uploads.transfer import UploadRecord
from petrel.client.uploads.upload import resolve_upload
from petrel.protocol.errors import PetrelError
from petrel.protocol.messages import Receipt, SiteInfo


@dataclass
class SupersededUploads:
    transport: Transport
    state: StateDirectory
    site: SiteInfo
    records: list[UploadRecord]
    """Those that may still be saved. As a rule there are none."""
    on_receipt: ReceiptCallback

    def obtain_receipt(
        self, requested_round: int | None, send_upload: Callable[[int | None], Receipt]
    ) -> Receipt:
        """Return an earlier upload's receipt, or else the result of `send_upload` for a round."""
        if receipt := self._deliver_saved_receipt(requested_round):
            return receipt
        if not self.records:
            return send_upload(requested_round)
        open_round = self.records[0].unresolved_round
        if requested_round not in (None, open_round):
            raise OutcomeUnknownError(f"round {requested_round} is not open. {EARLIER_RUN_ADVICE}")
        try:
            receipt = send_upload(open_round)
        except NotSavedError as error:
            if receipt := self._deliver_saved_receipt(requested_round):
                return receipt
            if self.records:
                raise OutcomeUnknownError(f"{error}. {EARLIER_RUN_ADVICE}") from error
            return send_upload(requested_round)
        with suppress(StateError):
            for record in self.records:
                if record.unresolved_round == receipt.round:
                    resolved = replace(record, unresolved_round=None)
                    self.state.write_record(self._get_path(record), resolved)
        return receipt

    def _get_path(self, record: UploadRecord) -> Path:
        return self.state.get_upload_directory(self.site) / record.sha256

    def _deliver_saved_receipt(self, requested_round: int | None) -> Receipt | None:
        """Also remove from `records` those that can no longer be saved."""
        for record in list(self.records):
            try:
                resolved = resolve_upload(
                    self.transport, self.state, self.site, record, requested_round
                )
            except NotSavedError:
                raise
            except PetrelError as error:
                raise OutcomeUnknownError(f"{error}. {EARLIER_RUN_ADVICE}") from error
            if resolved.receipt is not None:
                path = self._get_path(record)
                deliver_receipt(self.state, path, resolved, resolved.receipt, self.on_receipt)
                return resolved.receipt
            if resolved.unresolved_round is None:
                self.records.remove(record)
        return None

"""Receipt lookups."""

from collections.abc import Callable
from dataclasses import dataclass

from petrel.client.errors import ProblemError
from petrel.client.network.endpoint import Response
from petrel.client.verifier import DocumentVerifier
from petrel.protocol.errors import ErrorCode
from petrel.protocol.messages import ROUND_STATE_HEADER, Receipt


@dataclass(frozen=True)
class ReceiptLookup:
    """The site's receipt in one round, if any, and the state of that round."""

    receipt: Receipt | None
    round_state: str | None

    @property
    def is_final(self) -> bool:
        """Whether no request can save another upload of the site in the round."""
        return self.receipt is not None or self.round_state in ("closed", "published", "abandoned")


def look_up_receipt(
    send_get: Callable[[str], Response], round_number: int, verifier: DocumentVerifier
) -> ReceiptLookup:
    """Request and verify the receipt. `send_get` sends a GET request for a path."""
    try:
        response = send_get(f"/v1/rounds/{round_number}/receipt")
    except ProblemError as error:
        if error.code is not ErrorCode.NO_RECEIPT:
            raise
        return ReceiptLookup(None, error.headers.get(ROUND_STATE_HEADER))
    receipt = verifier.verify_document(response.body, Receipt)
    return ReceiptLookup(receipt, receipt.round_state)

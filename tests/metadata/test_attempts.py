"""Attempt decisions that the protocol simulation's short runs do not reach."""

from datetime import UTC, datetime

from petrel.metadata import attempts, records, rounds
from petrel.metadata.etcd_client import KeyChange
from petrel.metadata.transaction import Snapshot, Transaction
from petrel.protocol.messages import Receipt
from tests.metadata.protocol_simulation import RULE, SETTINGS


def test_key_that_has_left_the_history_still_returns_the_receipt_of_its_round():
    now, snapshot = datetime.now(UTC), Snapshot()
    setup = Transaction(snapshot)
    rounds.open_round(setup, 1, SETTINGS, RULE, now)
    setup.put(records.SITES, "site", records.Site(0, "token", None, 1))
    setup.put(records.TOKENS, "token", records.Principal("site", "site"))
    upload = records.SavedUpload(Receipt("site", 1, "key", "proxy", "", now), 0, "old", [0], 1, "")
    setup.put(records.UPLOADS.select_round(1), "site", upload)
    snapshot.apply_changes(KeyChange(key, value, 1) for key, value in setup.writes.items())

    request = attempts.UploadRequest("site", "token", 1, "key")
    outcome = attempts.register_attempt(Transaction(snapshot), request, records.Attempt("new", 0))
    assert outcome == attempts.AlreadySaved(1)

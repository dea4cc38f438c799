"""An upload with an unknown outcome counts once, although its retry has another body."""

import hashlib

import pytest
from msgspec.structs import replace

from petrel import OutcomeUnknownError
from petrel.client.predictions import load_predictions
from petrel.client.uploads import submission
from petrel.client.uploads.records import has_unresolved_upload
from petrel.client.uploads.transfer import UploadRecord
from petrel.client.uploads.upload import build_body
from petrel.protocol.messages import SiteInfo
from petrel.protocol.upload_body import build_array_body
from tests.admin.operator_support import create_predictions
from tests.admin.small_network import SHAPE
from tests.client.ordered_network import start_ordered_network

SCORES = create_predictions(SHAPE, 0)


@pytest.fixture(scope="module")
def ordered(tmp_path_factory):
    with start_ordered_network(tmp_path_factory.mktemp("superseded")) as network:
        yield network


class InterruptedUpload:
    """An upload whose last chunk stays in a proxy until `forward_chunk`."""

    def __init__(self, ordered, has_earlier_encoding=False):
        self.ordered, self.site = ordered, ordered.add_site()
        self.round = ordered.get_round_number()
        with (
            pytest.MonkeyPatch.context() as patch,
            ordered.create_client(self.site, retry_seconds=0) as client,
            ordered.intercept_requests(self._hold_chunk),
            pytest.raises(OutcomeUnknownError),
        ):
            if has_earlier_encoding:
                patch.setattr(submission, "build_body", build_unsalted_body)
            client.upload_predictions(SCORES)
        self.state = client.state
        if has_earlier_encoding:
            self.edit_record(scored_set=None, salt=None)

    def _hold_chunk(self, exchange):
        if exchange.command == "PATCH":
            self._chunk = exchange
        else:
            exchange.relay()

    def forward_chunk(self):
        return self._chunk.forward().status

    def edit_record(self, **fields):
        [path] = self.state.list_upload_paths(None)
        self.state.write_record(path, replace(self.state.read_record(path, UploadRecord), **fields))

    def change_salt(self, rotated):
        if rotated == "token":
            self.site = self.ordered.operator.rotate_site_token(self.site.name)
        elif rotated == "keys":
            directory = self.ordered.network.cluster.directory
            self.ordered.run_operator_command("cluster", "rotate-keys", directory)

    def call_client(self, *arguments):
        return self.ordered.call_client(self.site, 0, *arguments)

    def upload_scores(self, scores=SCORES):
        return self.call_client("upload_predictions", scores)


def build_unsalted_body(predictions, *_):
    return build_array_body(predictions.probabilities)


@pytest.fixture(autouse=True)
def finish_rotation(ordered):
    ordered.abandon_round()


@pytest.mark.parametrize("change", ["token", "keys", "encoding"])
def test_saved_upload_resolves_to_its_receipt_in_a_later_round(ordered, change):
    upload = InterruptedUpload(ordered, change == "encoding")
    assert upload.forward_chunk() == 201
    upload.change_salt(change)
    ordered.network.publish_round()
    assert upload.upload_scores().round == upload.round
    assert upload.call_client("get_receipt", upload.round + 1) is None
    assert upload.upload_scores().round == upload.round + 1


@pytest.mark.parametrize("change", ["token", "keys", "encoding"])
@pytest.mark.parametrize("is_round_over", [False, True])
def test_unsaved_upload_is_sent_with_the_new_salt(ordered, change, is_round_over):
    upload = InterruptedUpload(ordered, change == "encoding")
    upload.change_salt(change)
    if is_round_over:
        ordered.abandon_round()
    receipt = upload.upload_scores()
    predictions = load_predictions(SCORES, upload.call_client("get_proxy_set"))
    expected = hashlib.sha256(build_body(predictions, upload.call_client("get_site"))).hexdigest()
    assert (receipt.round, receipt.sha256) == (upload.round + is_round_over, expected)
    assert upload.forward_chunk() >= 400
    assert not has_unresolved_upload(upload.state, None)


@pytest.mark.parametrize("change", ["keys", "encoding"])
@pytest.mark.parametrize("is_saved", [False, True])
def test_round_that_closes_during_the_retry_counts_the_upload_once(ordered, change, is_saved):
    def close_round(exchange):
        if exchange.path == f"/v1/rounds/{upload.round}/uploads":
            if is_saved:
                upload.forward_chunk()
            ordered.network.publish_round()
        exchange.relay()

    upload = InterruptedUpload(ordered, change == "encoding")
    upload.change_salt(change)
    with ordered.intercept_requests(close_round):
        receipt = upload.upload_scores()
    rounds = [n for n in (upload.round, upload.round + 1) if upload.call_client("get_receipt", n)]
    assert rounds == [receipt.round] == [upload.round + (not is_saved)]


def test_record_without_its_salt_is_matched_exactly_after_a_rotation(ordered):
    with pytest.MonkeyPatch.context() as patch:  # Release 0.4.0 uses the constant salt.
        patch.setattr(SiteInfo, "body_salt", SiteInfo.upload_salt)
        upload = InterruptedUpload(ordered)
    assert upload.forward_chunk() == 201
    upload.edit_record(salt=None)
    upload.change_salt("token")
    ordered.network.publish_round()
    upload.call_client("get_latest_teacher")
    assert upload.upload_scores(SCORES / 2).round == upload.round + 1
    assert upload.upload_scores().round == upload.round


def test_new_predictions_are_sent_after_an_unresolved_upload_in_an_earlier_encoding(ordered):
    upload = InterruptedUpload(ordered, has_earlier_encoding=True)
    assert upload.forward_chunk() == 201
    ordered.network.publish_round()
    assert upload.upload_scores(SCORES / 2).round == upload.round + 1
    assert upload.upload_scores().round == upload.round

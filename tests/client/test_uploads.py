"""The SDK reports the exact outcome of an upload, whatever happens to its requests."""

import json
import math
import re
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import msgspec
import numpy as np
import pytest

from petrel import Client, NotSavedError, OutcomeUnknownError, PredictionError
from petrel.client.network import transport
from petrel.client.uploads import transfer as upload_transfer
from petrel.client.uploads import upload
from petrel.protocol.errors import ApiError, ErrorCode
from petrel.protocol.upload_body import SALT_SIZE, build_votes_body
from tests.client.interceptor import Interceptor
from tests.client.network import SiteShell, create_predictions, wait_for_process

PREDICTIONS = create_predictions(1000)
BODY_SIZE = len(build_votes_body(PREDICTIONS.astype(np.float16).T, salt=bytes(SALT_SIZE)))
GATEWAY_PAGE = b"<html><body><h1>Gateway error</h1></body></html>"


@pytest.fixture
def small_chunks(monkeypatch):
    monkeypatch.setattr(upload_transfer, "INITIAL_CHUNK_BYTES", 500)
    monkeypatch.setattr(upload_transfer, "MAX_CHUNK_BYTES", 500)


def list_offsets(interceptor):
    requests = interceptor.requests
    return [int(headers["Upload-Offset"]) for method, _, headers in requests if method == "PATCH"]


def reply_with_problem(exchange, code, headers=()):
    problem = ApiError(code, "injected").to_problem()
    exchange.reply(problem.status, msgspec.json.encode(problem), headers)


def fail_from_first_patch(interceptor, should_forward):
    """Lose the first PATCH or only its response, and every request after it."""

    def drop_responses(exchange):
        if exchange.command != "PATCH":
            return exchange.relay()
        interceptor.hook = lambda exchange: None
        return exchange.forward() if should_forward else None

    interceptor.hook = drop_responses


@pytest.mark.parametrize("status", [None, 403])
def test_chunks_shrink_below_a_size_limit_without_413(
    credentials, interceptor, monkeypatch, status
):
    def limit_size(exchange):
        if len(exchange.body) <= 1000:
            exchange.relay()
        elif status:
            exchange.reply(status, GATEWAY_PAGE)

    monkeypatch.setattr(upload_transfer, "MIN_CHUNK_BYTES", 500)
    interceptor.hook = limit_size
    with Client(interceptor.route(credentials), retry_seconds=20) as client:
        assert client.upload_predictions(PREDICTIONS).site == credentials.name


@pytest.mark.parametrize(("seconds", "expected_mib"), [(-1, 8), (0.1, 8), (1, 4), (2, 2), (9, 2)])
def test_chunks_grow_until_they_take_two_seconds(seconds, expected_mib):
    assert upload_transfer.grow_chunk_size(2**21, seconds) == expected_mib * 2**20


def test_upload_is_saved_once_per_round(network, credentials):
    with Client(credentials) as client:
        assert client.get_receipt(network.get_round_number()) is None
        progress = []
        receipt = client.upload_predictions(PREDICTIONS, on_progress=lambda *p: progress.append(p))
        assert (receipt.site, receipt.round) == (credentials.name, network.get_round_number())
        assert (progress[0], progress[-1]) == ((0, BODY_SIZE), (BODY_SIZE, BODY_SIZE))
        assert client.upload_predictions(PREDICTIONS) == receipt
        with pytest.raises(NotSavedError, match="already_uploaded"):
            client.upload_predictions(create_predictions(1001))
        network.close_round()
        assert client.upload_predictions(PREDICTIONS).round == receipt.round + 1
        assert client.upload_predictions(PREDICTIONS, round_number=receipt.round) == receipt


def test_refused_predictions_are_never_transmitted(credentials, interceptor):
    with Client(interceptor.route(credentials)) as client, pytest.raises(PredictionError):
        client.upload_predictions({"image_id": ["MRN-5521"], "finding-00": [0.5]})
    assert {method for method, _, _ in interceptor.requests} == {"GET"}
    assert "MRN" not in str(interceptor.requests)


def test_upload_resumes_after_a_cut_at_the_acknowledged_byte(
    credentials, interceptor, small_chunks
):
    def cut_chunk(exchange):
        if exchange.headers["Upload-Offset"] == "1000":
            return exchange.forward(exchange.body[:250])
        return exchange.relay()

    interceptor.hook = cut_chunk
    with Client(interceptor.route(credentials)) as client:
        client.upload_predictions(PREDICTIONS)
    assert list_offsets(interceptor) == [0, 500, 1000, 1250, 1750, 2250, 2750]


def test_restarted_job_continues_the_upload(credentials, interceptor, small_chunks):
    fail_from_first_patch(interceptor, should_forward=True)
    with pytest.raises(NotSavedError):
        Client(interceptor.route(credentials), retry_seconds=0).upload_predictions(PREDICTIONS)
    interceptor.hook = lambda exchange: exchange.relay()
    Client(interceptor.route(credentials)).upload_predictions(PREDICTIONS)
    assert list_offsets(interceptor) == list(range(0, BODY_SIZE, 500))


def test_lost_receipt_is_unknown_and_a_retry_in_the_next_round_counts_once(
    network, credentials, interceptor
):
    round_number = network.get_round_number()
    fail_from_first_patch(interceptor, should_forward=True)
    for _ in range(2):  # The second run reaches no node at all.
        with pytest.raises(OutcomeUnknownError):
            Client(interceptor.route(credentials), retry_seconds=0).upload_predictions(PREDICTIONS)
    network.close_round()
    with Client(credentials) as client:
        assert client.upload_predictions(PREDICTIONS).round == round_number
        assert client.get_receipt(round_number + 1) is None


def test_lost_request_becomes_not_saved_once_the_round_is_closed(network, credentials, interceptor):
    round_number = network.get_round_number()
    fail_from_first_patch(interceptor, should_forward=False)
    with pytest.raises(OutcomeUnknownError):
        Client(interceptor.route(credentials), retry_seconds=0).upload_predictions(PREDICTIONS)
    network.close_round()
    with Client(credentials) as client:
        with pytest.raises(NotSavedError, match="round_closed"):
            client.upload_predictions(PREDICTIONS, round_number=round_number)
        assert client.upload_predictions(PREDICTIONS).round == round_number + 1


@pytest.mark.parametrize(
    ("code", "expected_error"),
    [(ErrorCode.NOT_DURABLE, NotSavedError), (ErrorCode.OUTCOME_UNKNOWN, OutcomeUnknownError)],
)
def test_problem_code_decides_the_outcome(credentials, interceptor, code, expected_error):
    interceptor.hook = lambda exchange: (
        reply_with_problem(exchange, code) if exchange.command == "PATCH" else exchange.relay()
    )
    with pytest.raises(expected_error, match=code):
        Client(interceptor.route(credentials), retry_seconds=0).upload_predictions(PREDICTIONS)


@pytest.mark.parametrize("status", [502, 504])
def test_error_page_in_place_of_the_receipt_is_retried(credentials, interceptor, status):
    def replace_receipt_with_error_page(exchange):
        if exchange.command != "PATCH":
            return exchange.relay()
        exchange.forward()
        return exchange.reply(status, GATEWAY_PAGE, {"Content-Type": "text/html"})

    interceptor.hook = replace_receipt_with_error_page
    with Client(interceptor.route(credentials)) as client:
        receipt = client.upload_predictions(PREDICTIONS)
        assert client.get_receipt(receipt.round).sha256 == receipt.sha256
    assert list_offsets(interceptor) == [0]


def test_retry_after_is_honoured(credentials, interceptor):
    times = []

    def refuse_first_request(exchange):
        times.append(time.monotonic())
        if len(times) > 1:
            return exchange.relay()
        return reply_with_problem(exchange, ErrorCode.RATE_LIMITED, {"Retry-After": "1"})

    interceptor.hook = refuse_first_request
    assert Client(interceptor.route(credentials)).get_site().site == credentials.name
    assert times[1] - times[0] >= 1


def test_upload_moves_to_another_node_when_its_node_goes_silent(
    credentials, interceptor, small_chunks, monkeypatch
):
    monkeypatch.setattr(transport, "MIN_STALL_SECONDS", 0.5)
    release = threading.Event()

    def stall_from_chunk(exchange):
        if exchange.headers["Upload-Offset"] == "1500":
            interceptor.hook = lambda exchange: release.wait()
            return release.wait()
        return exchange.relay()

    interceptor.hook = stall_from_chunk
    offsets = []
    try:
        Client(interceptor.route(credentials, credentials.endpoints[1])).upload_predictions(
            PREDICTIONS, on_progress=lambda offset, _: offsets.append(offset)
        )
    finally:
        release.set()
    assert offsets == sorted(offsets)
    assert offsets[-1] == BODY_SIZE


@pytest.mark.parametrize("code", [None, ErrorCode.UNAVAILABLE], ids=["reset", "refusal"])
@pytest.mark.parametrize("failure_count", [1, 2])
def test_upload_returns_to_its_gateway_once_and_is_then_relayed(
    network, credentials, interceptor, small_chunks, code, failure_count
):
    def fail_chunk(exchange):
        is_failing = list_offsets(interceptor).count(1000) <= failure_count
        if exchange.headers["Upload-Offset"] != "1000" or not is_failing:
            exchange.relay()
        elif code:
            reply_with_problem(exchange, code)

    interceptor.hook = fail_chunk
    with closing(Interceptor(network.cluster, 1)) as other:
        Client(interceptor.route(credentials, other.url)).upload_predictions(PREDICTIONS)
    relayed_offsets = [] if failure_count == 1 else list(range(1000, BODY_SIZE, 500))
    assert list_offsets(other) == relayed_offsets
    assert list_offsets(interceptor).count(1000) == 2


def test_refused_progress_query_starts_no_new_attempt(credentials, interceptor, small_chunks):
    failing_methods = ["PATCH", "GET"]

    def refuse_once(exchange):
        if "/uploads/" in exchange.path and failing_methods[:1] == [exchange.command]:
            failing_methods.pop(0)
            return reply_with_problem(exchange, ErrorCode.UNAVAILABLE)
        return exchange.relay()

    interceptor.hook = refuse_once
    Client(interceptor.route(credentials)).upload_predictions(PREDICTIONS)
    assert not failing_methods
    assert sum(path.endswith("/uploads") for path in interceptor.list_paths("POST")) == 1


def test_round_that_closes_during_the_upload_is_replaced_by_the_next(
    network, credentials, interceptor
):
    round_number = network.get_round_number()

    def close_round_before_chunk(exchange):
        if exchange.command == "PATCH" and network.get_round_number() == round_number:
            network.close_round()
        exchange.relay()

    interceptor.hook = close_round_before_chunk
    with Client(interceptor.route(credentials)) as client:
        assert client.upload_predictions(PREDICTIONS).round == round_number + 1
        assert client.get_receipt(round_number) is None


def test_round_with_a_wrong_signature_gets_no_predictions(credentials, interceptor):
    other_key = msgspec.structs.replace(credentials, signing_public_keys=["11" * 32])
    with pytest.raises(NotSavedError, match="signature"):
        Client(interceptor.route(other_key)).upload_predictions(PREDICTIONS)
    assert not interceptor.list_paths("PATCH")


def test_receipt_with_a_wrong_signature_is_not_trusted(credentials, interceptor):
    def replace_signature(exchange):
        if exchange.command != "PATCH":
            return exchange.relay()
        response = exchange.forward()
        body = msgspec.json.encode(response.json() | {"signature": "11" * 64})
        return exchange.reply(response.status, body, response.headers)

    interceptor.hook = replace_signature
    with pytest.raises(OutcomeUnknownError, match="signature"):
        Client(interceptor.route(credentials)).upload_predictions(PREDICTIONS)


def test_concurrent_jobs_get_one_receipt(credentials):
    with ThreadPoolExecutor(4) as pool:
        jobs = [pool.submit(Client(credentials).upload_predictions, PREDICTIONS) for _ in range(4)]
    assert len({job.result() for job in jobs}) == 1


def test_upload_before_the_window_is_saved_unless_it_waits(network, credentials, caplog):
    operator = network.cluster.operator
    operator.set_settings({"round.period_seconds": 366 * 86400})
    try:
        early_round = network.close_round() + 1
        receipt = Client(credentials).upload_predictions(PREDICTIONS, wait_seconds=5)
        assert (receipt.round, operator.get_current_round().state) == (early_round, "scheduled")
        assert re.search(r"round \d+ opens at .* UTC \(in \d+ s\)", caplog.text)
        network.close_round()
        with pytest.MonkeyPatch.context() as patch, ThreadPoolExecutor(1) as pool:
            patch.setattr(upload, "MAX_ROUND_POLL_SECONDS", 0.1)
            job = pool.submit(
                Client(credentials).upload_predictions, PREDICTIONS, wait_seconds=math.inf
            )
            while "Waiting" not in caplog.text and not job.done():
                time.sleep(0.01)
            operator.set_settings({"round.period_seconds": 0})
    finally:
        operator.set_settings({"round.period_seconds": 0})
    current = operator.get_current_round()
    assert job.result().round == current.round == early_round + 1
    assert job.result().saved_at >= current.opens_at


@pytest.mark.parametrize("is_round_requested", [False, True])
def test_pending_upload_of_an_abandoned_round_is_not_reported_as_counted(
    network, credentials, interceptor, is_round_requested
):
    round_number = network.get_round_number()
    fail_from_first_patch(interceptor, should_forward=True)
    with pytest.raises(OutcomeUnknownError):
        Client(interceptor.route(credentials), retry_seconds=0).upload_predictions(PREDICTIONS)
    network.cluster.operator.abandon_round(round_number)
    with Client(credentials) as client:
        if is_round_requested:
            with pytest.raises(NotSavedError, match="abandoned"):
                client.upload_predictions(PREDICTIONS, round_number=round_number)
        receipt = client.upload_predictions(PREDICTIONS)
        assert receipt.round == round_number + 1
        assert receipt.idempotency_key != client.get_receipt(round_number).idempotency_key


@pytest.mark.parametrize(
    ("signal_number", "exit_status"), [(signal.SIGKILL, -signal.SIGKILL), (signal.SIGINT, 75)]
)
def test_job_that_dies_before_its_receipt_counts_once(
    network, credentials, interceptor, tmp_path, signal_number, exit_status
):
    def withhold_receipt(exchange):
        if exchange.command != "PATCH":
            return exchange.relay()
        exchange.forward()
        process.send_signal(signal_number)
        return process.wait()

    interceptor.hook = withhold_receipt
    round_number = network.get_round_number()
    shell = SiteShell(tmp_path, interceptor.route(credentials))
    np.save(tmp_path / "predictions.npy", PREDICTIONS)
    process = shell.start_petrel("upload", "predictions.npy")
    assert wait_for_process(process).returncode == exit_status
    network.close_round()
    result = shell.run_petrel("upload", "predictions.npy", "--json")
    assert (result.returncode, json.loads(result.stdout)["round"]) == (0, round_number)
    assert Client(credentials).get_receipt(round_number + 1) is None


def test_damaged_upload_record_is_an_unknown_outcome(credentials, tmp_path):
    receipt = Client(credentials).upload_predictions(PREDICTIONS)
    next(tmp_path.rglob(receipt.sha256)).write_text("{")
    with pytest.raises(OutcomeUnknownError, match="damaged"):
        Client(credentials).upload_predictions(PREDICTIONS)

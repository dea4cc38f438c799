"""Backups in a real S3-compatible server, with delayed, repeated and interrupted requests."""

import io
from functools import partial

import boto3
import pytest
from botocore.exceptions import ClientError
from botocore.response import StreamingBody

from petrel.storage.buckets import Bucket, BucketError, WriteConflictError
from tests.admin.test_object_storage import network, run_backup, server, store
from tests.object_store import BUCKET

__all__ = ["network", "server", "store"]

pytestmark = pytest.mark.slow


@pytest.fixture
def interceptors(store, monkeypatch):
    """By method of boto3's client, a function that takes that method and its arguments."""
    interceptors, create_client = {}, boto3.Session.client

    def send_request(name, send, **request):
        return interceptors[name](send, request) if name in interceptors else send(**request)

    def create_intercepted_client(*arguments, **options):
        client = create_client(*arguments, **options)
        for name in ("put_object", "get_object", "list_objects_v2"):
            setattr(client, name, partial(send_request, name, getattr(client, name)))
        return client

    monkeypatch.setattr(boto3.Session, "client", create_intercepted_client)
    return interceptors


def read_object(store, key):
    return store.client.get_object(Bucket=BUCKET, Key=key)["Body"].read()


def create_client_error(code):
    return ClientError({"Error": {"Code": code}}, "PutObject")


@pytest.mark.parametrize("has_previous_backup", [False, True])
@pytest.mark.parametrize("delayed_key", ["index.json", "copies/index.json"])
def test_delayed_write_does_not_replace_the_index_of_a_later_backup(
    store, network, interceptors, delayed_key, has_previous_backup
):
    prefix, versions = f"delayed-{len(delayed_key)}-{has_previous_backup}", []
    if has_previous_backup:
        run_backup(network, "create", prefix)

    def back_up_again_before_write(send, request):
        if request["Key"] == f"{prefix}/{delayed_key}":
            interceptors.clear()
            network.publish_round()
            versions.append(run_backup(network, "create", prefix)["latest_version"])
        return send(**request)

    interceptors["put_object"] = back_up_again_before_write

    assert "another backup changed" in run_backup(network, "create", prefix, exit_code=1)
    assert [run_backup(network, "verify", prefix)["latest_version"]] == versions
    index = read_object(store, f"{prefix}/index.json")
    assert read_object(store, f"{prefix}/copies/index.json") == index


def test_verify_reports_a_copy_of_the_index_whose_files_are_deleted(store, network):
    key = "outdated/copies/index.json"
    run_backup(network, "create", "outdated")
    outdated_index = read_object(store, key)
    network.publish_round()
    run_backup(network, "create", "outdated")
    store.client.put_object(Bucket=BUCKET, Key=key, Body=outdated_index)

    assert key in run_backup(network, "verify", "outdated", exit_code=1)
    run_backup(network, "create", "outdated")
    run_backup(network, "verify", "outdated")


@pytest.mark.parametrize("condition", ["IfMatch", "IfNoneMatch"])
def test_store_that_ignores_a_condition_is_refused(store, network, interceptors, condition):
    interceptors["put_object"] = lambda send, request: send(
        **{name: value for name, value in request.items() if name != condition}
    )

    assert "supports conditional writes" in run_backup(network, "create", condition, exit_code=1)
    assert "index.json" not in store.list_objects(condition)


def repeat_request(send, request):
    """boto3 does this after a lost response."""
    send(**request)
    return send(**request)


def refuse_quoted_etag(send, request):
    if request.get("IfMatch", "").startswith('"'):
        raise create_client_error("PreconditionFailed")
    return send(**request)


@pytest.mark.parametrize("interceptor", [repeat_request, refuse_quoted_etag])
def test_backup_that_runs_alone_reports_no_conflict(store, network, interceptors, interceptor):
    prefix, interceptors["put_object"] = interceptor.__name__, interceptor

    for _ in range(2):
        run_backup(network, "create", prefix)

    index = read_object(store, f"{prefix}/index.json")
    assert read_object(store, f"{prefix}/copies/index.json") == index


def test_refused_write_is_a_conflict_only_if_the_object_has_changed(interceptors):
    bucket, errors = Bucket(f"s3://{BUCKET}/refusals", attempt_count=3), []

    def raise_next_error(send, request):
        if errors:
            raise create_client_error(errors.pop())
        return send(**request)

    interceptors["put_object"] = raise_next_error
    errors += ["ConditionalRequestConflict"] * 2
    etag = bucket.replace_object("key", b"first", None)
    with pytest.raises(WriteConflictError):
        bucket.replace_object("key", b"second", None)
    errors += ["PreconditionFailed"] * 3
    with pytest.raises(BucketError, match="whose condition is true"):
        bucket.replace_object("key", b"second", etag)


def test_interrupted_download_is_repeated(interceptors):
    bucket, sizes = Bucket(f"s3://{BUCKET}/truncated", attempt_count=3), [7, 0, 3, 1, 2, 3]
    bucket.write_object("key", b"content")

    def truncate_body(send, request):
        response = send(**request)
        content = response["Body"].read()
        return response | {"Body": StreamingBody(io.BytesIO(content[: sizes.pop()]), len(content))}

    interceptors["get_object"] = truncate_body

    with pytest.raises(BucketError, match="total bytes expected is 7"):
        bucket.read_object("key")
    assert bucket.read_object("key")[0] == b"content"


def test_backups_succeed_while_listings_omit_new_objects(network, interceptors):
    interceptors["list_objects_v2"] = lambda send, request: send(**request) | {"Contents": []}
    for _ in range(2):
        run_backup(network, "create", "unlisted")
    run_backup(network, "verify", "unlisted")

    interceptors.clear()

    assert run_backup(network, "create", "unlisted")["repaired_files"] == []

"""The objects under one prefix of an S3-compatible bucket.

boto3 reads the credentials, the region and the endpoint from the usual `AWS_*` variables and files.
"""

import base64
import hashlib
import re
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from datetime import datetime
from typing import Any

from petrel.protocol.errors import PetrelError

URL_SCHEME = "s3://"
URL_PATTERN = re.compile(r"s3://([A-Za-z0-9._-]{3,255})((?:/[^/?#]+)*)/?")
CONFLICT_CODES = ("PreconditionFailed", "ConditionalRequestConflict")
RETRY_DELAY_SECONDS = 0.2


class BucketError(PetrelError):
    """The store is unreachable or refuses a request. It says nothing about an object's content."""


class WriteConflictError(BucketError):
    """The object no longer has the expected ETag."""


@dataclass(frozen=True)
class ObjectStatus:
    size: int
    modified_at: datetime


def parse_bucket_url(url: str) -> tuple[str, str]:
    """Return the bucket, and the prefix with a final slash unless it is empty."""
    if not (match := URL_PATTERN.fullmatch(url)) or {".", ".."} & set(match[2].split("/")):
        # The text may have a password or a signature, so the message omits it.
        raise BucketError("expected an object storage URL of the form s3://BUCKET/PREFIX")
    return match[1], f"{match[2]}/"[1:]


class Bucket:
    """Keys are relative to the URL. All methods block, are thread-safe and raise BucketError."""

    def __init__(self, url: str, timeout_seconds: float = 60, attempt_count: int = 5) -> None:
        # The import takes 0.2 s and 30 MiB, which only users of object storage should pay.
        import boto3
        from botocore.config import Config

        self._name, self._prefix = parse_bucket_url(url)
        self.url = url.removesuffix("/")
        self._attempt_count = attempt_count
        config = Config(
            connect_timeout=timeout_seconds,
            read_timeout=timeout_seconds,
            retries={"mode": "standard", "total_max_attempts": attempt_count},
            # Many compatible stores lack the default checksums. All check Content-MD5.
            request_checksum_calculation="when_required",
            response_checksum_validation="when_required",
        )
        with self._translate_errors(""):
            self._client = boto3.Session().client("s3", config=config)

    def read_object(self, key: str) -> tuple[bytes, str]:
        """Return the content and the ETag. Raises FileNotFoundError."""
        remaining_attempt_count = self._attempt_count
        while True:
            with self._translate_errors(key):
                response = self._client.get_object(Bucket=self._name, Key=self._prefix + key)
            try:
                with self._translate_errors(key):
                    return response["Body"].read(), response["ETag"]
            except BucketError:  # The retries of boto3 end with the response's headers.
                remaining_attempt_count -= 1
                if not remaining_attempt_count:
                    raise

    def write_object(self, key: str, content: bytes) -> None:
        self._put_object(key, content)

    def replace_object(self, key: str, content: bytes, expected_etag: str | None) -> str:
        """Return the new ETag. None expects no object.

        Raises WriteConflictError only if the object has neither `expected_etag` nor `content`.
        """
        for attempt_index in range(self._attempt_count):
            time.sleep(RETRY_DELAY_SECONDS * max(0, attempt_index - 1))
            # Some stores match an ETag only without its quotes.
            etag = expected_etag and expected_etag.strip('"' if attempt_index % 2 else "")
            condition = {"IfMatch": etag} if etag else {"IfNoneMatch": "*"}
            with suppress(WriteConflictError, FileNotFoundError):
                return self._put_object(key, content, **condition)
            stored_content = stored_etag = None
            with suppress(FileNotFoundError):
                stored_content, stored_etag = self.read_object(key)
            if stored_etag and stored_content == content:  # boto3 repeated an applied write.
                return stored_etag
            if stored_etag != expected_etag:
                raise WriteConflictError(f"another writer has changed {self.url}/{key}")
        raise BucketError(
            f"cannot use {self.url}/{key}: the store refuses a conditional write whose condition "
            "is true"
        )

    def require_conditional_writes(self, key: str) -> None:
        """Raise BucketError if the store ignores a false condition. Overwrites the object `key`."""
        self._put_object(key, b"")
        for condition in ({"IfMatch": f'"{"0" * 32}"'}, {"IfNoneMatch": "*"}):
            with suppress(WriteConflictError):
                self._put_object(key, b"", **condition)
                raise BucketError(
                    f"cannot use {self.url}: the store accepted a write with the false condition "
                    f"{condition}; expected a store that supports conditional writes"
                )

    def delete_object(self, key: str) -> None:
        with self._translate_errors(key):
            self._client.delete_object(Bucket=self._name, Key=self._prefix + key)

    def list_objects(self, prefix: str = "") -> dict[str, ObjectStatus]:
        """Return the objects whose keys start with `prefix`, by key. A store may list them late."""
        with self._translate_errors(prefix):
            paginator = self._client.get_paginator("list_objects_v2")
            return {
                entry["Key"].removeprefix(self._prefix): ObjectStatus(
                    entry["Size"], entry["LastModified"]
                )
                for page in paginator.paginate(Bucket=self._name, Prefix=self._prefix + prefix)
                for entry in page.get("Contents", [])
            }

    def _put_object(self, key: str, content: bytes, **conditions: Any) -> str:
        digest = base64.b64encode(hashlib.md5(content, usedforsecurity=False).digest()).decode()
        with self._translate_errors(key):
            response = self._client.put_object(
                Bucket=self._name,
                Key=self._prefix + key,
                Body=content,
                ContentMD5=digest,
                **conditions,
            )
            return str(response["ETag"])

    @contextmanager
    def _translate_errors(self, key: str) -> Iterator[None]:
        from botocore.exceptions import BotoCoreError, ClientError
        from urllib3.exceptions import HTTPError

        location = f"{self.url}/{key}".removesuffix("/")
        try:
            yield
        except ClientError as error:
            code = error.response.get("Error", {}).get("Code")
            if code == "NoSuchKey":
                raise FileNotFoundError(f"{location} does not exist") from error
            error_type = WriteConflictError if code in CONFLICT_CODES else BucketError
            raise error_type(f"cannot use {location}: {error}") from error
        # botocore raises RuntimeError for expired credentials.
        except (BotoCoreError, HTTPError, OSError, RuntimeError, ValueError) as error:
            raise BucketError(f"cannot use {location}: {error}") from error

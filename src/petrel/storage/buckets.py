"""The objects under one prefix of an S3-compatible bucket.

boto3 reads the credentials, the region and the endpoint from the usual `AWS_*` variables and files.
"""

import base64
import hashlib
import re
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from datetime import datetime
from typing import Any

from petrel.protocol.errors import PetrelError

URL_SCHEME = "s3://"
URL_PATTERN = re.compile(r"s3://([A-Za-z0-9._-]{3,255})((?:/[^/?#]+)*)/?")
CONFLICT_CODES = ("PreconditionFailed", "ConditionalRequestConflict")


class BucketError(PetrelError):
    """The store is unreachable or refuses a request. It says nothing about an object's content."""


class WriteConflictError(BucketError):
    """The object no longer has the expected ETag."""


@dataclass(frozen=True)
class ObjectStatus:
    size: int
    modified_at: datetime
    etag: str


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
        with self._translate_errors(key):
            response = self._client.get_object(Bucket=self._name, Key=self._prefix + key)
            return response["Body"].read(), response["ETag"]

    def write_object(self, key: str, content: bytes) -> None:
        self._put_object(key, content)

    def replace_object(self, key: str, content: bytes, expected_etag: str | None) -> str:
        """Return the new ETag. None expects no object. Raises WriteConflictError."""
        condition = {"IfMatch": expected_etag} if expected_etag else {"IfNoneMatch": "*"}
        try:
            return self._put_object(key, content, **condition)
        except FileNotFoundError as error:
            raise WriteConflictError(f"{self.url}/{key} was deleted") from error

    def delete_object(self, key: str) -> None:
        with self._translate_errors(key):
            self._client.delete_object(Bucket=self._name, Key=self._prefix + key)

    def list_objects(self, prefix: str = "") -> dict[str, ObjectStatus]:
        """Return the objects whose keys start with `prefix`, by key."""
        with self._translate_errors(prefix):
            paginator = self._client.get_paginator("list_objects_v2")
            return {
                entry["Key"].removeprefix(self._prefix): ObjectStatus(
                    entry["Size"], entry["LastModified"], entry["ETag"]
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
        except (BotoCoreError, HTTPError, OSError, ValueError) as error:
            raise BucketError(f"cannot use {location}: {error}") from error

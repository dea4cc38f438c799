"""The checks of `petrel check`. Each names the first layer that fails between a site and a node."""

import json
from collections.abc import Callable, Iterator
from datetime import UTC, datetime
from pathlib import Path
from typing import Literal

import msgspec

from petrel.client.enrolment import check_not_departed
from petrel.client.errors import ProblemError
from petrel.client.images.directory import ProxyImages, find_image_directory
from petrel.client.images.fetch import list_newest_image_ids
from petrel.client.images.readiness import check_presence, describe_budget
from petrel.client.network import connections
from petrel.client.network.background import run_in_background
from petrel.client.network.endpoint import Endpoint
from petrel.client.proxy_set import load_proxy_set
from petrel.client.site import Client
from petrel.protocol.errors import ErrorCode, PetrelError
from petrel.protocol.messages import Manifest, ProxySetInfo

TIMEOUT_SECONDS = 5


class CheckResult(msgspec.Struct, frozen=True, omit_defaults=True):
    """A failure of one endpoint is a warning while another one works."""

    name: str
    status: Literal["ok", "warning", "failed"]
    detail: str
    endpoint: str | None = None


def run_preflight(client: Client, image_directory: Path | None = None) -> list[CheckResult]:
    endpoints = sorted(client.transport.endpoints, key=lambda endpoint: endpoint.url)
    pending = [run_in_background(_build_endpoint_check(endpoint)) for endpoint in endpoints]
    results = [result for future in pending for result in future.result()]
    failed_urls = {result.endpoint for result in results if result.status == "failed"}
    if failed_urls >= {endpoint.url for endpoint in endpoints}:
        return results
    for endpoint in endpoints:
        if endpoint.url in failed_urls:
            client.transport.demote_endpoint(endpoint)
    results = [
        msgspec.structs.replace(result, status="warning") if result.status == "failed" else result
        for result in results
    ]
    results += _run_checks(_get_site_checks(client))
    if results[-1].status != "failed":
        results += _check_images(client, image_directory or find_image_directory(client))
    return results


def _check_images(client: Client, directory: Path | None) -> Iterator[CheckResult]:
    images = ProxyImages(directory or Path.cwd())
    try:
        signed, image_ids = (
            images.find_signed_index(client.transport),
            list_newest_image_ids(client),
        )
        yield CheckResult("budget", "ok", describe_budget(signed, len(image_ids), images.path))
        if directory is None:
            remedy = "run `petrel proxy-set fetch DIRECTORY`, or " if signed else ""
            yield CheckResult("images", "warning", f"not checked; {remedy}pass --proxy-images")
        else:
            images.refresh_index(client)
            detail = check_presence(images, image_ids)
            yield CheckResult(
                "images", "warning" if images.warning else "ok", images.warning or detail
            )
    except (PetrelError, OSError) as error:
        yield CheckResult("images", "failed", str(error))


def _run_checks(
    checks: dict[str, Callable[[], str]], url: str | None = None
) -> Iterator[CheckResult]:
    """Stop at the first failure, which would cause the later ones."""
    for name, check in checks.items():
        try:
            yield CheckResult(name, "ok", check(), url)
        except (PetrelError, OSError) as error:
            yield CheckResult(name, "failed", str(error), url)
            return


def _build_endpoint_check(endpoint: Endpoint) -> Callable[[], list[CheckResult]]:
    first_hop = endpoint.proxy_url or endpoint.address
    host = (first_hop.host or "").strip("[]")
    port = first_hop.port or (443 if first_hop.scheme == "https" else 80)

    def resolve_host() -> str:
        try:
            addresses = connections.resolve_host(host, port)
        except (OSError, UnicodeError) as error:
            raise PetrelError(f"cannot resolve {host}: {error}") from error
        return f"{host} is {addresses[0]}"

    def connect_to_host() -> str:
        try:
            connections.connect_to_host(host, port, TIMEOUT_SECONDS).close()
        except OSError as error:
            raise PetrelError(f"cannot connect to {host}:{port}: {error}") from error
        return f"through {host}:{port}" if endpoint.proxy_url else "direct, without HTTPS_PROXY"

    def request_path(path: str, detail: str) -> str:
        endpoint.fetch_response(
            "GET",
            path,
            connect_timeout_seconds=TIMEOUT_SECONDS,
            read_timeout_seconds=TIMEOUT_SECONDS,
        )
        return detail

    checks: dict[str, Callable[[], str]] = {
        "DNS": resolve_host,
        "proxy" if endpoint.proxy_url else "connection": connect_to_host,
        "TLS": lambda: request_path("/healthz", "the certificate is trusted"),
        "credentials": lambda: request_path("/v1/proxy-set", "the token is accepted"),
    }
    return lambda: list(_run_checks(checks, endpoint.url))


def _get_site_checks(client: Client) -> dict[str, Callable[[], str]]:
    transport = client.transport

    def describe_site() -> str:
        site = client.get_site()
        check_not_departed(transport)
        if site.is_download_only:
            return f"{site.site}, download-only"
        return f"{site.site}, approved for {len(site.findings)} findings"

    def write_state() -> str:
        with client.state.lock_directory(client.state.root):
            client.state.write_record(path := client.state.root / "check.json", client.get_site())
            path.unlink()
            return f"{client.state.root.parent} is writable"

    def verify_proxy_set() -> str:
        info = transport.send_request("GET", "/v1/proxy-set").decode(ProxySetInfo)
        load_proxy_set(info, transport, client.state)
        scored = client.get_proxy_set()  # It warns of a newer set.
        summary = f"{scored.image_count} images x {len(scored.findings)} findings, verified"
        ambiguity = None if client.proxy_set_id else client.get_enrolment().describe_ambiguity()
        return f"{summary}\nNote: {ambiguity}" if ambiguity else summary

    def describe_round() -> str:
        current = client.get_current_round()
        clock_offset = (datetime.now(UTC) - current.server_time).total_seconds()
        schedule = (
            f"is open until {current.deadline:%Y-%m-%d %H:%M:%S %Z}"
            if current.state == "open"
            else f"accepts uploads; its window opens at {current.opens_at:%Y-%m-%d %H:%M:%S %Z}"
        )
        return f"round {current.round} {schedule}; local clock offset {clock_offset:+.0f} s"

    def describe_privacy() -> str:
        values = client.get_current_round().privacy_settings.items()
        return "\n".join(f"{name} = {json.dumps(value)}" for name, value in values)

    def verify_manifest() -> str:
        try:
            response = transport.send_request("GET", "/v1/teachers/latest")
        except ProblemError as error:
            if error.code is not ErrorCode.NO_TEACHER:
                raise
            return "no version is published yet"
        manifest = transport.verifier.verify_document(response.body, Manifest)
        return f"version {manifest.version} has a valid signature"

    return {
        "site": describe_site,
        "state": write_state,
        "proxy set": verify_proxy_set,
        "round": describe_round,
        "privacy": describe_privacy,
        "teacher": verify_manifest,
    }

"""A site cannot stop publication with a manifest that the cluster has, or never signed."""

import json

import pytest

from petrel import Client
from petrel.client.errors import ProblemError
from petrel.protocol.errors import ErrorCode

KNOWN_SPELLINGS = {
    "unchanged": lambda fields: json.dumps(fields, indent=1),
    "uppercase": lambda fields: json.dumps(fields | {"signature": fields["signature"].upper()}),
    "spaced": lambda fields: json.dumps(fields | {"signature": f" {fields['signature']} "}),
    "unsigned_member": lambda fields: json.dumps(fields | {"teacher_version": 99}),
    "repeated_member": lambda fields: '{"version": 99,' + json.dumps(fields)[1:],
    "escaped_member": lambda fields: (
        '{"version": 99,' + json.dumps(fields)[1:].replace('"version"', '"\\u0076ersion"')
    ),
    "stored_by_039d992": lambda fields: json.dumps(fields | {"privacy_settings": {}}),
}
REFUSED_BODIES = {
    "future": (lambda fields: json.dumps(fields | {"version": 10**6}), "invalid_signature"),
    "huge": (lambda fields: json.dumps(fields | {"version": 10**40}), "invalid_signature"),
    "resigned": (lambda fields: json.dumps(fields | {"signature": "00"}), "invalid_signature"),
    "not_hex": (lambda fields: json.dumps(fields | {"signature": "z"}), "invalid_request"),
    "not_json": (lambda fields: "{", "invalid_request"),
    "nested": (lambda fields: '{"a":' + "[" * 100_000, "invalid_request"),
    "too_large": (lambda fields: json.dumps(fields) + " " * 2**18, "body_too_large"),
}


@pytest.fixture(scope="module")
def site(network):
    """A client, and the fields of a manifest that is no longer the latest."""
    version = network.publish_round().version
    network.publish_round()
    with Client(network.add_site()) as client:
        response = client.transport.send_request("GET", f"/v1/teachers/{version}")
        yield client, json.loads(response.body)
    assert network.cluster.operator.get_status().fork is None


def present_manifest(client, text):
    transport = client.transport
    return transport.call_with_retries(
        lambda node: transport.send_once(node, "POST", "/v1/teachers/seen", body=text.encode())
    )


@pytest.mark.parametrize("name", KNOWN_SPELLINGS)
def test_other_spelling_of_a_published_manifest_is_no_fork(site, name):
    client, fields = site
    response = present_manifest(client, KNOWN_SPELLINGS[name](fields))
    assert json.loads(response.body) == {"version": fields["version"], "is_lost": False}


@pytest.mark.parametrize("name", REFUSED_BODIES)
def test_body_that_no_key_signed_is_refused(site, name):
    (client, fields), (create_body, code) = site, REFUSED_BODIES[name]
    with pytest.raises(ProblemError) as error:
        present_manifest(client, create_body(fields))
    assert error.value.code is ErrorCode(code)


def test_site_that_follows_every_version_sends_no_extra_request(network, credentials, interceptor):
    for _ in range(2):
        expected = network.publish_round()
        for _ in range(2):
            teacher = Client(interceptor.route(credentials)).wait_for_teacher(expected.round, 60)
            assert teacher.version == expected.version
    assert "/v1/teachers/seen" not in interceptor.list_paths()

"""A program that logs its credentials does not log the token."""

from petrel.protocol.credentials import Credentials, generate_token


def test_printed_credentials_omit_the_token():
    credentials = Credentials(["https://node.test"], generate_token(), "", [], "mercy")
    for text in (repr(credentials), str(credentials), str(list(credentials.__rich_repr__()))):
        assert "mercy" in text and credentials.token not in text

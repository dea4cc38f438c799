from typing import NamedTuple

import pytest

from tests.release import (
    RELEASE_0_1,
    RELEASE_0_2,
    RELEASE_0_3,
    RELEASE_0_4,
    build_publication_stall,
    install_release,
)
from tests.seeded_secrets import SEEDED_COMMANDS_CODE
from tests.upgrade.released_cluster import STALLED_ROUND

COMMITS_BY_FORMAT = {1: RELEASE_0_1, 2: RELEASE_0_2, 3: RELEASE_0_3, 4: RELEASE_0_4}
SCAN_STALL = f"""
if "node" in sys.orig_argv:
    from petrel.metadata import publication
    from petrel.protocol.errors import ApiError, ErrorCode
    name = "finish_scan" if hasattr(publication, "finish_scan") else "finish_audit"
    finish_scan = getattr(publication, name)
    def finish_scan_or_fail(transaction, round_number, *arguments):
        if round_number == {STALLED_ROUND - 1}:
            raise ApiError(ErrorCode.CONFLICT, "the test keeps this scan pending")
        return finish_scan(transaction, round_number, *arguments)
    setattr(publication, name, finish_scan_or_fail)
"""


class Release(NamedTuple):
    format_version: int
    python: str


@pytest.fixture(scope="session")
def releases_directory(tmp_path_factory):
    return tmp_path_factory.mktemp("releases")


@pytest.fixture(params=COMMITS_BY_FORMAT)
def release(request, releases_directory):
    """Its nodes stop at the statistics of STALLED_ROUND, and never finish the scan before it."""
    directory = releases_directory / str(request.param)
    if not directory.exists():
        directory.mkdir()
        stall = build_publication_stall(STALLED_ROUND) + SCAN_STALL
        install_release(directory, stall + SEEDED_COMMANDS_CODE, COMMITS_BY_FORMAT[request.param])
    return Release(request.param, str(directory / "python"))

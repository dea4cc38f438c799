"""A cluster works with the lowest and the highest accepted value of every numeric setting."""

import msgspec
import pytest

from petrel.protocol.errors import ApiError
from petrel.protocol.settings import Settings, flatten_settings
from tests.admin.small_network import start_small_network

CANDIDATES = [0, 1e-300, 1e-6, 0.1, 0.4999, 1, 2, 10, 16, 18, 256, 1000, 3600, 10_000, 16384, 36600]
CANDIDATES += [2**18, 876000, 10**6, 366 * 86400, 3 * 10**9]
NUMERIC_NAMES = [
    name
    for name, value in flatten_settings(Settings()).items()
    # No round closes with fewer uploads than `round.min_uploads`, as intended.
    if not isinstance(value, bool | str) and name != "round.min_uploads"
]


def set_first_accepted_value(operator, name, values):
    for value in values:
        try:
            return operator.set_settings({name: value})
        except ApiError as error:
            assert error.code == "invalid_setting"
    raise AssertionError(f"{name} accepts no candidate")


@pytest.mark.slow
@pytest.mark.parametrize("values", [CANDIDATES, CANDIDATES[::-1]], ids=["lowest", "highest"])
def test_round_is_published_with_extreme_settings(tmp_path, values):
    with start_small_network(tmp_path, 1, {"round.min_uploads": 8}) as network:
        operator = network.operator
        for name in NUMERIC_NAMES:
            set_first_accepted_value(operator, name, values)
        operator.abandon_round(1)

        assert network.publish_round() == 1

        assert operator.get_status().latest_version == 1
        assert b"null" not in msgspec.json.encode(operator.list_teachers()[0].privacy)
        assert operator.get_privacy_report().cumulative_rho > 0
        assert "Traceback" not in network.cluster.get_log_path(0).read_text()


def test_values_that_cannot_work_are_refused(tmp_path):
    with start_small_network(tmp_path, 1) as network:
        for name, value in {
            "aggregation.min_contributors": 2**31,
            "aggregation.noise_sigma_logits": 1e-300,
            "limits.requests_per_second": 1,
            "limits.idle_timeout_seconds": 1e-6,
            "round.period_seconds": 1e-9,
        }.items():
            with pytest.raises(ApiError, match=f"{name} must be"):
                network.operator.set_settings({name: value})

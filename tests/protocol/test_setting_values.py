"""The command-line text of a setting."""

import pytest

from petrel.protocol.errors import ApiError
from petrel.protocol.settings import Settings, apply_new_values


@pytest.mark.parametrize("name", ["round.min_uploads", "aggregation.sample_image_count"])
def test_integer_with_a_possible_thousands_separator_is_refused(name):
    with pytest.raises(ApiError, match=f"{name} is '16.000'"):
        apply_new_values(Settings(), {name: "16.000"})


def test_decimal_setting_may_have_three_decimals():
    settings = apply_new_values(Settings(), {"round.window_seconds": "16.000"})
    assert settings.round.window_seconds == 16

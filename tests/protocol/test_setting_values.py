"""The command-line text of a setting."""

import pytest

from petrel.cli.assignments import parse_assignments
from petrel.protocol.errors import ApiError
from petrel.protocol.settings import Settings, apply_new_values


@pytest.mark.parametrize("name", ["round.min_uploads", "aggregation.sample_image_count"])
def test_integer_with_a_possible_thousands_separator_is_refused(name):
    with pytest.raises(ApiError, match=f"{name} is '16.000'"):
        apply_new_values(Settings(), {name: "16.000"})


def test_decimal_setting_may_have_three_decimals():
    settings = apply_new_values(Settings(), {"round.window_seconds": "16.000"})
    assert settings.round.window_seconds == 16


def apply_assignment(assignment):
    return apply_new_values(Settings(), parse_assignments([assignment]))


@pytest.mark.parametrize("text", [".15", "+0.15", "0900", "900.", " 900 ", "1e3", "0.0000001"])
def test_number_may_have_any_decimal_spelling(text):
    assert apply_assignment(f"round.window_seconds={text}").round.window_seconds == float(text)


@pytest.mark.parametrize(
    ("name", "text", "expected_form"),
    [
        ("aggregation.max_faulty_fraction", "0,15", "or a comma, at least 0 and below 0.5"),
        ("aggregation.max_faulty_fraction", "15%", "a number without a unit"),
        ("aggregation.max_faulty_fraction", "0.5", "below 0.5"),
        ("round.window_seconds", "15m", "a number without a unit"),
        ("round.window_seconds", "nan", "above 0"),
        ("round.min_uploads", "None", "an integer .* at most 1000000, or null"),
        ("round.min_uploads", "16.000", "an integer without a separator"),
        ("aggregation.enable_screening", "no", "true or false"),
        ("storage.redundancy", "Coded", "coded or replicated"),
    ],
)
def test_error_names_the_setting_its_value_and_the_valid_form(name, text, expected_form):
    with pytest.raises(ApiError, match=f"{name} is '{text}'; expected .*{expected_form}"):
        apply_assignment(f"{name}={text}")

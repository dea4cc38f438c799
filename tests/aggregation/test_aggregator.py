import numpy as np
import pytest
from scipy.special import expit, logit

from petrel.aggregation import (
    AggregationSettings,
    Aggregator,
    choose_network_settings,
    compute_fault_budgets,
    select_pool_indices,
)
from petrel.aggregation.inputs import get_trusted_vote_count
from petrel.protocol.codes import CODES_PER_LOGIT, MIN_LOGIT, decode_codes
from petrel.protocol.votes import list_range_images
from tests.aggregation.synthetic_votes import SECRET, encode_logits, generate_logits


def generate_predictions(site_count, image_count=300):
    signal, logits = generate_logits(site_count, image_count * 2)
    return signal.reshape(-1, 2), dict(enumerate(expit(logits).reshape(site_count, -1, 2)))


@pytest.mark.parametrize("site_count", [40, 1000])
def test_default_settings_track_the_signal_when_15_percent_of_the_sites_invert_it(site_count):
    signal, predictions = generate_predictions(site_count)
    predictions |= {index: 1 - predictions[index] for index in range(site_count * 15 // 100)}
    aggregator = Aggregator(site_count, 300, 2, secret=SECRET)

    labels = [aggregator.combine_round(predictions) for _ in range(4)][-1]

    assert labels.dtype == np.float16
    assert np.corrcoef(labels.ravel(), expit(signal).ravel())[0, 1] > 0.93


@pytest.mark.parametrize(
    ("site_count", "roster_size"), [(12, 12), (40, 40), (100, 100), (600, 180), (600, 60)]
)
def test_default_noise_rarely_takes_a_label_at_its_quorum_away_from_the_honest_votes(
    site_count, roster_size
):
    """Every cell has the fewest votes that are trusted, of which the whole budget is faulty."""
    rng, rosters = np.random.default_rng(0), np.arange(site_count)[:, None] < roster_size
    settings = choose_network_settings(site_count) | {"enable_audit": False}
    aggregator = Aggregator(site_count, 10_000, 1, rosters, settings=settings, secret=SECRET)
    [budget] = compute_fault_budgets(rosters, aggregator.settings)
    quorum = get_trusted_vote_count(roster_size, budget, aggregator.settings)
    logits = rng.normal(-4, 1.5, 10_000) + rng.normal(0, 0.5, (roster_size, 10_000))
    logits[:budget, ::50] += 9
    logits[quorum:] = np.nan

    labels = aggregator.combine_round(dict(enumerate(expit(logits[..., None]))))

    honest = aggregator.statistics.sites[budget:quorum]
    honest_codes = honest["gain"] * logits[budget:quorum, ::50] + honest["offset"]
    max_logits = honest_codes.max(axis=0) / CODES_PER_LOGIT + MIN_LOGIT
    excesses = logit(labels[::50, 0].astype(float)) - max_logits
    # The support test decides the labels of the smallest roster, and its radius is 3 widths.
    width_count = 3 if roster_size == 60 else 2
    bound = (width_count * aggregator.statistics.findings[0].window.width + 2) / CODES_PER_LOGIT
    assert not np.isnan(aggregator.get_labels(include_provisional=True)).any()
    assert np.isnan(labels).mean() < 0.06
    assert (excesses > bound).mean() <= 0.02


def test_roster_makes_a_finding_trusted_that_is_otherwise_provisional():
    _, predictions = generate_predictions(200)
    rosters = np.arange(200)[:, None] < [200, 60]
    for index in range(60, 200):
        predictions[index][:, 1] = np.nan

    aggregator = Aggregator(200, 300, 2)
    without_rosters = aggregator.combine_round(predictions)
    with_provisional = aggregator.get_labels(include_provisional=True)
    with_rosters = Aggregator(200, 300, 2, rosters).combine_round(predictions)

    assert np.isnan(without_rosters).mean(axis=0).tolist() == [0, 1]
    assert not np.isnan(with_rosters).any()
    assert not np.isnan(with_provisional).any()
    assert np.array_equal(with_provisional[:, 0], without_rosters[:, 0])


def test_value_outside_the_pool_and_range_images_does_not_change_the_site_statistics():
    _, predictions = generate_predictions(50, 3000)
    is_outside = ~np.isin(range(3000), select_pool_indices(SECRET, 3000, AggregationSettings()))
    is_outside[list_range_images(3000, 2)] = False
    results = []
    for _ in range(2):
        aggregator = Aggregator(50, 3000, 2, secret=SECRET)
        aggregator.combine_round(predictions)
        results.append(aggregator.statistics.to_bytes())
        predictions[0][is_outside] = 1

    assert results[0] == results[1]


def test_teacher_depends_on_the_secret_but_not_on_dtype_or_upload_order():
    _, predictions = generate_predictions(40)
    reordered = {np.int64(i): predictions[i].astype(np.float16) for i in reversed(range(40))}

    def combine(uploads, secret):
        return Aggregator(40, 300, 2, secret=secret).combine_round(uploads).tobytes()

    assert combine(predictions, SECRET) == combine(reordered, SECRET)
    assert combine(predictions, None) != combine(predictions, None)


@pytest.mark.parametrize(
    ("change", "arguments", "message"),
    [
        ({40: np.zeros((300, 2))}, {}, "site index is 40; expected an integer from 0 to 39"),
        ({"a": np.zeros((300, 2))}, {}, "site index is 'a'"),
        ({3: np.zeros((2, 300))}, {}, r"site 3 are float64 with shape \(2, 300\)"),
        ({3: np.zeros((300, 2), int)}, {}, "expected floating-point probabilities"),
        ({3: np.full((300, 2), 1.5)}, {}, "site 3 are invalid: .*row 0, column 0"),
        ({}, {"round_number": 1}, "round_number is 1; expected an integer above 1"),
        ({}, {"exclusions": [(0, 2)]}, "finding index is 2"),
    ],
)
def test_invalid_round_is_refused_and_changes_nothing(change, arguments, message):
    _, predictions = generate_predictions(40)
    aggregator, reference = (Aggregator(40, 300, 2, secret=SECRET) for _ in range(2))
    aggregator.combine_round(predictions)
    reference.combine_round(predictions)

    with pytest.raises(ValueError, match=message):
        aggregator.combine_round(predictions | change, **arguments)

    assert (aggregator.combine_round(predictions) == reference.combine_round(predictions)).all()


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        ({"site_count": 0}, "site_count is 0"),
        ({"rosters": np.ones((2, 40), bool)}, r"rosters has shape \(2, 40\)"),
        ({"rosters": np.full((40, 2), 0.5)}, "other than true and false"),
        ({"reference_labels": np.ones((2, 300))}, r"reference_labels has shape \(2, 300\)"),
        ({"reference_labels": np.full((300, 2), 0.5)}, "other than 0, 1 and NaN"),
        ({"secret": b"short"}, "at least 16 bytes"),
        ({"settings": {"quorum": 3}}, "unknown setting 'aggregation.quorum'"),
        ({"settings": AggregationSettings(noise_sigma_logits=0)}, "noise_sigma_logits"),
    ],
)
def test_invalid_configuration_is_refused(arguments, message):
    with pytest.raises(ValueError, match=message):
        Aggregator(**{"site_count": 40, "image_count": 300, "finding_count": 2} | arguments)


def test_round_below_the_quorum_withholds_every_cell():
    _, predictions = generate_predictions(1)

    assert np.isnan(Aggregator(600, 300, 2).combine_round(predictions)).all()


@pytest.mark.filterwarnings("error")
@pytest.mark.parametrize("value", [np.nan, 0.0, 1.0])
def test_finding_without_an_informed_site_is_withheld(value):
    _, predictions = generate_predictions(60)
    for array in predictions.values():
        array[:, 1] = value
    aggregator = Aggregator(60, 300, 2)

    teachers = [aggregator.combine_round(predictions) for _ in range(2)]

    assert np.isnan(teachers).mean(axis=(0, 1)).tolist() == [0, 1]


@pytest.mark.parametrize("kind", ["constant", "random"])
@pytest.mark.parametrize(("site_count", "informed_count"), [(30, 17), (40, 29), (40, 34)])
def test_votes_that_fail_screening_never_count_toward_the_minimum(kind, site_count, informed_count):
    _, predictions = generate_predictions(site_count, 1000)
    rng = np.random.default_rng(1)
    for index in range(informed_count, site_count):
        predictions[index] = (
            np.full((1000, 2), 0.2) if kind == "constant" else rng.random((1000, 2))
        )
    for index in range(5):
        predictions[index][:10] = np.nan

    aggregator = Aggregator(site_count, 1000, 2, secret=SECRET)
    aggregator.combine_round(predictions)

    labels = aggregator.get_labels(include_provisional=True)
    vote_counts = sum(~np.isnan(predictions[index]) for index in range(informed_count))
    assert np.isnan(labels[vote_counts < 30]).all()
    assert not np.isnan(labels[vote_counts >= 34]).any()


def test_codes_give_the_teacher_of_their_probabilities_in_any_order_of_sites():
    votes = encode_logits(generate_logits(40, 600)[1]).reshape(40, 2, 300)
    first, second = (Aggregator(40, 300, 2, secret=SECRET) for _ in range(2))

    labels = first.combine_codes(list(range(40))[::-1], votes[::-1])

    expected = second.combine_round(dict(enumerate(decode_codes(votes).swapaxes(1, 2))))
    assert labels.tobytes() == expected.tobytes()
    with pytest.raises(ValueError, match="site_indices repeats 0"):
        first.combine_codes([0, *range(39)], votes)
    with pytest.raises(ValueError, match=r"expected uint8 \(39, 2, 300\)"):
        first.combine_codes(list(range(39)), votes)

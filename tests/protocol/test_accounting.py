import math
import re
import subprocess
import sys

import numpy as np
import pytest
from dp_accounting import ZCDpEvent
from dp_accounting.pld import privacy_loss_distribution
from dp_accounting.rdp import RdpAccountant

from petrel.protocol.accounting import (
    REPORTED_VOTE_COUNTS,
    build_privacy_report,
    compute_epsilon,
    describe_privacy,
)
from petrel.protocol.aggregation_settings import AggregationSettings
from petrel.protocol.messages import PrivacyParameters

DEFAULTS = AggregationSettings()


def describe_history(settings_by_version):
    history = []
    for settings in settings_by_version:
        history.append(
            describe_privacy(settings, len(history) + 1, history[-1] if history else None)
        )
    return history


def test_first_version_pays_for_two_first_releases_and_later_versions_for_an_update():
    first, second, third = describe_history([DEFAULTS] * 3)
    update_rho = (4 / 16) ** 2 / 2
    assert first.rho == pytest.approx(19 * update_rho)
    assert second.rho == third.rho == pytest.approx(update_rho)
    assert third.cumulative_rho == pytest.approx(first.rho + second.rho + third.rho)


def test_epsilon_of_a_year_at_600_sites_is_at_most_12():
    report = build_privacy_report(describe_history([DEFAULTS] * 8760)[-1])
    assert report.tiers[-1].min_kept_votes <= 0.85 * 600
    assert report.tiers[-1].cumulative_epsilon <= 12


def test_ledger_continues_from_version_2_in_full_for_every_vote_count():
    parameters = {"update_rho": 0.03, "first_release_rho": 0.63, "first_release_surcharge_rho": 0.6}
    parent = PrivacyParameters("clipped-trimmed-sum+discrete-gaussian", parameters, 0.03, 20.0)
    assert [tier.min_kept_votes for tier in build_privacy_report(parent).tiers] == [1]

    privacy = describe_privacy(DEFAULTS, 650, parent)

    assert privacy.cumulative_rho == pytest.approx(20 + 19 / 32)
    new_rho = (20 * 85**2 - 21**2) / 1024**2 / 2
    epsilon = build_privacy_report(privacy).tiers[-1].cumulative_epsilon
    assert epsilon == pytest.approx(compute_epsilon(20 + new_rho, 1e-6))


def test_accountant_imports_no_extension_module_of_petrel_and_no_numpy():
    code = "import sys, petrel.protocol.accounting; print(*sys.modules)"
    modules = subprocess.check_output([sys.executable, "-c", code], text=True).split()
    assert [
        name for name in modules if re.match(r"numpy|petrel\.(?!protocol(\.[a-z]|$))", name)
    ] == []


@pytest.mark.parametrize("vote_count", REPORTED_VOTE_COUNTS)
def test_cumulative_loss_covers_two_first_releases_in_any_versions(vote_count):
    suffix = f"_{vote_count}" if vote_count > 1 else ""
    history = describe_history(
        AggregationSettings(noise_sigma_logits=sigma, clip_radius_logits=radius)
        for sigma, radius in [(16, 2), (32, 2), (4, 1), (16, 18), (16, 2), (2, 2), (16, 2)]
    )
    for stop, last in enumerate(history, start=1):
        updates, first_releases = (
            np.array([privacy.parameters[name + suffix] for privacy in history[:stop]])
            for name in ("update_rho", "first_release_rho")
        )
        loss = updates.sum() + np.sort(first_releases - updates)[-2:].clip(min=0).sum()
        discount = last.parameters.get("discount_rho" + suffix, 0)
        assert loss <= last.cumulative_rho - discount + 1e-9


@pytest.mark.parametrize(
    ("tier_index", "counts_by_sensitivity"), [(0, {256: 42}), (-1, {85: 20, 170: 3, 21: 19})]
)
def test_report_is_a_tight_bound_on_the_exact_discrete_gaussian_loss(
    tier_index, counts_by_sensitivity
):
    """24 versions, of which two are first releases of 10 passes."""
    distribution = privacy_loss_distribution.identity()
    for sensitivity, count in counts_by_sensitivity.items():
        one_pass = privacy_loss_distribution.from_discrete_gaussian_mechanism(1024, sensitivity)
        distribution = distribution.compose(one_pass.self_compose(count))
    exact_epsilon = distribution.get_epsilon_for_delta(1e-6)

    loss = build_privacy_report(describe_history([DEFAULTS] * 24)[-1]).tiers[tier_index]

    assert exact_epsilon <= loss.cumulative_epsilon <= 1.1 * exact_epsilon
    total_variation = distribution.get_delta_for_epsilon(0)
    assert loss.max_guess_accuracy == pytest.approx((1 + total_variation) / 2, abs=0.002)


@pytest.mark.parametrize("rho", [1e-4, 0.002, 0.03, 0.63, 17, 270, 1e5])
@pytest.mark.parametrize("delta", [1e-3, 1e-6, 1e-12])
def test_epsilon_equals_that_of_dp_accounting(rho, delta):
    accountant = RdpAccountant(orders=1 + np.geomspace(0.011, 1e5, 3000))
    expected = accountant.compose(ZCDpEvent(rho)).get_epsilon(delta)
    assert compute_epsilon(rho, delta) == pytest.approx(expected, rel=1e-3)


def test_epsilon_is_finite_for_negligible_noise():
    (privacy,) = describe_history([AggregationSettings(noise_sigma_logits=1e-6)])
    assert 1e6 < compute_epsilon(privacy.cumulative_rho, 1e-6) < math.inf


@pytest.mark.parametrize("delta", [0, 1, -1, math.nan])
def test_invalid_delta_is_refused(delta):
    with pytest.raises(ValueError, match="delta"):
        compute_epsilon(1, delta)

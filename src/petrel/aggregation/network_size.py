"""Settings for a network that is too small for the defaults."""

from petrel.protocol.aggregation_settings import AggregationSettings

CONTRIBUTOR_SHARE = 0.4
MIN_CONTRIBUTORS = 3
SITES_FOR_DEFAULT_NOISE = 100


def choose_network_settings(site_count: int) -> dict[str, int | float]:
    """Return the `aggregation.*` settings, without that prefix, for about `site_count` sites.

    The noise is proportional to the number of sites, so it does the same harm to their mean.
    Raises ValueError if there are too few sites to hide one among the others.
    """
    if site_count < MIN_CONTRIBUTORS:
        raise ValueError(f"site_count is {site_count}; expected at least {MIN_CONTRIBUTORS}")
    defaults = AggregationSettings()
    min_contributors = max(round(CONTRIBUTOR_SHARE * site_count), MIN_CONTRIBUTORS)
    noise_share = min(site_count / SITES_FOR_DEFAULT_NOISE, 1)
    return {
        "min_contributors": min(min_contributors, defaults.min_contributors),
        "noise_sigma_logits": round(noise_share * defaults.noise_sigma_logits, 2),
    }

from petrel.cli.tier_forecast import forecast_tiers
from petrel.protocol.operator.status import FindingReport


def create_report(name, roster_size, quorum):
    return FindingReport(name, None, roster_size, 0, quorum, None, None)


def test_forecast_names_each_finding_that_may_not_be_trusted():
    findings = [("Mass", 600, 240), ("Edema", 60, 32), ("Hernia", 31, 34), ("Nodule", 12, 30)]

    withheld, provisional, without_roster = forecast_tiers(
        [create_report(*row) for row in findings], 30, 600
    )

    assert withheld == "Withheld until at least 30 sites are approved: Nodule."
    assert provisional.startswith("Provisional, so sites do not get it by default: Hernia.")
    assert without_roster.startswith("Without a roster: Mass. A label that fewer than 240 sites")
    assert "petrel site approve" in without_roster


def test_forecast_is_empty_if_every_published_label_is_trusted():
    assert (
        forecast_tiers([create_report("Mass", 40, 30), create_report("Edema", 35, 30)], 30, 40)
        == []
    )

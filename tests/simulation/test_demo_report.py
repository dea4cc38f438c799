import re

from petrel.simulation.corruption import FAULT_NAMES
from petrel.simulation.demo import create_demo_population
from petrel.simulation.demo_report import FAULT_DESCRIPTIONS, render_report
from petrel.simulation.results import ModelScore, RoundResult, SiteResult, build_report

SITES = [
    ("inverted", ["uncorrelated", "not_approved"]),
    ("swapped", ["uncorrelated", "eligible"]),
    ("constant", ["constant", "constant"]),
    (None, ["eligible", "not_approved"]),
    (None, ["eligible", "correlated_group"]),
]


def render_text():
    scores = ModelScore(0.7, 0.75), ModelScore(0.8, 0.85)
    sites = [SiteResult(index, fault, 1, 1, *scores) for index, (fault, _) in enumerate(SITES)]
    report = build_report([RoundResult(1, 1, "", [1] * 6, [0.9] * 6, [0.6] * 6, sites)])
    html = render_report(create_demo_population(0), report, [row for _, row in SITES])
    return " ".join(re.sub(r"(?s)<style>.*</style>|<[^>]*>", " ", html).split())


def test_report_gives_the_results_first_and_then_defines_its_terms():
    introduction, remainder = render_text().split(" Terms ")
    assert "0.700 → 0.800" in introduction and "0.600 → 0.900" in introduction
    assert "2 of 3 caught" in introduction and "0 of the 2 honest" in introduction
    definitions = remainder.split("Were the bad sites caught?")[0]
    for term in ("Site", "Finding", "Vote", "Round", "Teacher", "Student", "Plain mean", "AUROC"):
        assert term in definitions


def test_report_shows_the_treatment_of_each_fault():
    text = render_text()
    assert set(FAULT_DESCRIPTIONS) == {*FAULT_NAMES, None}
    assert "Inverted scores 1 0 0 0" in text
    assert "Scores of the wrong findings 0 1 0 0" in text
    assert "Honest scores 0 0 1 1" in text

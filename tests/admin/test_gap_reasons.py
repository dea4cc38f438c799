from collections import Counter
from types import SimpleNamespace

from petrel.protocol.settings import Settings
from petrel.server.http.operator.reports import _describe_finding


def test_weak_votes_do_not_hide_that_too_few_sites_passed_screening():
    round_ = SimpleNamespace(number=1, settings=Settings())

    report = _describe_finding("Mass", 0, Counter(eligible=17, weak=13), 5, round_)

    assert (report.roster_size, report.gap_reason) == (30, "screening")
    assert report.gap_detail.startswith("The quorum is 30; eligible sites: 17.")
    assert "`petrel site categories`" in report.gap_remedy

from collections import Counter
from types import SimpleNamespace

from petrel.protocol.proxy_set import join_image_ids
from petrel.protocol.settings import Settings
from petrel.server.http.operator.gaps import describe_finding
from tests.admin.operator_support import wait_until
from tests.admin.small_network import NAMES, SHAPE, start_small_network


def test_weak_votes_do_not_hide_that_too_few_sites_passed_screening():
    round_ = SimpleNamespace(number=1, settings=Settings())

    report = describe_finding("Mass", 0, Counter(eligible=17, weak=13), 5, round_)

    assert (report.roster_size, report.gap_reason) == (30, "screening")
    assert report.gap_detail.startswith("The quorum is 30; eligible sites: 17.")
    assert "`petrel site categories`" in report.gap_remedy


def test_suspensions_earlier_proxy_sets_and_retractions_are_named_as_causes(tmp_path):
    with start_small_network(tmp_path, 1, {"round.min_uploads": 3}) as network:
        operator = network.operator

        def list_gap_keys():
            problems = operator.get_status().problems
            return {p.key for p in problems if p.key.startswith(("withheld", "partial"))}

        operator.suspend_sites(NAMES[:5])
        network.upload_round(range(7))
        report = operator.get_round(1)
        assert (report.suspended_upload_count, report.awaits_screening) == (5, False)
        image_ids = [f"image-{index:07d}" for index in range(SHAPE[0] + 50)]
        findings = ["finding-00", "finding-01", "added"]
        operator.update_proxy_set(
            operator.prepare_proxy_set_update(join_image_ids(image_ids), findings)
        )
        network.publish_round([7])
        assert list_gap_keys() == {"withheld:suspensions"}

        operator.resume_sites(NAMES[:5])
        network.publish_round()
        assert list_gap_keys() == {"withheld:proxy_set", "partial:proxy_set"}

        operator.retract_teachers(2, "test")
        assert list_gap_keys() == {"withheld:retraction"}


def test_ignored_site_stays_a_problem_until_an_upload_of_it_counts(tmp_path):
    with start_small_network(tmp_path, 1) as network:

        def list_ignored_names():
            problems = network.operator.get_status().problems
            return [problem.details[0] for problem in problems if problem.key == "ignored_sites"]

        network.publish_round(change=lambda index, values: values if index else 1 - values)
        wait_until(lambda: network.operator.get_site_histories().last_round == 1)
        assert list_ignored_names() == ["site-0"]
        network.publish_round(range(1, 8))
        assert list_ignored_names() == ["site-0"]
        network.publish_round()
        assert list_ignored_names() == []

"""A load process bounds its sites that poll at once, or its own timeouts would end every poll."""

from unittest.mock import MagicMock

import gevent
from load_suite import site_group

SITE_COUNT = 600


def test_every_site_gets_the_teacher_but_not_all_poll_at_once(monkeypatch):
    polling_counts = [0]

    def wait_for_manifest():
        polling_counts.append(polling_counts[-1] + 1)
        has_all_receipts.wait()
        polling_counts.append(polling_counts[-1] - 1)
        return MagicMock()

    for name in ("RoundPredictions", "StateDirectory", "LoadMeter", "_count_requests"):
        monkeypatch.setattr(site_group, name, MagicMock())
    group = site_group.SiteGroup(MagicMock(site_indices=[]))
    group._meter, group._uploading_count = MagicMock(), SITE_COUNT
    site = MagicMock(wait_for_manifest=wait_for_manifest, upload_body=lambda: None)
    schedule = MagicMock(start_time=0, is_stalled=False, is_busy=False)
    has_all_receipts = gevent.event.Event()

    greenlets = [gevent.spawn(group._run_site, site, schedule) for _ in range(SITE_COUNT)]
    while group._uploading_count:
        gevent.sleep(0.01)
    has_all_receipts.set()
    gevent.joinall(greenlets, raise_error=True)

    assert len(group._result.site_times) == SITE_COUNT > max(polling_counts)

"""Synthetic operator documents, served to a page with the real files and the real problems."""

import re
from datetime import UTC, datetime, timedelta
from pathlib import PurePath
from urllib.parse import parse_qs, urlsplit

import msgspec
import numpy as np
from msgspec.structs import replace

from petrel.protocol.accounting import PrivacyReport, TierLoss
from petrel.protocol.messages import Manifest, PrivacyParameters
from petrel.protocol.operator import history
from petrel.protocol.operator.rounds import RoundReport
from petrel.protocol.operator.sites import SiteCategories, SiteDetails
from petrel.protocol.operator.status import ClusterStatus, FindingReport, NodeReport
from petrel.server.history.category_table import CATEGORY_CODES, CategoryTable
from petrel.server.http.operator.dashboard import FILE_BODIES, HEADERS, MEDIA_TYPES
from petrel.server.http.operator.enrolments import Enrolment
from petrel.server.http.operator.problems import list_problems
from tests.dashboard.pages import sign_in

NOW = datetime(2030, 3, 4, 11, 47, 18, tzinfo=UTC)
HOUR = timedelta(hours=1)
FINDINGS = ["Atelectasis", "Cardiomegaly", "Edema", "Effusion", "Hernia", "Pneumothorax"]
VERSION_COUNT = 24


def create_node(index):
    endpoint, expiry = f"https://node-{index}.example:8400", NOW + timedelta(days=412)
    return NodeReport(
        index, endpoint, "ready", "", VERSION_COUNT, 0, (612 + 7 * index) * 10**9, 10**12, expiry
    )


def create_version(number, site_count):
    rng = np.random.default_rng(number)
    findings = [
        history.FindingSummary(
            finding,
            coverage=1,
            provisional_coverage=0,
            change=0.01 + 0.05 / number + rng.normal(0, 0.002),
            auroc=0.9 - 0.012 * index - 0.06 * np.exp(-number / 20).item() + rng.normal(0, 0.002),
            average_precision=0.5 - 0.1 * np.exp(-number / 20).item() + rng.normal(0, 0.005),
        )
        for index, finding in enumerate(FINDINGS)
    ]
    published_at = NOW - (VERSION_COUNT - number + 0.8) * HOUR
    upload_count = round(site_count * rng.uniform(0.92, 0.98))
    durations = rng.uniform(500, 600), rng.uniform(2, 2.6)
    epsilon = 5.9 + 0.5 * number**0.5
    return history.VersionSummary(
        number, number, published_at, upload_count, *durations, 1, epsilon, 1, findings
    )


class MockCluster:
    """A healthy cluster, whose attributes a test changes. No request leaves the browser."""

    def __init__(self, site_count=12):
        self.names = [f"site-{index:03}" for index in range(site_count)]
        self.sites = [
            SiteDetails(name, index, "active", None, 1, None)
            for index, name in enumerate(self.names)
        ]
        self.categories = {name: ["eligible"] * len(FINDINGS) for name in self.names}
        self.site_histories = {
            name: history.SiteHistory(name, *[VERSION_COUNT] * 4, "c" * VERSION_COUNT, [])
            for name in self.names
        }
        self.versions = [create_version(index + 1, site_count) for index in range(VERSION_COUNT)]
        minimum = min(30, site_count - 4)
        self.next_findings = [
            FindingReport(finding, None, site_count, 1, minimum, None, None) for finding in FINDINGS
        ]
        missing_sites = self.names[3::4]
        round_ = RoundReport(
            *(VERSION_COUNT + 1, "open", NOW - HOUR / 20, NOW + HOUR / 8, None, None, None),
            *(site_count - len(missing_sites), site_count, minimum, missing_sites),
        )
        manifest = Manifest(
            *("3faf679dda96cb7d", VERSION_COUNT, VERSION_COUNT, VERSION_COUNT - 1, "", 1000),
            *(FINDINGS, "", "", "", [1] * len(FINDINGS), PrivacyParameters("", {}, 1, 1)),
            self.versions[-1].published_at,
        )
        self.status = ClusterStatus(
            *(manifest.cluster_id, NOW, 2, list(map(create_node, range(5))), round_, None, []),
            *(VERSION_COUNT, manifest, [replace(f, coverage=1) for f in self.next_findings]),
        )
        self.oldest_close_time = None
        self.failing_paths = []
        self.requested_urls = []

    def update_status(self, **changes):
        self.status = replace(self.status, **changes)

    def update_round(self, **changes):
        self.update_status(round=replace(self.status.round, **changes))

    def update_node(self, index, **changes):
        self.status.nodes[index] = replace(self.status.nodes[index], **changes)

    def withhold_finding(self, index, reason, detail, remedy):
        """Withhold the finding in the latest version only."""
        changes = {"gap_reason": reason, "gap_detail": detail, "gap_remedy": remedy}
        self.status.findings[index] = replace(self.status.findings[index], coverage=0, **changes)
        summaries = self.versions[-1].findings
        summaries[index] = history.FindingSummary(FINDINGS[index], 0, 0)

    def list_problems(self):
        names = [site.name for site in self.sites if site.state == "active"]
        codes = [[CATEGORY_CODES[each] for each in row] for row in self.categories.values()]
        codes = np.array(codes, np.uint8).reshape(-1, len(FINDINGS))
        categories = CategoryTable([*self.categories], FINDINGS, codes).select_cells(
            names, FINDINGS
        )
        enrolment = Enrolment(self.sites, self.next_findings, [], 0, categories)
        return list_problems(self.status, enrolment, self.oldest_close_time)

    def open_dashboard(self, page):
        page.route("**/*", self._answer_request)
        page.goto(f"{self.status.nodes[0].endpoint}/dashboard")
        sign_in(page, "token")
        page.locator("#figures").wait_for()

    def _answer_request(self, route):
        self.requested_urls.append(route.request.url)
        url = urlsplit(route.request.url)
        if match := re.fullmatch(r"/v1/tasks/([^/]+)(/.*)", url.path):
            if all(task.name != match[1] for task in self.status.tasks):
                route.fulfill(status=404, json={"detail": f"no task is named {match[1]}"})
                return
            self.update_status(task=match[1])
            url = url._replace(path=f"/v1{match[2]}")
        if url.path == "/dashboard/reachability":
            route.fulfill(json={"node": 0, "node_count": 5, "unreachable_nodes": []})
        elif (document_path := url.path.removeprefix("/v1/admin/")) in self.failing_paths:
            route.fulfill(status=503, json={"detail": "no node has the file"})
        elif url.path.startswith("/v1/admin/"):
            [count] = parse_qs(url.query).get("count", [VERSION_COUNT])
            document = self._create_documents(int(count))[document_path]
            route.fulfill(body=msgspec.json.encode(document), content_type="application/json")
        else:
            path = PurePath("index.html" if url.path == "/dashboard" else url.path)
            media_type = f"{MEDIA_TYPES[path.suffix]}; charset=utf-8"
            route.fulfill(body=FILE_BODIES[path.name], content_type=media_type, headers=HEADERS)

    def _create_documents(self, version_count):
        tiers = [TierLoss(0, 1.13, 5.97, 8.35, 0.8), TierLoss(80, 0.54, 2.75, 3.82, 0.7)]
        site_histories = list(self.site_histories.values())
        return {
            "status": replace(self.status, problems=self.list_problems()),
            "sites": self.sites,
            "findings": self.next_findings,
            "sites/categories": SiteCategories(VERSION_COUNT, FINDINGS, self.categories),
            "privacy": PrivacyReport(1e-6, 1, tiers),
            "history/versions": history.VersionHistory(self.versions[-version_count:], []),
            "history/sites": history.SiteHistories(VERSION_COUNT, site_histories),
        }

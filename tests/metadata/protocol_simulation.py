"""Sites, gateways, coordinators and operators that run the real transactions and metadata store.

Only etcd, the network, the disks and the combining step are simulated. A teacher's digest names
its parent and the attempts that went into it, so the checks can see what it was computed from.
"""

import asyncio
import itertools
import random
from collections import Counter
from contextlib import suppress
from datetime import UTC, datetime, timedelta

import msgspec

from petrel.etcd.store import MetadataStore
from petrel.metadata import records
from petrel.metadata.access import enrolment
from petrel.metadata.cluster import bootstrap, epochs
from petrel.metadata.rounds import attempts, transitions
from petrel.metadata.rounds.queries import RoundRule, get_newest_round, list_backlog, list_rounds
from petrel.metadata.rounds.schedule import EPOCH, Observation
from petrel.metadata.rounds.screening import get_screening_revision, record_screening
from petrel.metadata.teachers import publication
from petrel.metadata.teachers.collusion_scans import finish_scan
from petrel.placement.membership import create_first_membership
from petrel.protocol.errors import ApiError, ErrorCode
from petrel.protocol.messages import Manifest, PrivacyParameters
from petrel.protocol.operator.sites import NewSite, SiteEnrolment, TokenRotation
from petrel.protocol.settings import RoundSettings, Settings
from petrel.server.methods.nodes import ScheduleReport
from petrel.server.scheduling.reports import ReceivedReport, select_clock_offset
from tests.metadata.simulated_etcd import (
    IntactMember,
    SimulatedEtcd,
    UnreliableClient,
    VirtualTimeLoop,
)

NODE_COUNT = 3
COPY_COUNT = 2
MIN_UPLOADS = 2
SITE_NAMES = ("a", "b", "c")
BAD_SITE_NAME = "c"
DURATION_SECONDS = 60
RULE = RoundRule(1, lambda *_: MIN_UPLOADS, lambda rosters, _: [len(rosters)])
SETTINGS = Settings(RoundSettings(period_seconds=0, window_seconds=4, min_uploads=MIN_UPLOADS))
PRIVACY = PrivacyParameters("none", {}, 0, 0)
NEXT_STATES = {
    None: {"open"},
    "open": {"open", "closed", "abandoned"},
    "closed": {"published", "abandoned"},
    "published": {"published", None},
    "abandoned": {None},
}
"""Independent of the product's table, and with the writes that keep the state or archive it."""


class Node:
    def __init__(self, index, store):
        self.index = index
        self.store = store
        self.files = set()
        self.epoch = 0
        self.is_increment_due = True


class Simulation:
    """`violations` lists every broken invariant; `counts` shows what the run has exercised."""

    settings = SETTINGS

    def __init__(self, seed, ignored_table=None):
        self.violations = []
        self.counts = Counter()
        self.generator = random.Random(seed)
        self.identifiers = itertools.count()
        self.etcd = SimulatedEtcd(self.check_commit, ignored_table and ignored_table.prefix)
        self.nodes = []
        self.tokens = {name: self.create_token() for name in SITE_NAMES}
        self.requests = {}
        self.saved = {}
        self.refused_ids = set()
        self.seen_version = 0

    def create_store(self):
        return MetadataStore(UnreliableClient(self.etcd, self.generator), IntactMember())

    def create_token(self):
        return f"{next(self.identifiers):064x}"

    def run(self):
        random.seed(self.generator.random())
        with asyncio.Runner(loop_factory=VirtualTimeLoop) as runner:
            runner.run(self.run_actors())
        saved_ids = {upload.attempt_id for upload in self.saved.values()}
        self.require(not saved_ids & self.refused_ids, "a refused upload was saved")
        return self

    def require(self, condition, violation):
        if not condition:
            self.violations.append(violation)

    def read_clock(self):
        """Every reading may be wrong by a day."""
        error = self.generator.choices([0, -86400, 86400], [30, 1, 1])[0]
        return get_true_time() + timedelta(seconds=error)

    def read_agreed_clock(self):
        """Any one node's clock may be wrong."""
        times = [self.read_clock(), *[get_true_time()] * (NODE_COUNT - 1)]
        reports = [ReceivedReport(ScheduleReport(t.timestamp(), 0, 0, 0, None), 0) for t in times]
        return datetime.fromtimestamp(select_clock_offset(reports, None), UTC)

    async def pause(self, max_seconds):
        await asyncio.sleep(max_seconds * self.generator.random() ** 2)

    async def run_actors(self):
        self.nodes = [Node(index, self.create_store()) for index in range(NODE_COUNT)]
        async with asyncio.TaskGroup() as group:
            stores = [group.create_task(node.store.run()) for node in self.nodes]
            await self.initialize_cluster()
            steps = [(self.send_upload, name, 2) for name in SITE_NAMES * 3]
            steps += [(self.run_operator, None, 12)]
            for node in self.nodes:
                steps += [(self.delete_files, node, 4), (self.increment_epoch, node, 2)]
                steps += [(self.lose_disk, node, 30), (self.read_latest_version, node, 3)]
            for node in self.nodes[:2]:
                steps += [(self.advance_schedule, node, 2), (self.publish_round, node, 4)]
                steps += [(self.archive_round, node, 8), (self.screen_uploads, node, 1)]
            actors = [group.create_task(self.repeat_step(*step)) for step in steps]
            await asyncio.sleep(DURATION_SECONDS)
            for task in stores + actors:
                task.cancel()
        await asyncio.sleep(UnreliableClient.MAX_POSTPONEMENT_SECONDS)

    async def repeat_step(self, step, argument, max_pause_seconds):
        while True:
            await self.pause(max_pause_seconds)
            with suppress(ApiError):
                await step(argument)

    async def initialize_cluster(self):
        cluster, now = records.Cluster(1, "test", "proxy", 1), self.read_clock()
        sites = SiteEnrolment([NewSite(name, token) for name, token in self.tokens.items()])
        store = self.nodes[0].store
        while self.etcd.snapshot.count_records(records.SITES) == 0:
            with suppress(ApiError):
                await store.run_transaction(
                    bootstrap.initialize_cluster,
                    cluster,
                    create_first_membership(len(self.nodes)),
                    self.settings,
                    "admin",
                    RULE,
                    now,
                )
                await store.run_transaction(enrolment.enrol_sites, sites, ["finding"], "admin", now)

    async def send_upload(self, site_name):
        """Keys repeat across rounds, as when a job retries under a new round number."""
        gateway = self.generator.choice(self.nodes)
        number = get_newest_round(self.etcd.snapshot).number
        key = f"{site_name}-{number - self.generator.choice([0, 0, 1])}"
        request = attempts.UploadRequest(site_name, self.tokens[site_name], number, key, {1: key})
        attempt = records.Attempt(str(next(self.identifiers)), gateway.index)
        self.requests[attempt.id] = request
        try:
            outcome = await gateway.store.run_optimistic_transaction(
                attempts.register_attempt, request, attempt
            )
            if not isinstance(outcome, attempts.AlreadySaved):
                outcome = await self.commit_upload(gateway, request, attempt.id)
        except ApiError as error:
            self.counts[error.code] += 1
            if self.is_final_error(error):
                self.refused_ids.add(attempt.id)
            await gateway.store.run_transaction(
                attempts.abort_attempt, number, site_name, attempt.id
            )
            return
        upload = self.saved.get((outcome.round_number if outcome else number, site_name))
        is_saved = upload is not None and upload.key_digest == key
        self.require(is_saved, "a receipt was returned for an upload that is not saved")
        if is_saved and outcome is None:
            self.require(upload.attempt_id == attempt.id, "two attempts created one receipt")
        self.counts["retry" if outcome else "receipt"] += 1

    def is_final_error(self, error):
        return error.code is not ErrorCode.OUTCOME_UNKNOWN

    async def commit_upload(self, gateway, request, attempt_id):
        number = request.round_number
        acknowledgements = await self.store_file((number, attempt_id))
        upload = records.SavedUpload(
            b"", request.key_digest, self.read_clock(), 0, attempt_id, [0, 1, 2], 1, ""
        )
        return await gateway.store.run_optimistic_transaction(
            attempts.commit_attempt,
            request,
            upload,
            acknowledgements,
            lambda nodes: len(nodes) >= COPY_COUNT,
        )

    async def store_file(self, name):
        acknowledgements = {}
        for node in self.generator.sample(self.nodes, COPY_COUNT):
            await self.pause(0.3)
            if node.epoch:
                node.files.add(name)
                acknowledgements[node.index] = node.epoch
        return acknowledgements

    async def list_files_and_read(self, node):
        return sorted(node.files), await node.store.read_snapshot()

    async def delete_files(self, node):
        names, snapshot = await self.list_files_and_read(node)
        unneeded = [(r, i) for r, i in names if i not in attempts.list_needed_attempts(snapshot, r)]
        await self.pause(2)
        for number, attempt_id in unneeded:
            if attempt_id in self.requests:
                needed_ids = attempts.list_needed_attempts(self.etcd.snapshot, number)
                self.require(attempt_id not in needed_ids, "a needed fragment was deleted")
                node.files.discard((number, attempt_id))
                self.counts["deletion"] += 1

    async def lose_disk(self, node):
        node.files.clear()
        node.epoch, node.is_increment_due = 0, True

    async def increment_epoch(self, node):
        if node.is_increment_due:
            node.epoch = await node.store.run_transaction(epochs.increment_epoch, node.index)
            node.is_increment_due = False

    async def advance_schedule(self, node):
        observation = Observation(self.read_agreed_clock())
        await node.store.run_transaction(transitions.advance_schedule, RULE, observation)

    def passes_screening(self, site_name):
        return site_name != BAD_SITE_NAME

    async def screen_uploads(self, node):
        number = get_newest_round(await node.store.read_snapshot()).number
        names = node.store.snapshot.get_all(records.UPLOADS.select_round(number))
        if sum(map(self.passes_screening, names)) >= MIN_UPLOADS:
            screening = records.Screening(number, MIN_UPLOADS)
            revision = get_screening_revision(node.store.snapshot)
            await node.store.run_transaction(
                record_screening, screening, revision, self.read_agreed_clock()
            )

    async def publish_round(self, node):
        snapshot = await node.store.read_snapshot()
        if not (backlog := list_backlog(snapshot)):
            return
        number, version = backlog[0].number, publication.get_latest_version(snapshot) + 1
        digest = describe_inputs(snapshot, number)
        acknowledgements = await self.store_file((number, digest))
        manifest = Manifest(
            cluster_id="test",
            version=version,
            round=number,
            parent_version=version - 1,
            proxy_set="proxy",
            image_count=1,
            findings=[],
            sha256=digest,
            codes_sha256="",
            delta_sha256=None,
            coverage=[],
            privacy=PRIVACY,
            published_at=self.read_clock(),
        )
        teacher = records.Version(
            msgspec.Raw(msgspec.json.encode(manifest)), f"state-{number}", version - 1
        )
        await node.store.run_transaction(
            publication.publish_teacher, teacher, None, acknowledgements
        )

    async def archive_round(self, node):
        for round_ in list_rounds(await node.store.read_snapshot()):
            if round_.state == "published" and not round_.is_scan_finished:
                await node.store.run_transaction(finish_scan, round_.number, None, None)
        snapshot = await node.store.read_snapshot()
        if round_ := publication.find_archivable_round(snapshot):
            audit_names = set(snapshot.get_all(records.AUDIT_LOG))
            pointer = records.ArchivePointer(round_.number, 0, " ".join(sorted(audit_names)))
            copies = [await self.store_file((round_.number, "archive"))]
            await node.store.run_transaction(
                publication.archive_round, pointer, [], audit_names, [], copies
            )

    async def read_latest_version(self, node):
        seen_version = self.seen_version
        version = publication.get_latest_version(await node.store.read_snapshot())
        self.require(version >= seen_version, "a reader saw an older version")
        self.seen_version = max(self.seen_version, version)

    async def run_operator(self, _):
        store, now = self.generator.choice(self.nodes).store, self.read_clock()
        number = self.generator.choice(list_rounds(self.etcd.snapshot)[-2:]).number
        match self.generator.choice(["close", "abandon", "rotate"]):
            case "close":
                await store.run_transaction(transitions.close_round, number, RULE, "admin", now)
            case "abandon":
                await store.run_transaction(transitions.abandon_round, number, RULE, "admin", now)
            case "rotate":
                rotation = TokenRotation(self.generator.choice(SITE_NAMES), self.create_token())
                await store.run_transaction(enrolment.rotate_site_token, rotation, "admin", now)

    def check_commit(self, changes):
        """Check a transaction against the state that it is about to change."""
        self.is_command = any(c.key.startswith(records.AUDIT_LOG.prefix) for c in changes)
        newest_rounds = list_rounds(self.etcd.snapshot)[-1:]
        self.require(all(round_.is_open for round_ in newest_rounds), "no round was open")
        for change in changes:
            for table, check_change in [
                (records.UPLOADS, self.check_upload),
                (records.ROUNDS, self.check_round),
                (records.VERSIONS, self.check_teacher),
                (records.ARCHIVE, self.check_archive),
                (records.SITES, self.record_token),
            ]:
                if change.key.startswith(table.prefix):
                    value = change.value and msgspec.json.decode(
                        change.value, type=table.record_type
                    )
                    check_change(change.key.removeprefix(table.prefix), value)

    def record_token(self, name, site):
        self.tokens[name] = site.token_sha256

    def check_upload(self, name, upload):
        if upload is None:
            return
        snapshot, request = self.etcd.snapshot, self.requests[upload.attempt_id]
        number, site_name = request.round_number, request.site_name
        round_ = snapshot.get(records.ROUNDS, number)
        live = snapshot.get(records.ATTEMPTS.select_round(number), site_name) or []
        saved_keys = {other.key_digest for other in self.saved.values()}
        self.require(round_ and round_.state == "open", "a finished round got a receipt")
        self.require((number, site_name) not in self.saved, "a site counts twice in a round")
        self.require(request.idempotency_key not in saved_keys, "an upload counts in two rounds")
        self.require(any(a.id == upload.attempt_id for a in live), "an aborted attempt was saved")
        self.require(request.token_sha256 == self.tokens[site_name], "an old token saved an upload")
        self.check_copies((number, upload.attempt_id))
        self.saved[number, site_name] = upload

    def check_copies(self, name):
        """A node that is about to increment its epoch will scan for repairs after this commit."""
        copy_count = sum(name in node.files or node.is_increment_due for node in self.nodes)
        self.require(copy_count >= COPY_COUNT, "a commit has too few copies")

    def check_round(self, name, round_):
        previous = self.etcd.snapshot.get(records.ROUNDS, name)
        state = round_ and round_.state
        self.require(state in NEXT_STATES[previous and previous.state], "a round moved backwards")
        if previous is None:
            self.require(int(name) == self.counts["opened"] + 1, "a round opened twice")
            self.counts["opened"] += 1
        if state == "closed":
            names = {name for number, name in self.saved if number == round_.number}
            self.require(len(names) >= MIN_UPLOADS, "a round closed with too few uploads")
            if not self.is_command:
                self.check_scheduled_close(round_, names)
        period = timedelta(seconds=self.settings.round.period_seconds)
        if state == "open" and round_.number > 1 and period:
            self.require(not (round_.window_start - EPOCH) % period, "a window drifted")

    def check_scheduled_close(self, round_, site_names):
        now = get_true_time()
        self.require(round_.has_window_begun(now), "a round closed before its window")
        if len(site_names) < len(SITE_NAMES):
            self.counts["deadline"] += 1
            self.require(now >= round_.deadline, "a round closed before its deadline")
            honest_count = len(site_names - {BAD_SITE_NAME})
            self.require(honest_count >= MIN_UPLOADS, "a bad site's upload closed a round")

    def check_teacher(self, name, teacher):
        snapshot, manifest = self.etcd.snapshot, teacher.manifest
        self.counts["version"] += 1
        oldest_numbers = [round_.number for round_ in list_backlog(snapshot)[:1]]
        self.require(manifest.version == self.counts["version"], "a version was published twice")
        self.require(oldest_numbers == [manifest.round], "a round was published out of order")
        inputs = describe_inputs(snapshot, manifest.round)
        self.require(manifest.sha256 == inputs, "a teacher has other inputs than its round")
        self.check_copies((manifest.round, manifest.sha256))

    def check_archive(self, name, pointer):
        self.counts["archived"] += 1
        audit_names = " ".join(sorted(self.etcd.snapshot.get_all(records.AUDIT_LOG)))
        self.require(pointer.last_round == self.counts["archived"], "the archive skips a round")
        self.require(pointer.sha256 == audit_names, "an audit record was lost")


def get_true_time():
    return datetime(2030, 1, 1, tzinfo=UTC) + timedelta(seconds=asyncio.get_running_loop().time())


def describe_inputs(snapshot, round_number):
    parent = publication.get_latest_teacher(snapshot)
    uploads = snapshot.get_all(records.UPLOADS.select_round(round_number)).values()
    return f"{parent and parent.state_sha256} {sorted(upload.attempt_id for upload in uploads)}"

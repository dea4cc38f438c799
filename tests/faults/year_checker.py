"""Checks a SiteRecord across changes of the proxy set and keys, a retraction and a restore."""

import copy
from collections import Counter, defaultdict
from dataclasses import dataclass, field, replace
from itertools import pairwise

import msgspec
import numpy as np

from petrel.aggregation import Aggregator
from petrel.client.errors import HistoryForkError
from petrel.protocol.errors import ErrorCode
from petrel.protocol.messages import Manifest, Receipt
from petrel.protocol.signatures import decode_signed
from tests.admin.operator_support import SMALL_NETWORK_SETTINGS
from tests.admin.small_network import SHAPE, SITE_INDICES


@dataclass
class OperatorRecord:
    """What the operator's commands declared. `key_pairs` is by first round."""

    key_pairs: dict = field(default_factory=dict)
    withdrawn_ids: frozenset = frozenset()
    first_new_set_round: int = 0
    suspended_indices: tuple = ()
    suspended_rounds: range = range(0)
    abandoned_rounds: list = field(default_factory=list)
    lost_rounds: range = range(0)
    lost_versions: range = range(0)
    outage_start_time: float = 0.0
    outage_end_time: float = 0.0

    def get_key_pair(self, round_number):
        return self.key_pairs[max(first for first in self.key_pairs if first <= round_number)]


class SuspendingAggregator(Aggregator):
    """A suspension ignores a site's votes, and keeps the fault budgets of the whole roster."""

    suspended_indices = ()

    def _build_inputs(self, *arguments):
        inputs = super()._build_inputs(*arguments)
        is_active = ~np.isin(inputs.site_indices, self.suspended_indices)
        return replace(inputs, may_vote=inputs.may_vote & is_active[:, None])


def list_previous_indices(names, previous_names):
    indices = {name: index for index, name in enumerate(previous_names)}
    return np.array([indices.get(name, -1) for name in names])


def convert_values(values, source_set, target_set):
    """Reorder by name; a cell that `source_set` lacks is NaN."""
    rows = list_previous_indices(target_set.image_ids, source_set.image_ids)
    columns = list_previous_indices(target_set.findings, source_set.findings)
    return np.pad(values, (0, 1), constant_values=np.nan)[np.ix_(rows, columns)]


def check_failures(record, events):
    """A call may fail only before the first version, or because every disk was lost."""
    first_read_time = min(read.end_time for read in record.reads)
    for failure in record.failures:
        if failure.end_time < events.outage_start_time:
            assert getattr(failure.error, "code", None) is ErrorCode.NO_TEACHER, failure
            assert failure.start_time < first_read_time, failure
        elif failure.start_time > events.outage_end_time:
            assert isinstance(failure.error, HistoryForkError), failure


def check_receipts(record, events, final_receipts, teachers):
    """`final_receipts` is by (site index, round), for every round of the surviving history."""
    for key in (lambda r: (r.site, r.round), lambda r: (r.site, r.sha256)):
        [(value, count)] = Counter(key(u.receipt) for u in record.uploads).most_common(1)
        assert count == 1, f"{value} has {count} receipts"
    published_rounds = {teacher.round for teacher in teachers}
    for upload in record.uploads:
        receipt = upload.receipt
        public_key = events.get_key_pair(receipt.round).public_key
        decode_signed(msgspec.json.encode(receipt), Receipt, [public_key])
        if receipt.round in events.lost_rounds:
            continue
        stored = final_receipts[upload.site_index, receipt.round]
        assert msgspec.structs.replace(stored, round_state=None, teacher_version=None) == receipt
        if receipt.round <= teachers[-1].round:
            assert receipt.round in {*published_rounds, *events.abandoned_rounds}, receipt


def check_reads(record, events, teachers):
    manifests = {teacher.version: teacher.manifest for teacher in teachers}
    versions = []
    for read in record.reads:
        round_number = msgspec.json.decode(read.document, type=Manifest).round
        public_key = events.get_key_pair(round_number).public_key
        manifest = decode_signed(read.document, Manifest, [public_key])
        assert manifest.version in manifests or manifest.version in events.lost_versions
        assert manifests.setdefault(manifest.version, manifest) == manifest
        versions.append(manifest.version)
    versions, end_times = np.array(versions), np.array([read.end_time for read in record.reads])
    is_lost = np.array([int(version) in events.lost_versions for version in versions])
    for read, version in zip(record.reads, versions, strict=True):
        is_earlier = end_times < read.start_time
        if read.end_time >= events.outage_start_time:
            is_earlier &= ~is_lost
        assert version >= versions[is_earlier].max(initial=0), f"version {version} is stale"
    for earlier, later in pairwise(manifests[version] for version in sorted(manifests)):
        assert later.privacy.cumulative_rho >= earlier.privacy.cumulative_rho, later
        assert later.round > earlier.round or later.retractions != earlier.retractions, later


def check_versions(record, events, teachers):
    for parent, teacher in pairwise(teachers):
        assert teacher.manifest.parent_version == parent.version
        assert teacher.manifest.parent_signature == parent.manifest.signature
        is_first_restored = teacher.version == events.lost_versions.stop
        assert teacher.version == parent.version + 1 or is_first_restored
    for teacher in teachers:
        assert teacher.version not in events.lost_versions
        assert teacher.round not in [*events.lost_rounds, *events.abandoned_rounds]
        is_new = teacher.round >= events.first_new_set_round
        assert events.withdrawn_ids.isdisjoint(teacher.image_ids) == is_new
    by_version = {teacher.version: teacher for teacher in teachers}
    for seen in record.teachers:
        if seen.version not in events.lost_versions:
            stored = by_version[seen.version]
            expected = convert_values(stored.labels, stored.proxy_set, seen.proxy_set)
            assert seen.manifest == stored.manifest
            assert np.array_equal(seen.labels, expected, equal_nan=True), seen.version


def check_labels(record, events, teachers):
    """Recompute each version from the uploads that have a receipt for its round."""
    uploads = defaultdict(list)
    for upload in record.uploads:
        uploads[upload.receipt.round].append(upload)
    settings = {k: v for k, v in SMALL_NETWORK_SETTINGS.items() if k.startswith("aggregation.")}
    aggregator = SuspendingAggregator(len(SITE_INDICES), *SHAPE, settings=settings)
    snapshots, proxy_set = {}, teachers[0].proxy_set
    for teacher in teachers:
        retractions = teacher.manifest.retractions
        if retractions and retractions[-1].last_version == teacher.version - 1:
            aggregator = copy.deepcopy(snapshots[retractions[-1].restored_version])
        else:
            if teacher.proxy_set.id != proxy_set.id:
                aggregator.change_proxy_set(
                    list_previous_indices(teacher.image_ids, proxy_set.image_ids),
                    list_previous_indices(teacher.findings, proxy_set.findings),
                )
                proxy_set = teacher.proxy_set
            aggregator.version = teacher.version - 1
            aggregator._secret = bytes.fromhex(events.get_key_pair(teacher.round).cluster_secret)
            is_suspension = teacher.round in events.suspended_rounds
            aggregator.suspended_indices = events.suspended_indices if is_suspension else ()
            predictions = {
                upload.site_index: convert_values(upload.values, upload.proxy_set, proxy_set)
                for upload in uploads[teacher.round]
            }
            aggregator.combine_round(predictions, round_number=teacher.round)
        expected = aggregator.get_labels(include_provisional=True)
        assert np.array_equal(teacher.labels, expected, equal_nan=True), teacher.manifest
        snapshots[teacher.version] = copy.deepcopy(aggregator)
    assert np.isnan(teachers[-1].labels).mean() < 0.5

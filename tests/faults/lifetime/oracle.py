"""Recomputes the versions of a Record, across proxy sets, keys, retractions and recoveries."""

import copy
from dataclasses import replace

import numpy as np

from petrel.aggregation import Aggregator
from tests.admin.operator_support import SMALL_NETWORK_SETTINGS
from tests.admin.small_network import SHAPE, SITE_INDICES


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


def recompute_labels(record, uploads, secrets):
    """Yield the labels of each final teacher. `uploads` is by round, and `secrets` by teacher."""
    teachers = record.final_teachers
    settings = {k: v for k, v in SMALL_NETWORK_SETTINGS.items() if k.startswith("aggregation.")}
    aggregator = SuspendingAggregator(len(SITE_INDICES), *SHAPE, settings=settings)
    initial, snapshots, proxy_set = copy.deepcopy(aggregator), {}, teachers[0].proxy_set
    for teacher, secret in zip(teachers, secrets, strict=True):
        retractions = teacher.manifest.retractions
        if retractions and retractions[-1].last_version == teacher.manifest.parent_version:
            aggregator = copy.deepcopy(snapshots.get(retractions[-1].restored_version, initial))
            aggregator.round_number = teacher.round  # Even an empty state is then a parent.
        else:
            if teacher.proxy_set.id != proxy_set.id:
                aggregator.change_proxy_set(
                    list_previous_indices(teacher.image_ids, proxy_set.image_ids),
                    list_previous_indices(teacher.findings, proxy_set.findings),
                )
                proxy_set = teacher.proxy_set
            aggregator.version = teacher.manifest.parent_version or 0
            aggregator.secret = secret
            is_suspension = teacher.round in record.suspended_rounds
            aggregator.suspended_indices = record.suspended_indices if is_suspension else ()
            predictions = {
                upload.site_index: convert_values(upload.values, upload.proxy_set, proxy_set)
                for upload in uploads[teacher.round]
            }
            aggregator.combine_round(predictions, round_number=teacher.round)
        yield aggregator.get_labels(include_provisional=True)
        snapshots[teacher.version] = copy.deepcopy(aggregator)

"""An operator's array of reference labels names its proxy set once a recovery may have lost one."""

import numpy as np
import pytest

from petrel.protocol.errors import InvalidInputError
from tests.client.ordered_network import start_ordered_network


@pytest.mark.slow
def test_unnamed_labels_are_refused_after_a_restore_that_lost_their_set(tmp_path):
    with start_ordered_network(tmp_path) as ordered:
        first_set, backup = ordered.operator.download_proxy_set(), ordered.create_backup()
        lost_id = ordered.update_proxy_set()
        ordered.restore_backup(backup)
        labels = np.random.default_rng(0).integers(2, size=first_set.shape)
        for set_id in (None, lost_id):
            with pytest.raises(InvalidInputError, match="proxy_set_id"):
                ordered.operator.set_reference_labels(labels, set_id)
        report = ordered.operator.set_reference_labels(labels, first_set.id)
        assert report.image_count == first_set.image_count
        assert ordered.operator.set_reference_labels(None).image_count == 0

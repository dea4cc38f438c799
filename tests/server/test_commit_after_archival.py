"""A commit whose reply is lost is repeated so late that its round has left etcd."""

import sys
from concurrent.futures import ThreadPoolExecutor

from petrel.simulation.local_cluster import LocalCluster
from tests.admin.operator_support import (
    SMALL_NETWORK_SETTINGS,
    create_predictions,
    publish_round,
    upload_predictions,
    wait_until,
)

SHAPE = (100, 2)
LAUNCHER = """#!{python}
import sys
from petrel.cli.main import main
from petrel.etcd.store import MetadataStore
from petrel.metadata import records
from petrel.metadata.rounds import attempts

original = MetadataStore.run_optimistic_transaction

async def repeat_after_archival(store, decide, request, *arguments):
    if decide is attempts.commit_attempt and request.site_name == "delayed":
        await original(store, decide, request, *arguments)
        await store.wait_until([records.ROUNDS], lambda s: not s.get(records.ROUNDS, 1))
    return await original(store, decide, request, *arguments)

MetadataStore.run_optimistic_transaction = repeat_after_archival
main(sys.argv[3:])
"""


def test_site_gets_its_receipt_instead_of_round_closed(tmp_path):
    launcher = tmp_path / "launcher"
    launcher.write_text(LAUNCHER.format(python=sys.executable))
    launcher.chmod(0o755)
    with (
        ThreadPoolExecutor(1) as executor,
        LocalCluster(
            tmp_path / "cluster", 1, *SHAPE, SMALL_NETWORK_SETTINGS, None, launcher
        ) as cluster,
    ):
        delayed, *sites = cluster.add_sites(["delayed", *(f"site-{index}" for index in range(6))])
        receipt = executor.submit(upload_predictions, delayed, create_predictions(SHAPE, 6))
        wait_until(lambda: cluster.operator.get_round(1).upload_count)
        uploads = [(site, create_predictions(SHAPE, index)) for index, site in enumerate(sites)]
        for _ in range(2):
            publish_round(cluster.operator, uploads)
        assert (receipt.result().site, receipt.result().round) == ("delayed", 1)

"""A node whose disk hangs stays reachable, but must not be asked for what the others have."""

from petrel.provisioning.node_addresses import plan_addresses
from petrel.server.fragments.reader import FragmentRead, FragmentReader
from petrel.storage.fragment_store import AttemptKey
from tests.metadata.member_cluster import create_peer_certificates
from tests.metadata.test_log_protocol_model import LAYOUT
from tests.server.test_peers import create_peers, create_status


def test_read_avoids_a_holder_that_is_not_operational(tmp_path):
    read = FragmentRead(AttemptKey(1, "a"), LAYOUT.stripes[0], 0)
    addresses = plan_addresses(["localhost"] * (max(LAYOUT.holders) + 1), 7000)
    peers = create_peers(read.stripe.nodes[1], addresses, create_peer_certificates(tmp_path))
    peers.statuses = {i: create_status(i, is_operational=i != read.holder) for i in LAYOUT.holders}
    assert read.holder not in FragmentReader(peers)._select_sources(read)

"""Runs the `petrel` command after the patch that the first argument names.

The product has no test hooks. A patch is applied before the modules that use it are imported.
"""

import asyncio
import dataclasses
import itertools
import os
import random
import socket
import sys
from contextlib import suppress

from petrel import aggregation
from petrel.cli.main import main
from petrel.etcd.client import EtcdClient, EtcdError
from petrel.etcd.store import MetadataStore
from petrel.etcd.supervisor import member_rules, messages
from petrel.etcd.supervisor.etcd_admin import EtcdAdmin
from petrel.metadata.rounds import attempts
from petrel.protocol.errors import StorageFullError, UnavailableError
from petrel.rpc.peers import Peers
from petrel.server.listener import acceptor
from petrel.server.publishing import closed_round
from petrel.storage import disk
from petrel.storage.blob_store import BlobStore
from tests.faults.testbed.isolation import RUNTIME_DIRECTORY
from tests.faults.testbed.sync_delays import install_sync_filter

FAILED_WRITE_COUNT = 50
SO_MAX_PACING_RATE = 47
HOLD_POINT_PATH = RUNTIME_DIRECTORY / "hold-point"
HELD_PATH = RUNTIME_DIRECTORY / "held-node"


def replace_attribute(owner, name, replacement):
    """Raise AttributeError if the product has renamed the target, which would void the patch."""
    getattr(owner, name)
    setattr(owner, name, replacement)


def skip_fsync():
    replace_attribute(os, "fdatasync", lambda descriptor: None)


def intercept_syncs():
    install_sync_filter()


def ignore_idempotency_keys():
    replace_attribute(attempts, "find_saved_round", lambda *arguments: None)


def read_mirror_without_quorum():
    original = MetadataStore.read_snapshot

    async def read_snapshot(store):
        if not store.snapshot.revision:
            return await original(store)
        # A few seconds into a partition, the read no longer times out but is refused at once.
        with suppress(TimeoutError):
            async with asyncio.timeout(1):
                with suppress(UnavailableError):
                    return await original(store)
                await asyncio.Event().wait()
        return store.snapshot

    replace_attribute(MetadataStore, "read_snapshot", read_snapshot)


def keep_parent_shard():
    original = aggregation.combine_shard

    def combine_shard(inputs, statistics, noise_key, first_image_index, votes, parent_state, *rest):
        if first_image_index == 0 and parent_state.any():
            return parent_state.copy()
        return original(
            inputs, statistics, noise_key, first_image_index, votes, parent_state, *rest
        )

    replace_attribute(aggregation, "combine_shard", combine_shard)


def _select_uploads(select_rows, restore_rows):
    """`restore_rows` hides the defect from the site history, which would end the node."""
    from petrel.server.history import category_table

    build_categories = category_table.build_categories
    original = closed_round.load_closed_round

    def load_closed_round(*arguments):
        closed = original(*arguments)
        rows = select_rows(list(range(len(closed.uploads))))
        inputs = dataclasses.replace(
            closed.inputs,
            site_indices=[closed.inputs.site_indices[row] for row in rows],
            may_vote=closed.inputs.may_vote[rows],
            is_limited=closed.inputs.is_limited[rows],
        )
        uploads = [closed.uploads[row] for row in rows]
        return dataclasses.replace(closed, uploads=uploads, inputs=inputs)

    def build_restored_categories(snapshot, number, findings, codes, sparse_findings):
        rows = restore_rows(list(range(len(codes))))
        return build_categories(snapshot, number, findings, codes[rows], sparse_findings)

    replace_attribute(closed_round, "load_closed_round", load_closed_round)
    replace_attribute(category_table, "build_categories", build_restored_categories)


def skip_upload():
    _select_uploads(lambda rows: rows[:-1], lambda rows: [*rows, rows[-1]])


def count_upload_twice():
    _select_uploads(lambda rows: [*rows, rows[-1]], lambda rows: rows[:-1])


def coordinate_on_every_node():
    """Not a defect: safety must not depend on there being one coordinator."""
    replace_attribute(Peers, "get_coordinator", lambda peers: peers.node_index)


def stall_third_publication():
    """Not a defect: round 3 stays closed, with its site statistics recorded."""
    from petrel.server.publishing.publisher import Publisher

    original = Publisher._build_teacher

    async def build_teacher(publisher, workspace, *arguments):
        if workspace.closed.round.number == 3:
            await asyncio.Future()
        return await original(publisher, workspace, *arguments)

    replace_attribute(Publisher, "_build_teacher", build_teacher)


def fail_statistics_writes():
    """Not a defect: the first writes of site statistics fail. Each combined shard prints a line."""
    original_write, original_combine = BlobStore.write_blob, aggregation.combine_shard
    write_counter = itertools.count()

    def write_blob(store, kind, *arguments):
        if kind == "statistics" and next(write_counter) < FAILED_WRITE_COUNT:
            raise StorageFullError("the disk is full")
        return original_write(store, kind, *arguments)

    def combine_shard(*arguments):
        print("shard combined", flush=True)
        return original_combine(*arguments)

    replace_attribute(BlobStore, "write_blob", write_blob)
    replace_attribute(aggregation, "combine_shard", combine_shard)


def stall_first_coordinator():
    """Not a defect: node 0 never asks for the sync. Each combined shard prints a line."""
    from petrel.server.publishing.publisher import Publisher

    original_sync, original_combine = Publisher._sync_teacher, aggregation.combine_shard

    async def sync_teacher(publisher, *arguments):
        if publisher._peers.node_index == 0:
            await asyncio.Future()
        return await original_sync(publisher, *arguments)

    def combine_shard(*arguments):
        print("shard combined", flush=True)
        return original_combine(*arguments)

    replace_attribute(Publisher, "_sync_teacher", sync_teacher)
    replace_attribute(aggregation, "combine_shard", combine_shard)


def encode_slice_unequally():
    """Not a defect: each node's first copy of shard 3 ends in its own skippable Zstandard frame."""
    from petrel.server.publishing.teacher_assembly import TeacherAssembly

    original, counter = TeacherAssembly.add_slice, itertools.count()

    def add_slice(build, shard_index, teacher_slice):
        if shard_index == 3 and next(counter) == 0:
            print("fault injected", flush=True)
            frame = bytes.fromhex("502a4d1808000000") + os.urandom(8)
            # The owner's copy is what the other nodes receive, so theirs have both frames.
            teacher_slice.parts["residuals"] = bytes(teacher_slice.parts["residuals"]) + frame
        original(build, shard_index, teacher_slice)

    replace_attribute(TeacherAssembly, "add_slice", add_slice)


def lose_accepted_slice():
    """Not a defect: each node accepts shard 3 once without keeping it, as if it had restarted."""
    from petrel.server.publishing.round_jobs import RoundJobs

    original, counter = RoundJobs.store_slice, itertools.count()

    async def store_slice(jobs, header, payload):
        if header.shard_index == 3 and next(counter) == 0:
            print("fault injected", flush=True)
            return [], ()
        return await original(jobs, header, payload)

    replace_attribute(RoundJobs, "store_slice", store_slice)


def fail_first_teacher_syncs():
    """Not a defect: each node fails to sync the codes twice."""
    original, counter = BlobStore.commit, itertools.count()

    def commit(store, writer, kind, round_number):
        if kind == "codes" and next(counter) < 2:
            print("fault injected", flush=True)
            raise StorageFullError("the disk is full")
        return original(store, writer, kind, round_number)

    replace_attribute(BlobStore, "commit", commit)


def lose_transaction_replies():
    """Not a defect: a third of the transactions report a timeout, and commit before or after it."""
    original = EtcdClient.call
    delayed_calls = set()

    async def call_later(client, method, request):
        await asyncio.sleep(random.expovariate(5))
        with suppress(EtcdError):
            await original(client, method, request)

    async def call(client, method, request, *arguments, **keywords):
        if method != "kv/txn" or random.random() > 1 / 3:
            return await original(client, method, request, *arguments, **keywords)
        if random.random() < 0.5:
            await original(client, method, request, *arguments, **keywords)
        else:
            task = asyncio.create_task(call_later(client, method, request))
            delayed_calls.add(task)
            task.add_done_callback(delayed_calls.discard)
        raise EtcdError("etcd kv/txn failed: TimeoutError")

    replace_attribute(EtcdClient, "call", call)


def exit_after_voter_removal():
    """Not a defect: the node dies before its member has synced that the removal is committed."""
    original = EtcdAdmin.remove_member

    async def remove_member(admin, member_id):
        await original(admin, member_id)
        os._exit(1)

    replace_attribute(EtcdAdmin, "remove_member", remove_member)


def shorten_dead_node_timeout():
    """Not a defect: a silent node becomes absent after seconds instead of minutes."""
    replace_attribute(messages, "DEAD_NODE_SECONDS", 8)
    replace_attribute(member_rules, "DEAD_NODE_INTERVAL_SECONDS", 1)


def reduce_disk_reserve():
    """Not a defect: a small teacher exceeds the fixed reserve, as one of 10**9 cells does."""
    replace_attribute(disk, "MAX_RESERVE_BYTES", 4 * 2**20)


def limit_download_rate():
    """Not a defect: the kernel paces each public connection at 1 MB/s."""
    original = acceptor.create_public_socket

    def create_public_socket(*arguments):
        listening_socket = original(*arguments)
        listening_socket.setsockopt(socket.SOL_SOCKET, SO_MAX_PACING_RATE, 10**6)
        return listening_socket

    replace_attribute(acceptor, "create_public_socket", create_public_socket)


def hold_voter_changes():
    """Not a defect: stall `before` or `after` a promotion or removal, as HOLD_POINT_PATH says.

    The stalled node writes its index to HELD_PATH.
    """
    node_index = sys.argv[4].rpartition("-")[2]

    async def hold_at(point):
        with suppress(FileNotFoundError):
            if HOLD_POINT_PATH.read_text() == point:
                HELD_PATH.write_text(node_index)
                await asyncio.Event().wait()

    def wrap_request(original):
        async def send_request(admin, member_id):
            await hold_at("before")
            await original(admin, member_id)
            await hold_at("after")

        return send_request

    for name in ("promote_member", "remove_member"):
        replace_attribute(EtcdAdmin, name, wrap_request(getattr(EtcdAdmin, name)))


if __name__ == "__main__":
    globals()[sys.argv[1]]()
    main(sys.argv[2:])

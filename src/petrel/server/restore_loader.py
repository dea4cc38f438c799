"""The first start of a cluster that was restored from a backup."""

import hashlib
import secrets
from datetime import datetime

import msgspec
import structlog

from petrel.etcd.store import MetadataStore
from petrel.etcd.task_store import TaskStore
from petrel.metadata import records
from petrel.metadata.recovery import restoration
from petrel.metadata.recovery.recoveries import HISTORY_ID_BYTES
from petrel.metadata.rounds.queries import RoundRule
from petrel.protocol.errors import UnavailableError
from petrel.server.config import NodeConfig
from petrel.storage.data_directory import DataDirectory

logger = structlog.get_logger()


async def load_restore_plan(
    config: NodeConfig, data: DataDirectory, store: MetadataStore, rule: RoundRule, now: datetime
) -> None:
    """Return once the restored cluster exists. Raises ApiError."""
    path = data.restore_plan_path
    if (await store.read_snapshot()).get(records.CLUSTER) is None:
        content = path.read_bytes() if path.exists() else b""
        if hashlib.sha256(content).hexdigest() != config.restore_id:
            raise UnavailableError(
                f"no node has loaded the backup yet, and {path} is missing or damaged; copy "
                "data/ of the restored node directory"
            )
        plan = msgspec.msgpack.decode(content, type=restoration.RestorePlan)
        for batch in restoration.split_batches(plan):
            await store.run_transaction(restoration.load_batch, plan, batch)
        history_id = secrets.token_hex(HISTORY_ID_BYTES)
        for task in plan.list_tasks():
            await TaskStore(store, task).run_transaction(
                restoration.finish_restore, plan, history_id, config.first_membership, rule, now
            )
        logger.info("backup restored", last_lost_version=plan.lost.last_version)
    path.unlink(missing_ok=True)

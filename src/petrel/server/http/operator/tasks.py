"""The operator API for tasks."""

from dataclasses import dataclass

from petrel.etcd.store import MetadataStore
from petrel.metadata import records
from petrel.metadata.cluster import tasks
from petrel.metadata.cluster.task_views import list_task_snapshots
from petrel.metadata.rounds.queries import RoundRule
from petrel.protocol.operator.tasks import NewTask, TaskDetails, TaskSelection
from petrel.server.http.access import Caller
from petrel.server.http.operator.actions import OperatorActions, operator_route


@dataclass(frozen=True)
class TaskHandlers:
    store: MetadataStore
    rule: RoundRule
    actions: OperatorActions

    @operator_route("GET", "tasks")
    async def list_tasks(self) -> list[TaskDetails]:
        """Every task, the default one first. The others have its routes under /v1/tasks/NAME."""
        return list(map(tasks.describe_task, list_task_snapshots(await self.store.read_snapshot())))

    @operator_route("GET", "tasks/lost")
    async def list_lost_tasks(self) -> dict[str, float]:
        """The estimated privacy loss (rho) of each task that a restore or a rollback has lost."""
        return dict((await self.store.read_snapshot()).get_all(records.LOST_TASKS))

    @operator_route("POST", "tasks")
    async def add_task(self, caller: Caller, body: NewTask) -> TaskDetails:
        """Add a task. An update to its own proxy set then supplies the image IDs."""
        await self.actions.run_action(caller, tasks.add_task, body, self.rule)
        return tasks.describe_task(self.store.snapshot.select_task(body.name))

    @operator_route("POST", "tasks/close")
    async def close_task(self, caller: Caller, body: TaskSelection) -> TaskDetails:
        """Abandon a task's open round, and refuse its uploads for ever. Its versions stay."""
        await self.actions.run_action(caller, tasks.close_task, body, self.rule)
        return tasks.describe_task(self.store.snapshot.select_task(body.name))

"""What the status of one task says about the others, and the --task of its remedies."""

from collections.abc import Iterator

from msgspec.structs import replace

from petrel.protocol.operator.problems import ClusterProblem
from petrel.protocol.operator.status import ClusterStatus
from petrel.protocol.tasks import add_task_option


def find_task_problems(status: ClusterStatus) -> Iterator[ClusterProblem]:
    for task in status.tasks:
        if task.closed_at:
            continue
        if task.needs_recovery and task.name != status.task:
            yield ClusterProblem(
                f"task_recovery_{task.name}",
                "critical",
                f"The task {task.name} has stopped after a restore or a rollback",
                [],
                "Each task is recovered separately. Its status has the steps.",
                [f"petrel status --task {task.name}"],
            )
        elif not task.has_newest_keys and not task.needs_recovery:
            yield ClusterProblem(
                f"task_keys_{task.name}",
                "warning",
                f"The task {task.name} still uses retired keys",
                ["A rotation of the keys was interrupted."],
                "Repeat the rotation.",
                ["petrel cluster rotate-keys CLUSTER_DIRECTORY"],
            )


def qualify_commands(problem: ClusterProblem, task: str) -> ClusterProblem:
    """Without --task, a remedy would change the default task."""
    return replace(
        problem,
        details=[add_task_option(detail, task) for detail in problem.details],
        remedy=add_task_option(problem.remedy, task),
        commands=[add_task_option(command, task) for command in problem.commands],
    )

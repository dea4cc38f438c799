"""Pure functions from the cluster's status to its problems, for the CLI and the dashboard."""

from collections.abc import Iterable
from datetime import datetime
from typing import get_args

from petrel.protocol.operator.problems import ClusterProblem, Severity
from petrel.protocol.operator.status import ClusterStatus
from petrel.server.http.operator.enrolments import Enrolment
from petrel.server.http.operator.problems.nodes import find_node_problems
from petrel.server.http.operator.problems.rounds import find_round_problems
from petrel.server.http.operator.problems.sites import find_site_problems
from petrel.server.http.operator.problems.tasks import find_task_problems, qualify_commands
from petrel.server.http.operator.problems.teachers import find_teacher_problems


def list_problems(
    status: ClusterStatus,
    enrolment: Enrolment,
    oldest_close_time: datetime | None,
    other_problems: Iterable[ClusterProblem] = (),
) -> list[ClusterProblem]:
    """Return the problems, the most severe first.

    `oldest_close_time` is that of the unpublished rounds.
    """
    problems = [*find_node_problems(status), *find_round_problems(status, oldest_close_time)]
    if not any(task.closed_at for task in status.tasks if task.name == status.task):
        problems += find_teacher_problems(status, enrolment)
        problems += find_site_problems(status, enrolment)
    problems += [*other_problems, *find_task_problems(status)]
    problems = [qualify_commands(problem, status.task) for problem in problems]
    return sorted(problems, key=lambda problem: get_args(Severity).index(problem.severity))

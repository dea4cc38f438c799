"""Pure functions from the cluster's status to its problems, for the CLI and the dashboard."""

from collections.abc import Iterable, Mapping, Sequence
from datetime import datetime
from typing import get_args

from petrel.protocol.admin_messages import ClusterStatus
from petrel.protocol.cluster_problems import ClusterProblem, Severity
from petrel.server.http.operator.enrolments import Enrolment
from petrel.server.http.operator.problems.nodes import find_node_problems
from petrel.server.http.operator.problems.rounds import find_round_problems
from petrel.server.http.operator.problems.sites import find_site_problems
from petrel.server.http.operator.problems.teachers import find_teacher_problems


def list_problems(
    status: ClusterStatus,
    enrolment: Enrolment,
    categories: Mapping[str, Sequence[str]],
    oldest_close_time: datetime | None,
    other_problems: Iterable[ClusterProblem] = (),
) -> list[ClusterProblem]:
    """Return the problems, the most severe first.

    `categories` is that of the latest version, by site name. `oldest_close_time` is that of the
    unpublished rounds.
    """
    problems = [
        *find_node_problems(status),
        *find_round_problems(status, oldest_close_time),
        *find_teacher_problems(status, enrolment.findings),
        *find_site_problems(enrolment, categories),
        *other_problems,
    ]
    return sorted(problems, key=lambda problem: get_args(Severity).index(problem.severity))

"""The problems of sites. A correlated group is none: honest sites that share a model form one."""

import shlex
from collections.abc import Iterator, Mapping, Sequence

from petrel.protocol.cluster_problems import ClusterProblem
from petrel.server.http.operator.enrolments import Enrolment
from petrel.server.http.operator.problems.wording import (
    format_count,
    format_names,
)


def find_site_problems(
    enrolment: Enrolment, categories: Mapping[str, Sequence[str]]
) -> Iterator[ClusterProblem]:
    def list_active_sites(*selected: str) -> list[str]:
        names = (site.name for site in enrolment.sites if site.state == "active")
        return [name for name in names if not set(selected).isdisjoint(categories.get(name, ()))]

    if names := list_active_sites("constant", "uncorrelated"):
        yield ClusterProblem(
            "ignored_sites",
            "notice",
            f"Some votes of {format_count(len(names), 'site')} are ignored",
            [format_names(names), "Their scores do not vary, or do not follow the consensus."],
            "If it lasts, ask each site to run `petrel report` and `petrel validate`.",
            [_format_command("petrel site categories", names)],
        )
    if names := [site.name for site in enrolment.sites if site.state == "suspended"]:
        yield ClusterProblem(
            "suspended_sites",
            "notice",
            f"{format_count(len(names), 'site')} {'is' if len(names) == 1 else 'are'} suspended",
            [format_names(names), "Their votes are ignored in rounds that close from now on."],
            "Resume each site once its uploads are correct.",
            [_format_command("petrel site resume", names)],
        )
    if names := enrolment.outdated_site_names:
        yield ClusterProblem(
            "outdated_sites",
            "notice",
            f"The new proxy set is not accepted by {format_count(len(names), 'site')}",
            [format_names(names), "They abstain on its added images and findings."],
            "Ask each site to score the new set, and then to run `petrel proxy-set accept`.",
        )


def _format_command(command: str, names: Sequence[str]) -> str:
    return f"{command} {shlex.join(names)}"

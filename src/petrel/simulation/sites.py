"""Simulated sites that train, upload through the SDK, download the teacher and distill from it."""

import time
from collections.abc import Sequence
from contextlib import ExitStack
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Self

import numpy as np
from numpy.typing import NDArray
from threadpoolctl import threadpool_limits

from petrel.client.errors import NotSavedError
from petrel.client.network.background import run_in_background
from petrel.client.operator import OperatorClient
from petrel.client.site import Client
from petrel.client.teachers.teacher import Teacher
from petrel.protocol.errors import PetrelError
from petrel.protocol.tasks import DEFAULT_TASK
from petrel.simulation.corruption import corrupt_predictions, get_fault_name
from petrel.simulation.enrolment import derive_site_credentials, enrol_sites
from petrel.simulation.metrics import compute_accuracy
from petrel.simulation.populations import Population, Site
from petrel.simulation.results import ModelScore, RoundResult, SiteResult

SITE_PREFIX = "simulated"
MAX_EVALUATED_IMAGE_COUNT = 50_000

Probabilities = NDArray[np.float16]


def enrol_population(operator: OperatorClient, population: Population) -> None:
    """Enrol every site, approved for the findings that it has labels for. Idempotent."""
    findings = np.array(operator.get_proxy_set().findings)
    enrol_sites(
        operator, _get_site_prefix(operator), [findings[row].tolist() for row in population.rosters]
    )


@dataclass(frozen=True)
class Exchange:
    receipt_latency_seconds: float | None
    teacher: Teacher
    teacher_held_at: float


class SiteSimulation:
    """Some sites of a population. Entering the context trains each on its private data alone."""

    def __init__(
        self,
        operator: OperatorClient,
        population: Population,
        site_indices: Sequence[int],
        state_directory: Path,
        timeout_seconds: float,
    ) -> None:
        self._operator = operator
        self._population = population
        self._site_indices = site_indices
        self._state_directory = state_directory
        self._timeout_seconds = timeout_seconds
        self.last_uploads: list[Probabilities] = []

    def __enter__(self) -> Self:
        with ExitStack() as stack:
            stack.enter_context(threadpool_limits(1))
            self._clients = [
                stack.enter_context(self._create_client(index)) for index in self._site_indices
            ]
            # Downloads the image IDs now, so that no receipt latency includes them.
            proxy_set_id = self._operator.get_proxy_set().id
            for client in self._clients:
                client.proxy_set_id = proxy_set_id
                client.get_proxy_set()
            self._sites = list(map(self._population.train_site, self._site_indices))
            self._alone_scores = list(map(self._score_model, self._sites))
            self._exit_stack = stack.pop_all()
        return self

    def __exit__(self, *exception_info: object) -> None:
        self._exit_stack.close()

    def run_round(self, round_number: int, start_time: float = 0) -> RoundResult:
        """Predict, upload from `start_time` on, wait for the teacher, and distill from it."""
        self.last_uploads = uploads = list(map(self._predict_upload, self._sites))
        time.sleep(max(0, start_time - time.time()))
        futures = [
            run_in_background(partial(self._exchange_labels, client, upload, round_number))
            for client, upload in zip(self._clients, uploads, strict=True)
        ]
        exchanges = [future.result() for future in futures]
        teachers = [exchange.teacher for exchange in exchanges]
        student_scores = list(map(self._distill_site, self._sites, teachers))
        teacher_aurocs = self._score_labels(teachers[0].labels)
        # Requested last, so that it does not compete with the downloads of other machines.
        close_time = self.get_close_time(round_number)
        site_results = [
            SiteResult(
                site_index,
                get_fault_name(self._population, site_index),
                exchange.receipt_latency_seconds,
                round(exchange.teacher_held_at - close_time, 3),
                alone_score,
                student_score,
            )
            for site_index, exchange, alone_score, student_score in zip(
                self._site_indices, exchanges, self._alone_scores, student_scores, strict=True
            )
        ]
        return RoundResult(
            round_number,
            teachers[0].version,
            teachers[0].manifest.codes_sha256,
            teachers[0].manifest.coverage,
            teacher_aurocs,
            self._score_plain_mean(uploads),
            site_results,
        )

    def get_close_time(self, round_number: int) -> float:
        closed_at = self._operator.get_round(round_number).closed_at
        assert closed_at is not None, "a round with a teacher is closed"
        return closed_at.timestamp()

    def _create_client(self, site_index: int) -> Client:
        prefix = _get_site_prefix(self._operator)
        credentials = derive_site_credentials(self._operator.credentials, prefix, site_index)
        return Client(
            credentials,
            state_directory=self._state_directory / credentials.name,
            retry_seconds=self._timeout_seconds,
            task=self._operator.task,
        )

    def _predict_upload(self, site: Site) -> Probabilities:
        """Abstain outside the roster, where votes are ignored."""
        upload = corrupt_predictions(self._population, site.site_index, site.predict())
        upload[:, ~self._population.rosters[site.site_index]] = np.nan
        return upload

    def _exchange_labels(
        self, client: Client, upload: Probabilities, round_number: int
    ) -> Exchange:
        receipt_latency_seconds = self._time_upload(client, upload, round_number)
        teacher = client.wait_for_teacher(round_number, self._timeout_seconds)
        if teacher.round != round_number:
            raise PetrelError(f"round {teacher.round} was published before {round_number} was read")
        return Exchange(receipt_latency_seconds, teacher, time.time())

    def _time_upload(
        self, client: Client, upload: Probabilities, round_number: int
    ) -> float | None:
        """Return the receipt latency in seconds, or None if the round closed first."""
        current = client.get_current_round()
        if current.round == round_number and current.state == "scheduled":
            time.sleep(max(0, (current.opens_at - current.server_time).total_seconds()))
        started_at = time.monotonic()
        try:
            client.upload_predictions(
                upload,
                round_number=round_number,
                wait_seconds=self._timeout_seconds,
                should_validate=False,
            )
        except NotSavedError:
            if self._operator.get_round(round_number).state == "open":
                raise
            return None
        return round(time.monotonic() - started_at, 3)

    def _distill_site(self, site: Site, teacher: Teacher) -> ModelScore:
        site.distill(teacher.labels)
        return self._score_model(site)

    def _score_model(self, site: Site) -> ModelScore:
        aurocs = site.evaluate().auroc
        own_aurocs = aurocs[self._population.rosters[site.site_index]]
        return ModelScore(round(float(aurocs.mean()), 4), round(float(own_aurocs.mean()), 4))

    def _score_labels(self, labels: NDArray[np.floating]) -> list[float]:
        rows = slice(MAX_EVALUATED_IMAGE_COUNT)
        aurocs = compute_accuracy(labels[rows], self._population.proxy_set[1][rows]).auroc
        return [round(auroc, 4) for auroc in aurocs.tolist()]

    def _score_plain_mean(self, uploads: list[Probabilities]) -> list[float] | None:
        """Return None unless this process has every upload."""
        if len(uploads) < self._population.site_count:
            return None
        votes = np.stack([upload[:MAX_EVALUATED_IMAGE_COUNT] for upload in uploads])
        with np.errstate(invalid="ignore"):
            means = np.nansum(votes, axis=0, dtype=np.float32) / (~np.isnan(votes)).sum(axis=0)
        return self._score_labels(means)


def _get_site_prefix(operator: OperatorClient) -> str:
    """A site's name is unique in the cluster."""
    return SITE_PREFIX if operator.task == DEFAULT_TASK else f"{SITE_PREFIX}-{operator.task}"

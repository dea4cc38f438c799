"""The interface between the agent and a site's model."""

import importlib
import sys
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Protocol, runtime_checkable

from petrel.client.agent.steps import AgentMode
from petrel.client.proxy_set import ProxySet
from petrel.client.teachers.teacher import Teacher
from petrel.protocol.errors import PetrelError

METHOD_NAMES = ("predict", "distill", "evaluate", "save", "load")


@dataclass(frozen=True)
class Evaluation:
    """A score, and the same metric on bootstrap resamples of the validation data.

    Every call must use the same resamples, so that two models' scores are paired.
    """

    score: float
    resampled_scores: Sequence[float] = ()


@dataclass(frozen=True)
class DetailedEvaluation(Evaluation):
    """The built-in learner's, whose validation data can change while the agent runs.

    Unless `is_validated`, that data gives every model the same score.
    """

    validation_digest: str = ""
    warnings: Sequence[str] = ()
    is_validated: bool = True


@runtime_checkable
class Learner(Protocol):
    """A site's model, in any framework. A new instance holds the model that the site starts with.

    After any exception, the agent calls `load` before it uses the instance again. An optional
    method `describe_model()` returns a JSON object for `provenance.json`.
    """

    def predict(self, proxy_set: ProxySet) -> Any:
        """Return the scores on the proxy set, in any form that `upload_predictions` accepts.

        In a partial round, `proxy_set` has only the round's images. They are the rows
        `whole_set_rows` of its `whole_set`, whose scores are accepted too.
        """

    def distill(self, teacher: Teacher) -> None:
        """Train on the teacher and on private data."""

    def evaluate(self) -> float | Evaluation:
        """Return a score on private validation data; higher is better."""

    def save(self, directory: Path) -> None:
        """Write all that `load` needs into `directory`, which exists and is empty."""

    def load(self, directory: Path) -> None:
        """Return to the state that `save` wrote."""


class LearnerError(PetrelError):
    """The site's class cannot be used, or one of its methods failed."""


class NoVoteError(PetrelError):
    """The built-in learner abstains on every finding."""


@contextmanager
def translate_learner_errors(description: str, remedy: str = "") -> Iterator[None]:
    """Also translate SystemExit, which would end the agent with the learner's exit status."""
    try:
        yield
    except KeyboardInterrupt:
        raise
    except BaseException as error:
        raise LearnerError(
            f"{description} failed: {type(error).__name__}: {error}{remedy}"
        ) from error


def create_learner(name: str, mode: AgentMode = AgentMode.TRAIN) -> Learner:
    """Import and construct `MODULE:CLASS`, also from the working directory."""
    module_name, _, class_name = name.partition(":")
    if not (class_name.isidentifier() and all(map(str.isidentifier, module_name.split(".")))):
        raise LearnerError(f"the learner is {name!r}; expected MODULE:CLASS, as in model:Learner")
    sys.path.insert(0, str(Path.cwd()))
    sys.argv = [module_name]  # A training script's `parse_args()` must not get the agent's options.
    with translate_learner_errors(f"importing {name}"):
        learner_class = getattr(importlib.import_module(module_name), class_name)
    method_names = ["predict"] if mode is AgentMode.PREDICT_ONLY else METHOD_NAMES
    if missing := [method for method in method_names if not hasattr(learner_class, method)]:
        raise LearnerError(f"{name} lacks the methods {', '.join(missing)} of petrel.Learner")
    with translate_learner_errors(f"{name}()"):
        learner: Learner = learner_class()
    return learner

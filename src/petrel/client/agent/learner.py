"""The interface between the agent and a site's model."""

import importlib
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any, Protocol, runtime_checkable

from petrel.client.proxy_set import ProxySet
from petrel.client.teacher import Teacher
from petrel.protocol.errors import PetrelError

METHOD_NAMES = ("predict", "distill", "evaluate", "save", "load")


@runtime_checkable
class Learner(Protocol):
    """A site's model, in any framework. A new instance holds the model that the site starts with.

    After any exception, the agent calls `load` before it uses the instance again.
    """

    def predict(self, proxy_set: ProxySet) -> Any:
        """Return the scores on the proxy set, in any form that `upload_predictions` accepts."""

    def distill(self, teacher: Teacher) -> None:
        """Train on the teacher and on private data."""

    def evaluate(self) -> float:
        """Return a score on private validation data; higher is better."""

    def save(self, directory: Path) -> None:
        """Write all that `load` needs into `directory`, which exists and is empty."""

    def load(self, directory: Path) -> None:
        """Return to the state that `save` wrote."""


class LearnerError(PetrelError):
    """The site's class cannot be used, or one of its methods failed."""


@contextmanager
def translate_learner_errors(description: str, remedy: str = "") -> Iterator[None]:
    try:
        yield
    except Exception as error:
        raise LearnerError(
            f"{description} failed: {type(error).__name__}: {error}{remedy}"
        ) from error


def create_learner(name: str) -> Learner:
    """Import and construct `MODULE:CLASS`, also from the working directory."""
    module_name, _, class_name = name.partition(":")
    if not (class_name.isidentifier() and all(map(str.isidentifier, module_name.split(".")))):
        raise LearnerError(f"the learner is {name!r}; expected MODULE:CLASS, as in model:Learner")
    sys.path.insert(0, str(Path.cwd()))
    with translate_learner_errors(f"importing {name}"):
        learner_class = getattr(importlib.import_module(module_name), class_name)
    if missing := [method for method in METHOD_NAMES if not hasattr(learner_class, method)]:
        raise LearnerError(f"{name} lacks the methods {', '.join(missing)} of petrel.Learner")
    with translate_learner_errors(f"{class_name}()"):
        learner: Learner = learner_class()
    return learner

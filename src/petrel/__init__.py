"""Petrel: federated distillation without moving scans or weights."""

import importlib
from typing import TYPE_CHECKING, Any

if TYPE_CHECKING:
    from petrel.client.agent.learner import Evaluation, Learner
    from petrel.client.errors import (
        ArrayOrderError,
        HistoryForkError,
        NotSavedError,
        OutcomeUnknownError,
        PredictionError,
        RoundAbandonedError,
        TeacherTimeoutError,
    )
    from petrel.client.site import Client
    from petrel.client.teachers.teacher import Teacher
    from petrel.protocol.errors import PetrelError

__all__ = [
    "ArrayOrderError",
    "Client",
    "Evaluation",
    "HistoryForkError",
    "Learner",
    "NotSavedError",
    "OutcomeUnknownError",
    "PetrelError",
    "PredictionError",
    "RoundAbandonedError",
    "Teacher",
    "TeacherTimeoutError",
]


def __getattr__(name: str) -> Any:
    """Import on first use, so that `petrel --help` does not load NumPy."""
    if name not in __all__:
        raise AttributeError(f"module 'petrel' has no attribute {name!r}")
    module_names = {
        "Client": "site",
        "Evaluation": "agent.learner",
        "Learner": "agent.learner",
        "Teacher": "teachers.teacher",
    }
    module_name = module_names.get(name, "errors")
    return getattr(importlib.import_module(f"petrel.client.{module_name}"), name)

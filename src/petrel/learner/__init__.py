"""The built-in learner: linear heads on the cached embeddings of a frozen backbone."""

import os
from collections.abc import Iterator
from contextlib import contextmanager

from petrel.protocol.errors import PetrelError

# Both libraries report usage to their vendors by default, and read these variables on import.
os.environ["ORT_DISABLE_TELEMETRY"] = "1"
os.environ["HF_HUB_DISABLE_TELEMETRY"] = "1"


class ModelError(PetrelError):
    """A model cannot be found, converted or run."""


@contextmanager
def require_learner_extra() -> Iterator[None]:
    """Wrap the imports of this package's modules, whose dependencies are optional."""
    try:
        yield
    except ModuleNotFoundError as error:
        raise PetrelError(
            f"the built-in learner needs the module {error.name}; install the extra "
            "petrel-distill-client[learner] or petrel-distill[learner]"
        ) from error

"""Arrays that take long to compute, in the user's cache directory."""

import fcntl
from collections.abc import Callable

import numpy as np
from platformdirs import user_cache_path

CACHE_DIRECTORY = user_cache_path("petrel") / "accuracy"


def load_or_compute(name: str, compute: Callable[[], np.ndarray]) -> np.ndarray:
    """Return the read-only array `name`. Of concurrent callers, one computes it."""
    path = CACHE_DIRECTORY / f"{name}.npy"
    if not path.exists():
        path.parent.mkdir(parents=True, exist_ok=True)
        with path.with_suffix(".lock").open("w") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            if not path.exists():
                np.save(path.with_suffix(".partial.npy"), compute())
                path.with_suffix(".partial.npy").rename(path)
    return np.asarray(np.load(path, mmap_mode="r"))

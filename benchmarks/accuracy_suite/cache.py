"""Values that take long to compute, in the user's cache directory."""

import fcntl
import pickle
from collections.abc import Callable
from typing import Any

import numpy as np
from platformdirs import user_cache_path

CACHE_DIRECTORY = user_cache_path("petrel") / "accuracy"


def load_or_compute(name: str, compute: Callable[[], Any]) -> Any:
    """Return the value of the file `name`. Of concurrent callers, one computes it.

    A name that ends in `.npy` holds an array, which is mapped read-only.
    """
    path = CACHE_DIRECTORY / name
    is_array = path.suffix == ".npy"
    if not path.exists():
        path.parent.mkdir(parents=True, exist_ok=True)
        partial_path = path.with_suffix(".partial")
        with partial_path.open("ab") as file:
            fcntl.flock(file, fcntl.LOCK_EX)
            if path.exists():
                partial_path.unlink(missing_ok=True)
            else:
                file.truncate(0)
                np.save(file, compute()) if is_array else pickle.dump(compute(), file)
                file.flush()
                partial_path.rename(path)
    return np.asarray(np.load(path, mmap_mode="r")) if is_array else pickle.loads(path.read_bytes())

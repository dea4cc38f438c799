"""Values that take long to compute, in the user's cache directory."""

import fcntl
import hashlib
import pickle
from collections.abc import Callable
from functools import cache
from pathlib import Path
from typing import Any

import numpy as np
from platformdirs import user_cache_path

import petrel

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


@cache
def hash_rule_source() -> str:
    """Identify the combining rule of the running interpreter."""
    root = Path(petrel.__file__).parent
    names = ("aggregation_settings", "codes", "votes")
    paths = [*root.glob("aggregation/**/*.*"), *(root / f"protocol/{name}.py" for name in names)]
    sources = [path.read_bytes() for path in sorted(paths) if path.suffix in (".py", ".c", ".h")]
    return hashlib.sha256(b"".join(sources)).hexdigest()

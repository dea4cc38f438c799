import gc

import pytest


@pytest.fixture
def collect_simulated_nodes(tmp_path):
    """Finalize the nodes' temporary files before pytest deletes `tmp_path`.

    A later finalizer would raise FileNotFoundError in another test. On Python 3.11, the report of
    that error also breaks an `ast.parse` that is in progress.
    """
    yield
    gc.collect()

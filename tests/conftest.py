import ast
import gc
import os
import shutil
import signal

import pytest

# Test workers and their child processes already run in parallel. This precedes NumPy's import.
os.environ["OPENBLAS_NUM_THREADS"] = os.environ["OMP_NUM_THREADS"] = "1"

# Without cached bytecode, each node and each command would compile the whole package again.
os.environ.pop("PYTHONDONTWRITEBYTECODE", None)

# A shell starts background jobs with SIGINT ignored, which the commands under test would inherit.
signal.signal(signal.SIGINT, signal.default_int_handler)


def parse_without_garbage_collection(*arguments, _parse=ast.parse, **options):
    """Python 3.11.7 raises SystemError if a finalizer formats a traceback during `ast.parse`.

    An earlier test's garbage would then fail a test, or crash pytest's report of an `xfail`.
    """
    was_enabled = gc.isenabled()
    gc.disable()
    try:
        return _parse(*arguments, **options)
    finally:
        if was_enabled:
            gc.enable()


ast.parse = parse_without_garbage_collection


@pytest.fixture(scope="session", autouse=True)
def seeded_secrets():
    from tests.seeded_secrets import seed_secrets  # It imports NumPy, so it follows the variables.

    with pytest.MonkeyPatch.context() as monkeypatch:
        seed_secrets(monkeypatch)
        yield


@pytest.fixture
def seeded_commands(tmp_path_factory, monkeypatch):
    from tests.seeded_secrets import SEEDED_COMMANDS_CODE

    directory = tmp_path_factory.mktemp("seeded-commands")
    (directory / "sitecustomize.py").write_text(SEEDED_COMMANDS_CODE)
    monkeypatch.setenv("PYTHONPATH", str(directory), prepend=os.pathsep)


@pytest.fixture(scope="session", autouse=True)
def user_state_directory(tmp_path_factory):
    """Nodes and clients write to it by default, and must not use the real one."""
    with pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path_factory.mktemp("user-state")))
        yield


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport():
    """CI installs every optional program, so a skip there means that a test was lost.

    pytest also reports an expected failure as skipped, and marks it with `wasxfail`.
    """
    report = yield
    if os.environ.get("CI") and report.skipped and not hasattr(report, "wasxfail"):
        report.outcome, report.longrepr = "failed", f"unexpected skip: {report.longrepr}"
    return report


@pytest.hookimpl(wrapper=True)
def pytest_fixture_setup(fixturedef, request):
    """Delete a shared fixture's directories after its teardown, unless a test of it has failed.

    pytest would keep them until the session ends.
    """
    is_shared = fixturedef.scope != "function" and "tmp_path_factory" in fixturedef.argnames
    if not is_shared or request.config.option.setupplan:
        return (yield)
    base_directory = request.getfixturevalue("tmp_path_factory").getbasetemp()
    earlier_paths, failure_count = set(base_directory.iterdir()), request.session.testsfailed
    created_paths = set()

    def delete_directories():
        if request.session.testsfailed == failure_count:
            for path in created_paths:
                shutil.rmtree(path, ignore_errors=True)

    request.addfinalizer(delete_directories)  # It runs after those that the fixture adds.
    value = yield
    created_paths.update(set(base_directory.iterdir()) - earlier_paths)
    return value

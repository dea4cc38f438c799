"""What the distribution in client/ contains and needs. test_site_installation.py installs it."""

import ast
import re
import runpy
import sys
import tomllib
from pathlib import Path

import numpy as np
import pytest

from petrel.protocol import _codes, code_lookups
from petrel.protocol.codes import get_decoding_table, get_encoding_table
from tests.test_imports import PLUGINS

ROOT = Path(__file__).parents[2]
SOURCE = ROOT / "src"
CONFIG = tomllib.loads((ROOT / "client" / "pyproject.toml").read_text())
HOOK = runpy.run_path(str(ROOT / "client" / "hatch_build.py"))
PATHS = HOOK["find_modules"](
    SOURCE, CONFIG["tool"]["hatch"]["build"]["hooks"]["custom"]["entry-modules"]
)
REQUIREMENTS = [
    *CONFIG["project"]["dependencies"],
    *CONFIG["project"]["optional-dependencies"]["tables"],
    *CONFIG["project"]["optional-dependencies"]["learner"],
]
MODULE_NAMES = {"huggingface": "huggingface_hub", "pillow": "PIL"}
UNIX_ONLY_NAME = re.compile(
    r"fcntl|grp|pwd|resource|termios|socket\.(AF_UNIX|MSG_DONTWAIT|TCP_(?!NODELAY)\w+)"
    r"|signal\.(?!(signal|SIGINT|SIG_IGN)$)\w+"
    r"|os\.(fork|fdatasync|f?chown|get(e?uid|loadavg)|killpg|p(read|write)v?|symlink"
    r"|(EX|posix|sched)_\w+|O_(CLOEXEC|DIRECT|DIRECTORY|NOFOLLOW|NONBLOCK))"
)


def test_it_has_the_site_packages_only():
    packages = {path.relative_to(SOURCE / "petrel").parts[0] for path in PATHS}
    assert packages == {
        "__init__.py",
        "__main__.py",
        "cli",
        "client",
        "files",
        "learner",
        "protocol",
        "tables",
    }
    assert SOURCE / "petrel" / "client" / "operator.py" not in PATHS


def test_dependencies_are_exactly_its_imports():
    modules = {name.partition(".")[0] for path in PATHS for name in HOOK["list_imports"](path)}
    declared = {re.match(r"\w+", requirement)[0] for requirement in REQUIREMENTS} - PLUGINS
    imported = modules - sys.stdlib_module_names - {"compression", "petrel"}
    assert imported == {MODULE_NAMES.get(name, name) for name in declared}


def test_version_and_bounds_are_those_of_the_whole_distribution():
    project = tomllib.loads((ROOT / "pyproject.toml").read_text())["project"]
    for key in ("version", "requires-python", "scripts"):
        assert CONFIG["project"][key] == project[key]
    optional_requirements = set(REQUIREMENTS) - set(project["dependencies"])
    assert optional_requirements == set(project["optional-dependencies"]["learner"])


def list_unguarded_names(node):
    """Yield the imported modules and dotted names outside any `if` on sys.platform."""
    if isinstance(node, ast.If) and "sys.platform" in ast.unparse(node.test):
        return
    if isinstance(node, ast.alias | ast.Attribute):
        yield ast.unparse(node)
    for child in ast.iter_child_nodes(node):
        yield from list_unguarded_names(child)


def test_it_uses_nothing_that_only_unix_has():
    assert not [
        (path, name)
        for path in PATHS
        for name in list_unguarded_names(ast.parse(path.read_bytes()))
        if UNIX_ONLY_NAME.fullmatch(name)
    ]


@pytest.mark.parametrize("pattern_count", [0x3C00, 2**16])
def test_lookups_without_c_give_the_same_bytes(pattern_count):
    values = np.arange(pattern_count, dtype=np.uint16).repeat(3).view(np.float16).reshape(-1, 4)
    results = []
    for module in (_codes, code_lookups):
        codes = np.empty(values.shape[::-1], np.uint8)
        entries = module.fill_codes(values, len(codes), get_encoding_table(), codes)
        decoded = np.empty(codes.shape, np.float16)
        module.fill_values(codes, get_decoding_table(), decoded)
        results.append((entries, codes.tobytes(), decoded.tobytes()))
    assert results[0] == results[1]

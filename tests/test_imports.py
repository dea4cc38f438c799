"""Imports point one way, and name only declared dependencies."""

import ast
import re
import sys
import tomllib
from graphlib import TopologicalSorter
from importlib.metadata import packages_distributions
from pathlib import Path

ROOT = Path(__file__).parents[1]
SOURCE = ROOT / "src" / "petrel"
ZSTD_PACKAGES = {"backports", "compression"}
PLUGINS = {"tomli-w", "onnxscript", "pylibjpeg"}
"""Loaded by msgspec, by PyTorch's exporter and by pydicom."""
# A package imports only from itself and from earlier layers.
LAYERS = [
    {"files"},
    {"protocol"},
    {"rpc", "aggregation", "tables"},
    {"placement"},
    {"storage", "etcd"},
    {"metadata"},
    {"server", "client"},
    {"provisioning", "learner"},
    {"simulation"},
    {"cli"},
]


def list_imports(directory):
    """Yield (path, dotted name) for every import statement, also those inside functions."""
    for path in directory.rglob("*.py"):
        for node in ast.walk(ast.parse(path.read_bytes())):
            if isinstance(node, ast.Import):
                yield from ((path, alias.name) for alias in node.names)
            elif isinstance(node, ast.ImportFrom):
                assert node.level == 0, f"{path} has a relative import"
                yield from ((path, f"{node.module}.{alias.name}") for alias in node.names)


def test_packages_import_only_from_earlier_layers():
    packages = {path.parent.name for path in SOURCE.glob("*/__init__.py")}
    assert packages == set().union(*LAYERS)
    violations = []
    for layer_index, layer in enumerate(LAYERS):
        for package in layer:
            allowed = tuple(f"petrel.{name}" for name in {package}.union(*LAYERS[:layer_index]))
            violations += [
                f"{path} imports {name}"
                for path, name in list_imports(SOURCE / package)
                if name.startswith("petrel") and not name.startswith(allowed)
            ]
    assert violations == []


def test_dependencies_are_exactly_the_imported_distributions():
    project = tomllib.loads((ROOT / "pyproject.toml").read_text())["project"]
    requirements = project["dependencies"] + project["optional-dependencies"]["learner"]
    declared = {re.match(r"[\w-]+", requirement)[0] for requirement in requirements}
    # Python 3.14 has compression.zstd, and earlier versions get it from backports-zstd.
    modules = {name.partition(".")[0] for _, name in list_imports(SOURCE)} - ZSTD_PACKAGES
    distributions = packages_distributions()
    imported = {
        distributions.get(module, [module])[0].lower().replace("_", "-")
        for module in modules - sys.stdlib_module_names - {"petrel"}
    }
    assert declared == imported | {"backports-zstd"} | PLUGINS


def test_only_the_node_package_sees_all_services():
    importers = {
        path.parent.relative_to(SOURCE).as_posix()
        for path, name in list_imports(SOURCE)
        if name.startswith("petrel.server.services")
    }
    assert importers == {"server/node", "server/services"}


def test_server_modules_have_no_import_cycle():
    modules = {
        path: ".".join(path.relative_to(SOURCE.parent).with_suffix("").parts)
        for path in (SOURCE / "server").rglob("*.py")
        if path.stem != "__init__"
    }
    names, sorter = set(modules.values()), TopologicalSorter()
    for path, name in list_imports(SOURCE):
        if path in modules:
            sorter.add(modules[path], *names & {name, name.rpartition(".")[0]})
    assert set(sorter.static_order()) <= names  # Raises CycleError.


def test_server_packages_have_no_import_cycle():
    packages = {path.parent.name for path in SOURCE.glob("server/*/__init__.py")}
    sorter = TopologicalSorter()
    for package in packages:
        names = (name.split(".") for _, name in list_imports(SOURCE / "server" / package))
        imported = {parts[2] for parts in names if parts[:2] == ["petrel", "server"]}
        sorter.add(package, *imported & packages - {package})
    assert set(sorter.static_order()) == packages  # Raises CycleError.

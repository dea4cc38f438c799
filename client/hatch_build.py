"""Selects the site distribution's files: its entry modules, and every module that they import."""

import ast
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any

from hatchling.builders.hooks.plugin.interface import BuildHookInterface


class SiteModulesHook(BuildHookInterface):
    def initialize(self, version: str, build_data: dict[str, Any]) -> None:
        # A source distribution has its own copy of the files that lie in the repository's root.
        root = Path(self.root)
        root = root if (root / "PKG-INFO").exists() else root.parent
        source = root / "src"
        paths = {
            source / "petrel" / "py.typed",
            *find_modules(source, self.config["entry-modules"]),
        }
        for path in paths:
            destination = path.relative_to(root if self.target_name == "sdist" else source)
            build_data["force_include"][str(path)] = destination.as_posix()
        if self.target_name == "sdist":
            build_data["force_include"][str(root / "LICENSE")] = "LICENSE"
        else:
            build_data["extra_metadata"][str(root / "LICENSE")] = "LICENSE"


def find_modules(source: Path, entry_modules: Iterable[str]) -> set[Path]:
    """A C module has no `.py` file, so it is left out."""
    paths: set[Path] = set()
    pending_names = list(entry_modules)
    while pending_names:
        name = pending_names.pop()
        if "." in name:
            pending_names.append(name.rpartition(".")[0])
        stem = source.joinpath(*name.split("."))
        for path in {stem / "__init__.py", stem.with_suffix(".py")} - paths:
            # Windows and macOS would also find teacher.py for the class Teacher.
            if name.islower() and path.is_file():
                paths.add(path)
                pending_names.extend(list_imports(path))
    return paths


def list_imports(path: Path) -> Iterator[str]:
    for node in ast.walk(ast.parse(path.read_bytes())):
        if isinstance(node, ast.Import):
            yield from (alias.name for alias in node.names)
        elif isinstance(node, ast.ImportFrom):
            yield from (f"{node.module}.{alias.name}" for alias in node.names)

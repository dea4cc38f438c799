"""The architecture page names only files, transactions and loops that exist."""

import re
from pathlib import Path

ROOT = Path(__file__).parents[1]
SOURCE = ROOT / "src" / "petrel"
PAGE = (ROOT / "docs" / "architecture.md").read_text()


def test_named_source_files_exist():
    paths = [path.as_posix() for root in (SOURCE, ROOT / "tests") for path in root.rglob("*.py")]
    names = re.findall(r"`([\w/]+\.py)`", PAGE)
    assert "node/background_loops.py" in names
    assert [name for name in names if not any(p.endswith(f"/{name}") for p in paths)] == []


def test_named_transactions_and_loops_exist():
    transactions = re.findall(r"\| `(\w+)\.(\w+)` \|$", PAGE, re.MULTILINE)
    loops = re.findall(r"The loop `(\w+)`", PAGE)
    assert transactions and loops
    for module, function in transactions:
        [path] = (SOURCE / "metadata").glob(f"*/{module}.py")
        assert f"def {function}(" in path.read_text(), function
    loop_table = (SOURCE / "server" / "node" / "background_loops.py").read_text()
    assert [loop for loop in loops if not re.search(rf"(\.|\(\s*){loop},", loop_table)] == []

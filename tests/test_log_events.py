"""Every event of a node's log is a constant of lowercase words, so that operators can filter it."""

import re
from pathlib import Path

SOURCE = Path(__file__).parents[1] / "src" / "petrel"


def test_events_are_lowercase_words():
    sources = [path.read_text() for path in SOURCE.rglob("*.py")]
    events = [
        event
        for source in sources
        if "structlog.get_logger()" in source
        for event in re.findall(r"\blogger\.\w+\(\s*([^,)]+)", source)
    ]
    assert '"node started"' in events
    assert [event for event in events if not re.fullmatch(r'"[a-z]+( [a-z]+)*"', event)] == []

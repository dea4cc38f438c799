import json
import re
from pathlib import Path

from petrel.protocol.settings import Settings, flatten_settings

DOCS = Path(__file__).parents[2] / "docs"


def test_settings_page_lists_every_setting_with_its_default():
    rows = re.findall(r"^\| `(\w+\.\w+)` \| (\S+) \|", (DOCS / "settings.md").read_text(), re.M)
    defaults = flatten_settings(Settings())
    assert dict(rows) == {name: json.dumps(value).strip('"') for name, value in defaults.items()}

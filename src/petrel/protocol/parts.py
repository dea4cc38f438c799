"""The parts of a proxy set, of which a partial round scores one. `part_rows` has their rows."""

import re

import msgspec

MAX_PART_COUNT = 100
PART_ID = re.compile(r"([0-9a-f]{64})-part-([1-9][0-9]{0,2})-of-([1-9][0-9]{0,2})")


class Part(msgspec.Struct, frozen=True):
    """`index` is from 0 to `count` - 1. The default is the whole set."""

    index: int = 0
    count: int = 1

    @property
    def is_whole(self) -> bool:
        return self.count == 1

    def format_id(self, proxy_set_id: str) -> str:
        """Return the ID by which an upload names this part of the set. It counts parts from 1."""
        suffix = "" if self.is_whole else f"-part-{self.index + 1}-of-{self.count}"
        return proxy_set_id + suffix


WHOLE_SET = Part()


def get_part_count(image_fraction: float) -> int:
    return round(1 / image_fraction)


def parse_part_id(part_id: str) -> tuple[str, Part]:
    """Invert `Part.format_id`. Any other text is the ID of a whole set."""
    if match := PART_ID.fullmatch(part_id):
        part = Part(int(match[2]) - 1, int(match[3]))
        if part.index < part.count <= MAX_PART_COUNT and not part.is_whole:
            return match[1], part
    return part_id, WHOLE_SET

"""JSON for a terminal: it may hold other people's text, whose control characters are escaped."""

import json
import re

import msgspec

COMPACT = -1  # an indent for one line with no spaces; 0 gives one line with them

_BEYOND_ASCII = re.compile(r"[^\x00-\x7e]")


def printed_json(value: object, indent: int = COMPACT) -> str:
    text = msgspec.json.format(msgspec.json.encode(value), indent=indent).decode()
    return _BEYOND_ASCII.sub(_escaped, text)


def _escaped(found: re.Match[str]) -> str:
    return found[0] if found[0].isprintable() else json.dumps(found[0])[1:-1]

"""Roughly what a job's texts cost a replica to remember."""

import re

from hocket.model.arrays import parse_array
from hocket.model.spec import JobSpec

STRING_BYTES = 60
WIDE_STRING_BYTES = 30  # more, for one that is not ASCII
MOST_SHARERS = 16  # of a login, so that an array with few elements left still pays for much of it

_BEYOND_A_BYTE = re.compile(r"[^\x00-\xff]")
_BEYOND_TWO_BYTES = re.compile(r"[^\x00-\uffff]")


def text_bytes(text: str) -> int:
    """Python keeps every letter as wide as the widest, and its UTF-8 too once that was made."""
    if text.isascii():
        return len(text)
    width = 4 if _BEYOND_TWO_BYTES.search(text) else 2 if _BEYOND_A_BYTE.search(text) else 1
    return WIDE_STRING_BYTES + width * len(text) + len(text.encode())


def login_bytes(spec: JobSpec) -> int:
    """What each of a job's records pays for the login. An array keeps one copy for all."""
    pairs = (spec.login_env or {}).items()
    size_bytes = sum(STRING_BYTES + text_bytes(text) for pair in pairs for text in pair)
    if size_bytes and spec.array:
        return size_bytes // min(1 + parse_array(spec.array).indices.count, MOST_SHARERS)
    return size_bytes

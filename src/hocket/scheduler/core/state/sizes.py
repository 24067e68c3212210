"""Roughly what a job's texts cost a replica to remember."""

import re

from hocket.model.spec import JobSpec

STRING_BYTES = 60
WIDE_STRING_BYTES = 30  # more, for one that is not ASCII

_BEYOND_A_BYTE = re.compile(r"[^\x00-\xff]")
_BEYOND_TWO_BYTES = re.compile(r"[^\x00-\uffff]")


def text_bytes(text: str) -> int:
    """Python keeps every letter as wide as the widest, and its UTF-8 too once that was made."""
    if text.isascii():
        return len(text)
    width = 4 if _BEYOND_TWO_BYTES.search(text) else 2 if _BEYOND_A_BYTE.search(text) else 1
    return WIDE_STRING_BYTES + width * len(text) + len(text.encode())


def login_bytes(spec: JobSpec) -> int:
    pairs = (spec.login_env or {}).items()
    return sum(STRING_BYTES + text_bytes(text) for pair in pairs for text in pair)

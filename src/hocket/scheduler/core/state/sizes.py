"""Roughly what a job's texts cost a replica to remember."""

import re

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

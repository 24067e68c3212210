"""Batch scripts, stored once however many jobs have them.

A stored job's spec has its script's *name*, a digest, in place of the text. Jobs of earlier
formats have the text itself, which names nothing.

The first server of a job runs its script. The others get only an *outline*, unless it is tiny.
"""

import hashlib
import re
from collections import Counter
from functools import lru_cache

from msgspec import msgpack

from hocket.model.batch import MOST_SHORT_LETTERS
from hocket.model.flow_settings import assigned_in
from hocket.model.script_cues import cues_in
from hocket.model.spec import JobSpec

SCRIPT_BYTES = 300  # that one costs beside its text
LONG_ONES_KEPT = 64  # decoded
MOST_UNOUTLINED_BYTES = 4096
_MOST_VALUE_LETTERS = 1024


def name_in(spec: JobSpec) -> str:
    return spec.batch.script if spec.batch else ""


def is_named(spec: JobSpec) -> bool:
    """Whether it has a script's name in place of the text."""
    return bool(re.fullmatch("#[0-9a-f]{32}", name_in(spec)))


def split(user: str, spec: JobSpec) -> tuple[JobSpec, bytes]:
    """The spec with its script named, and the text. Users share none, so each pays for theirs."""
    if not spec.batch:
        return spec, b""
    text = spec.batch.script.encode()
    name = "#" + hashlib.sha256(msgpack.encode(user) + text).hexdigest()[:32]
    return spec.with_script(name), text


def joined(spec: JobSpec, text: bytes | None) -> JobSpec:
    if not (spec.batch and text):
        return spec
    return spec.with_script(_decoded(text) if len(text) > MOST_SHORT_LETTERS else text.decode())


@lru_cache(LONG_ONES_KEPT)
def _decoded(text: bytes) -> str:
    """So that all launches share one copy, and compare it at once."""
    return text.decode()


def _outline(script: str) -> str:
    settings = (f"{name}={it[:_MOST_VALUE_LETTERS]}" for name, it in assigned_in(script).items())
    return "\n".join(["#!/bin/false", *cues_in(script), *settings, ""])


class Scripts:
    def __init__(self) -> None:
        self.texts: dict[str, bytes] = {}  # by name
        self._outlines: dict[str, str] = {}  # likewise, once they have been needed
        self._active: Counter[str] = Counter()  # jobs that have each
        self._finished: Counter[str] = Counter()

    def whole(self, spec: JobSpec) -> JobSpec:
        return joined(spec, self.texts.get(name_in(spec)))

    def outlined(self, spec: JobSpec, name: str) -> JobSpec:
        """`spec` has the whole script of this name."""
        if len(self.texts.get(name, b"")) <= MOST_UNOUTLINED_BYTES:
            return spec
        if name not in self._outlines:
            self._outlines[name] = _outline(self.texts[name].decode())
        return spec.with_script(self._outlines[name])

    def new_bytes(self, name: str, text: bytes) -> int:
        """What one more unfinished job with this script adds to its user's share."""
        return SCRIPT_BYTES + len(text) if text and not self._active[name] else 0

    def count(self, name: str, active: int, finished: int) -> tuple[int, int]:
        """Notes more or fewer jobs of each kind. Returns the bytes that this adds to each kind."""
        if name not in self.texts:
            return 0, 0
        before = self._bytes(name)
        self._active[name] += active
        self._finished[name] += finished
        if not any(after := self._bytes(name)):
            del self.texts[name], self._active[name], self._finished[name]
            self._outlines.pop(name, None)
        return after[0] - before[0], after[1] - before[1]

    def _bytes(self, name: str) -> tuple[int, int]:
        size_bytes = SCRIPT_BYTES + len(self.texts[name])
        return (
            (size_bytes, 0) if self._active[name] else (0, size_bytes * bool(self._finished[name]))
        )

"""Batch scripts, stored once however many jobs have them.

A stored job's spec has its script's *name*, a digest, in place of the text. Jobs of earlier
formats have the text itself, which names nothing.
"""

import hashlib
import re
from collections import Counter

from msgspec import msgpack
from msgspec.structs import replace

from hocket.model.spec import JobSpec

SCRIPT_BYTES = 300  # that one costs beside its text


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
    return replace(spec, batch=replace(spec.batch, script=name)), text


def joined(spec: JobSpec, text: bytes | None) -> JobSpec:
    if not (spec.batch and text):
        return spec
    return replace(spec, batch=replace(spec.batch, script=text.decode()))


class Scripts:
    def __init__(self) -> None:
        self.texts: dict[str, bytes] = {}  # by name
        self._active: Counter[str] = Counter()  # jobs that have each
        self._finished: Counter[str] = Counter()

    def whole(self, spec: JobSpec) -> JobSpec:
        return joined(spec, self.texts.get(name_in(spec)))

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
        return after[0] - before[0], after[1] - before[1]

    def _bytes(self, name: str) -> tuple[int, int]:
        size_bytes = SCRIPT_BYTES + len(self.texts[name])
        return (
            (size_bytes, 0) if self._active[name] else (0, size_bytes * bool(self._finished[name]))
        )

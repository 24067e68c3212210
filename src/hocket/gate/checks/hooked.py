"""The attributes that a script's own hooks save and load, and whether those hooks lose any."""

import io
import os
import pickle
import re
import resource
import sys
import zlib
from collections import Counter, deque
from collections.abc import Callable, Collection, Iterable, Iterator
from contextlib import suppress
from typing import Any, NamedTuple

import torch
from torch import distributed
from torch.utils.data import DataLoader, Dataset, Sampler

from hocket.gate.checks.data import in_a_fork
from hocket.gate.checks.packages import is_of_library
from hocket.gate.checks.parts import checksum
from hocket.gate.checks.snapshot import bookkeeping_of

LOSSY = "gets back fewer of its values than it had; save all, or name it in `keep` or `harmless`"
UNTRIED = (
    "is loaded by hooks that cannot be tried, as they need a file, another rank or a GPU; name it "
    "in `keep`, or in `harmless` if they restore all of it"
)

_CONTAINERS = list, deque, set, dict
_COLLECTIVE = re.compile("_?(all|barrier|broadcast|gather|monitored|reduce|scatter|send|recv)")
_ACTS_OUTSIDE = "os.", "shutil.", "subprocess.", "socket."  # audit events
_ONLY_READS = "os.listdir", "os.scandir", "os.walk"


class Digest(NamedTuple):
    sum: int
    tensors: list[Any]  # each once, in the order in which they were met
    marks: list[str]  # of those, alike for equal values on any device


class Hooked:
    def __init__(self, skipped: Collection[str] = ()) -> None:
        self.owners: dict[str, tuple[Any, set[str]]] = {}  # with the names that their hooks use
        self._skipped = skipped

    def add(self, name: str, owner: Any, words: Iterable[str]) -> None:
        if words:
            known = self.owners.setdefault(name, (owner, set()))[1]
            known.update(set(words) - bookkeeping_of(type(owner)))

    def values(self) -> dict[str, Any]:
        found = {
            f"{name}.{key}": vars(owner)[key]
            for name, (owner, words) in self.owners.items()
            for key in sorted(words & vars(owner).keys())
        }
        return {name: it for name, it in found.items() if name not in self._skipped}

    def empty_ones(self) -> set[str]:
        return {key for key, it in self.values().items() if isinstance(it, _CONTAINERS) and not it}

    def digest(self) -> int | None:
        with suppress(Exception):  # one cannot be pickled
            return digest(self.values()).sum
        return None

    def lost_by(
        self, prepare: Callable[[], Callable[[], None]], empty: set[str]
    ) -> dict[str, str] | None:
        """Those that a load may cut short, and why. None if a trial finds fault with its input.

        `prepare` gives the load, and `empty` names what a new attempt begins with empty. The trial
        runs in a fork. If it needs a file, another rank or an accelerator, all that have several
        values are in doubt.
        """

        def trial() -> list[str] | str:
            before, load = {name: size(it) for name, it in self.values().items()}, prepare()
            plain: dict[str, Counter[Any] | None] = {}
            for name, it in self.values().items():
                if name in empty and isinstance(it, _CONTAINERS):
                    plain[name] = _plain_values(it)
                    it.clear()
            shut_in()
            try:
                load()
            except (LookupError, TypeError, AttributeError, AssertionError, ValueError):
                return "failed"
            return [
                name
                for name, it in self.values().items()
                if size(it) < before.get(name, 0) or _lacks_some_of(plain.get(name), it)
            ]

        if (found := in_a_fork(trial)) is None:
            return {name: UNTRIED for name, it in self.values().items() if size(it) > 1}
        return None if found == "failed" else dict.fromkeys(found, LOSSY)


def digest(value: Any) -> Digest:
    """Unlike a pickle, it is alike in ranks whose values are equal and share the same objects."""
    tensors: dict[int, tuple[int, Any]] = {}
    marks: list[str] = []

    class Pickler(pickle.Pickler):
        def persistent_id(self, it: Any) -> Any:
            if type(it) is str:
                return it
            if isinstance(it, (set, frozenset)) and all(type(one) in (str, int) for one in it):
                return repr(sorted(map(repr, it)))
            if not isinstance(it, torch.Tensor):
                return None
            if id(it) not in tensors:
                tensors[id(it)] = len(tensors), it
                marks.append(f"{type(it).__name__} {it.dtype} {it.shape} {_checksum(it)}")
            return tensors[id(it)][0]

    Pickler(buffer := io.BytesIO()).dump(value)
    total = zlib.crc32(repr(marks).encode(), zlib.crc32(buffer.getbuffer()))
    return Digest(total, [it for _, it in tensors.values()], marks)


def size(value: Any) -> int:
    """How many values it holds, in containers, arrays and the script's own objects."""
    arrays = _arrays()
    return sum(
        torch.Size(it.shape).numel() if isinstance(it, arrays) else 1 for it in values_in(value)
    )


def _arrays() -> tuple[Any, ...]:
    return torch.Tensor, sys.modules["numpy"].ndarray


def _plain_values(value: Any) -> Counter[Any] | None:
    """None if it has others, such as tensors, to which a load may rightly convert them."""
    found = list(values_in(value))
    is_plain = all(type(it) in (int, float, bool, str, bytes, type(None)) for it in found)
    return Counter(it for it in found if it == it) if is_plain else None  # NaN equals nothing


def _lacks_some_of(before: Counter[Any] | None, value: Any) -> bool:
    after = _plain_values(value) if before else None
    return bool(before and after is not None and before - after)


def values_in(value: Any) -> Iterator[Any]:
    seen, due = set(), [value]
    while due:
        it = due.pop()
        is_whole = isinstance(it, _arrays())
        if is_whole or not (isinstance(it, (*_CONTAINERS, tuple)) or _is_the_script_s(it)):
            yield it
        elif id(it) not in seen:
            seen.add(id(it))
            inner = it if isinstance(it, (*_CONTAINERS, tuple)) else vars(it)
            due += inner.values() if isinstance(inner, dict) else inner


def _checksum(tensor: Any) -> int:
    return 0 if tensor.is_meta else checksum(tensor)


def _is_the_script_s(it: Any) -> bool:
    """Not data, whose load may drop what it has read ahead."""
    is_data = isinstance(it, (Dataset, DataLoader, Sampler))
    return hasattr(it, "__dict__") and not (is_data or callable(it) or is_of_library(type(it)))


def shut_in(may_read: bool = False) -> None:
    """For a fork. Whatever would act outside it raises `PermissionError`, or opens no file."""

    def refuse(*unused: object, **more: object) -> None:
        raise PermissionError("a trial load may act only on its own memory")

    for name in filter(_COLLECTIVE.match, dir(distributed.ProcessGroup)):
        setattr(distributed.ProcessGroup, name, refuse)

    def audit(event: str, arguments: tuple[Any, ...]) -> None:
        is_writing = event == "open" and arguments[2] & (os.O_ACCMODE | os.O_CREAT | os.O_TRUNC)
        if is_writing or (event.startswith(_ACTS_OUTSIDE) and event not in _ONLY_READS):
            refuse()

    limit = resource.RLIMIT_FSIZE if may_read else resource.RLIMIT_NOFILE
    resource.setrlimit(limit, (0, 0))  # which binds native code too
    sys.addaudithook(audit)

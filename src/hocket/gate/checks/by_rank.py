"""What the script saves by itself, where a rank's differs from the first's.

The frameworks write only the first rank's, and every rank loads that.
"""

import io
import pickle
import zlib
from collections.abc import Collection, Iterable
from contextlib import suppress
from typing import Any

import torch
from torch import distributed

from hocket.gate.checks.kept import fill, of_first_rank
from hocket.gate.checks.parts import checksum
from hocket.gate.checks.snapshot import bookkeeping_of


class ByRank:
    def __init__(self) -> None:
        self._places: dict[str, tuple[Any, str]] = {}

    def add(self, name: str, owner: Any, keys: Iterable[str]) -> None:
        for key in set(keys) - bookkeeping_of(type(owner)):
            self._places[f"{name}.{key}"] = owner, key

    def state(self, restored: Iterable[Any]) -> dict[str, bytes]:
        """Every rank calls it. It leaves alone whatever refers to an object that is `restored`."""
        if not distributed.is_initialized() or distributed.get_world_size() == 1:
            return {}
        shared, values, sums = set(map(id, restored)), {}, {}
        for name, (owner, key) in self._places.items():
            with suppress(Exception):  # it is a method, or only the script knows how to save it
                if id(it := vars(owner)[key]) not in shared:
                    values[name] = it.state_dict() if _has_state(it) else it
                    sums[name] = zlib.crc32(_Summary(shared).dumps(values[name]))
        first = of_first_rank(sums)
        own = (name for name in sums if sums[name] != first.get(name))
        return {name: pickle.dumps(values[name]) for name in own}

    def restore(self, state: dict[str, bytes]) -> None:
        for name in self._places.keys() & state.keys():
            owner, key = self._places[name]
            old, new = vars(owner).get(key), pickle.loads(state[name])
            forms = {(type(it), getattr(it, "shape", None)) for it in (old, new)}
            if not ((_has_state(old) or len(forms) == 1) and fill(old, new)):
                vars(owner)[key] = new


class _Summary(pickle.Pickler):
    """Alike for equal values, which a tensor's own pickle is not."""

    def __init__(self, shared: Collection[int]) -> None:
        self._shared, self._buffer = shared, io.BytesIO()
        super().__init__(self._buffer)

    def dumps(self, value: Any) -> bytes:
        self.dump(value)
        return self._buffer.getvalue()

    def persistent_id(self, it: Any) -> Any:
        if id(it) in self._shared:
            raise TypeError("it refers to what the framework restores")
        return (tuple(it.shape), checksum(it)) if isinstance(it, torch.Tensor) else None


def _has_state(value: Any) -> bool:
    return hasattr(type(value), "load_state_dict")

"""Checks that the next attempt will set up the same data, which an unseeded split prevents."""

import gc
import multiprocessing
import os
import random
import signal
import stat
import sys
from collections.abc import Callable, Collection, Iterator
from contextlib import suppress
from pathlib import Path, PurePath
from typing import Any
from unittest.mock import patch

import torch
from torch.utils.data import Dataset, IterableDataset

from hocket.gate.checks import files
from hocket.gate.checks.fingerprints import Fingerprint, fingerprint
from hocket.gate.checks.snapshot import Snapshot
from hocket.gate.draws import DataDraws, get_draws

_ROWS, _INDICES, _MOST_DEPTH = 12, 256, 4
_LONGEST_S = 60.0
_LARGEST_CHOSEN_SEED = 1 << 32  # PyTorch's own has 64 random bits

unseeded_splits: set[str] = set()


def _randperm(*arguments: Any, generator: Any = None, **more: Any) -> Any:
    """Stands in for the `randperm` of `random_split`, since a later seed would hide this."""
    if generator is torch.default_generator and generator.initial_seed() >= _LARGEST_CHOSEN_SEED:
        unseeded_splits.add("`random_split` was called")
    return torch.randperm(*arguments, generator=generator, **more)


torch.utils.data.dataset.randperm = _randperm


def note_unseeded_numpy() -> None:
    """`datasets`, scikit-learn and pandas split with NumPy's global generator by default."""
    bits = sys.modules["numpy"].random.get_bit_generator()
    if bits.seed_seq is not None:  # which seeding takes away
        now = type(bits)()
        now.state = bits.state
        if now.random_raw() != type(bits)(bits.seed_seq).random_raw():
            unseeded_splits.add("NumPy's global generator was used, as by `train_test_split`,")


def sample_rows(
    datasets: dict[str, Any],
    collate: Any = None,
    snapshot: Snapshot | None = None,
    roots: Any = None,
) -> tuple[dict[str, Fingerprint | None], list[str]]:
    """Some rows of each dataset, or None if they do not repeat, and what loading them changes."""
    indexed = {name: it for name, it in datasets.items() if _is_indexed(it)}

    def load() -> Any:
        if snapshot:
            snapshot.add(roots.copy)
        rows = {name: repeated_rows(it, collate) for name, it in indexed.items()}
        return rows, list(snapshot.changes()) if snapshot else []

    return in_a_fork(load) or (dict.fromkeys(indexed), list(indexed) if snapshot else [])


def indices_of(datasets: dict[str, Any], skipped: Collection[str]) -> dict[str, Fingerprint]:
    """What tells the rows of a split without loading any: lists of their numbers or files."""
    return {
        name: fingerprint(str(it))
        for top, dataset in datasets.items()
        if _is_indexed(dataset)
        for name, it in _indices(top, dataset, _MOST_DEPTH)
        if not f"{name}.".startswith(tuple(f"{each}." for each in skipped))
    }


def _indices(name: str, dataset: Any, depth: int) -> Iterator[tuple[str, list[object]]]:
    for key, it in getattr(dataset, "__dict__", {}).items():
        if isinstance(it, Dataset) and _is_indexed(it) and depth:
            yield from _indices(f"{name}.{key}", it, depth - 1)
        elif _is_flat(it) and len(it) == len(dataset):
            some = it[:: len(it) // _INDICES + 1]
            some = some if isinstance(some, (list, tuple)) else some.tolist()
            if all(isinstance(each, (int, str, PurePath)) for each in some):
                yield f"{name}.{key}", [PurePath(str(each)).name for each in some]


def _is_flat(it: Any) -> bool:
    arrays = torch.Tensor, sys.modules["numpy"].ndarray
    return isinstance(it, (list, tuple)) or (isinstance(it, arrays) and it.ndim == 1)


def in_a_fork(action: Callable[[], Any]) -> Any:
    """Its result, or None if it fails. Whatever it changes, the training is not disturbed."""
    ours, theirs = multiprocessing.Pipe(duplex=False)
    if not (pid := os.fork()):
        try:
            gc.disable()  # or it might finalize what the parent still uses
            _detach_files(theirs.fileno())
            torch.set_num_threads(1)
            theirs.send(action())
        finally:
            os._exit(0)
    theirs.close()
    try:
        with ours, suppress(EOFError):
            return ours.recv() if ours.poll(_LONGEST_S) else None
    finally:
        os.kill(pid, signal.SIGKILL)
        os.waitpid(pid, 0)


def _is_indexed(dataset: Any) -> bool:
    has_rows = hasattr(dataset, "__getitem__") and hasattr(dataset, "__len__")
    return has_rows and not isinstance(dataset, IterableDataset)


def repeated_rows(dataset: Any, collate: Any) -> Fingerprint | None:
    found: list[Fingerprint] = []
    vars(random)["_urandom"] = None  # so rows that make a generator with no seed fail to load
    with suppress(Exception):  # its indices may not be numbers
        for _ in range(2):
            DataDraws("rows").swap()
            rows = [_load(dataset, at * len(dataset) // _ROWS) for at in range(_ROWS)]
            found.append(fingerprint([str(len(dataset)), rows]))
            with suppress(Exception):
                found[-1] += fingerprint(collate(rows))
    return found[0] if len(found) == 2 and found[0] == found[1] else None


def _load(dataset: Any, at: int) -> Any:
    """Raises if it draws and then writes a file, or a cache would keep the check's draws."""

    def draws() -> Any:
        return get_draws([]), torch.get_rng_state().tolist()

    def refuse(name: str, flags: int) -> None:
        if flags & os.O_ACCMODE and not flags & os.O_APPEND and draws() != before:
            raise PermissionError(name)

    before = draws()
    with patch.object(files, "listeners", [refuse]):
        return dataset[at]


def _detach_files(kept: int) -> None:
    """Or the fork would move the parent's place in its files, and talk on its connections."""
    for link in list(Path("/proc/self/fd").iterdir()):
        with suppress(OSError):
            if (number := int(link.name)) == kept or stat.S_ISDIR(mode := os.fstat(number).st_mode):
                continue
            own = (
                os.open(link, os.O_RDONLY) if stat.S_ISREG(mode) else os.open(os.devnull, os.O_RDWR)
            )
            if stat.S_ISREG(mode):
                os.lseek(own, os.lseek(number, 0, os.SEEK_CUR), os.SEEK_SET)
            os.dup2(own, number)
            os.close(own)

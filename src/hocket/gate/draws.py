"""The states of random generators: Python's, NumPy's if it is in use, and some of PyTorch's."""

import random
import sys
from collections.abc import Iterator
from typing import Any, NamedTuple

import torch


class DataDraws:
    """States of the global generators that only an epoch's data draws from.

    So the data is the same when its batches are loaded again without the model's draws in between.
    """

    def __init__(self, key: object = None) -> None:
        """Without a key each is seeded from its own generator, as a script may seed only some."""
        seeds = _drawn_seeds() if key is None else _seeds_of(key)
        self._aside = get_draws([torch.default_generator])
        _seed(*seeds)
        self.swap()

    def swap(self) -> None:
        """Call it before and after each batch is loaded."""
        aside, self._aside = self._aside, get_draws([torch.default_generator])
        set_draws([torch.default_generator], aside)


class _StandIn:
    """Passes on what is asked of it or set on it, as a callback may do by way of a loader."""

    _real: Any

    def __init__(self, real: Any) -> None:
        vars(self).update(_real=real)

    def __getattr__(self, name: str) -> Any:
        if name.startswith("_"):  # which unpickling asks for
            raise AttributeError(name)
        return getattr(self._real, name)

    def __setattr__(self, name: str, value: object) -> None:
        setattr(self._real, name, value)


class _Indices(list[Any]):
    given: Any  # by the sampler, perhaps as an array
    place: tuple[int, int]


class NumberedBatches(_StandIn):
    """Stands in for a loader's batch sampler, and tells the workers each batch's place.

    Batches that are skipped after a stop are counted too, since the skipping is done around this.
    """

    def __len__(self) -> int:
        return len(self._real)

    def __iter__(self) -> Iterator[list[Any]]:
        shard = getattr(self._real, "process_index", 0)  # the same where processes share their data
        for number, given in enumerate(self._real):
            indices = _Indices(given)
            indices.given, indices.place = given, (shard, number)
            yield indices


class SeededBatches(_StandIn):
    """Stands in for a loader's dataset, and draws anew for each batch that it loads and collates.

    What it draws depends on its key and the batch's place and indices, and not on other batches.
    """

    def __init__(self, dataset: Any, collate: Any) -> None:
        vars(self).update(_real=dataset, _collate=collate, _key=None)

    def set_key(self, key: object) -> None:
        vars(self).update(_key=key)

    def __len__(self) -> int:
        return len(self._real)

    def __getitem__(self, index: Any) -> Any:
        return self._real[index]

    def parts(self) -> tuple[Any, Any]:
        return self._real, self._collate

    def __getitems__(self, indices: Any) -> "_Collated":
        """It leaves the generators as they were, since a callback may load beside the model."""
        before = get_draws([torch.default_generator])
        key = self._key, getattr(indices, "place", None), list(indices)
        _seed(*_seeds_of(key))
        try:
            if fetch := getattr(self._real, "__getitems__", None):
                return _Collated(self._collate(fetch(getattr(indices, "given", indices))))
            return _Collated(self._collate([self._real[at] for at in indices]))
        finally:
            set_draws([torch.default_generator], before)


class _Collated(NamedTuple):
    batch: Any


class CollateOnce(_StandIn):
    """Stands in for the `collate_fn` of a loader whose dataset is a `SeededBatches`."""

    def __call__(self, rows: Any) -> Any:
        return rows.batch if isinstance(rows, _Collated) else self._real(rows)


def _drawn_seeds() -> list[int]:
    numpy = sys.modules.get("numpy")
    torch_seed = int(torch.randint(1 << 62, (), device="cpu"))
    return [torch_seed, random.getrandbits(64), numpy.random.randint(1 << 31) if numpy else 0]


def _seeds_of(key: object) -> list[int]:
    source = random.Random(repr(key))
    return [source.getrandbits(bits) for bits in (62, 64, 32)]


def _seed(torch_seed: int, python_seed: int, numpy_seed: int) -> None:
    torch.default_generator.manual_seed(torch_seed)
    random.seed(python_seed)
    if numpy := sys.modules.get("numpy"):
        numpy.random.seed(numpy_seed)


def has_persistent_workers(loader: Any) -> bool:
    """They keep generators, and perhaps a place, from epoch to epoch, which no checkpoint holds."""
    return bool(getattr(loader, "persistent_workers", False)) and not hasattr(
        loader, "load_state_dict"
    )


def samplers_of(loader: Any) -> list[Any]:
    """From the one that the loader iterates, down to the one that the user gave."""
    found: list[Any] = []
    holder = loader
    while True:
        wrapped = getattr(getattr(holder, "dataset", None), "_sampler", None)  # by Lightning
        inner = getattr(holder, "batch_sampler", None), getattr(holder, "sampler", None), wrapped
        holder = next((it for it in inner if it is not None), None)
        if holder is None or any(holder is it for it in found):
            return found
        found.append(holder)


def get_draws(generators: list[Any]) -> dict[str, Any]:
    draws = {"python": random.getstate(), "torch": [each.get_state() for each in generators]}
    if numpy := sys.modules.get("numpy"):
        kind, keys, *rest = numpy.random.get_state()
        draws["numpy"] = (kind, keys.tolist(), *rest)
    return draws


def set_draws(generators: list[Any], draws: dict[str, Any]) -> None:
    random.setstate(draws["python"])
    for generator, state in zip(generators, draws["torch"], strict=False):
        generator.set_state(state.cpu())
    if "numpy" in draws:
        sys.modules["numpy"].random.set_state(draws["numpy"])


def draw_from_each_global_generator() -> None:
    torch.rand(1, device="cpu")
    random.random()
    if numpy := sys.modules.get("numpy"):
        numpy.random.random()

"""The states of random generators: Python's, NumPy's if it is in use, and some of PyTorch's."""

import random
import sys
from typing import Any

import torch


class DataDraws:
    """States of the global generators that only an epoch's data draws from.

    So the data is the same when its batches are loaded again without the model's draws in between.
    """

    def __init__(self) -> None:
        """Each is seeded from its own global generator, since a script may seed only some."""
        numpy = sys.modules.get("numpy")
        torch_seed = int(torch.randint(1 << 62, (), device="cpu"))
        python_seed, numpy_seed = random.getrandbits(64), numpy and numpy.random.randint(1 << 31)
        self._aside = get_draws([torch.default_generator])
        torch.default_generator.manual_seed(torch_seed)
        random.seed(python_seed)
        if numpy:
            numpy.random.seed(numpy_seed)
        self.swap()

    def swap(self) -> None:
        """Call it before and after each batch is loaded."""
        aside, self._aside = self._aside, get_draws([torch.default_generator])
        set_draws([torch.default_generator], aside)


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

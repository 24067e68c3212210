"""Random generators that a script makes for itself: Python's, NumPy's and PyTorch's."""

import random
import sys
from importlib import import_module
from typing import Any

import torch


def is_generator(value: Any) -> bool:
    numpy = sys.modules.get("numpy.random")
    of_numpy = (numpy.Generator, numpy.RandomState) if numpy else ()
    return type(value) in (random.Random, torch.Generator, *of_numpy)


def global_ones() -> list[Any]:
    """Which `draws` sees to."""
    numpy = sys.modules.get("numpy.random")
    found = [torch.default_generator, vars(random)["_inst"], numpy and numpy.mtrand._rand]
    return [*found, *torch.cuda.default_generators]


def state_of(generator: Any) -> Any:
    """It is one of `plain_values`, and equal to another if it is the same state."""
    if type(generator) is random.Random:
        return generator.getstate()
    if type(generator) is torch.Generator:
        return bytes(generator.get_state().tolist())
    return _bits(generator).state if _is_modern(generator) else generator.get_state(legacy=False)


def set_state(generator: Any, state: Any) -> None:
    if type(generator) is random.Random:
        generator.setstate(state)
    elif type(generator) is torch.Generator:
        generator.set_state(torch.tensor(list(state), dtype=torch.uint8, device="cpu"))
    elif _is_modern(generator):
        _bits(generator).state = state
    else:
        generator.set_state(state)


def seed(generator: Any, number: int) -> None:
    if type(generator) is torch.Generator:
        generator.manual_seed(number)
    elif _is_modern(generator):
        _bits(generator).state = type(_bits(generator))(number).state
    else:
        generator.seed(number)


def peek(generator: Any) -> float:
    """The number that it would give next."""
    copy = make(kind_of(generator), state_of(generator))
    if type(copy) is torch.Generator:
        return float(torch.rand((), generator=copy, dtype=torch.float64, device=copy.device))
    return float(copy.random())


def kind_of(generator: Any) -> tuple[str, str]:
    """From which `make` makes another."""
    if type(generator) is torch.Generator:
        return "torch", generator.device.type
    if _is_modern(generator):
        return "numpy", type(_bits(generator)).__name__
    return type(generator).__name__, ""


def make(kind: tuple[str, str], state: Any) -> Any:
    family, detail = kind
    generator: Any
    if family == "torch":
        generator = torch.Generator(detail)
    elif family == "Random":
        generator = random.Random()
    else:
        numpy = import_module("numpy.random")
        generator = numpy.Generator(getattr(numpy, detail)()) if detail else numpy.RandomState()
    set_state(generator, state)
    return generator


def _is_modern(generator: Any) -> bool:
    return hasattr(generator, "bit_generator")


def _bits(generator: Any) -> Any:
    return generator.bit_generator

import gc
import multiprocessing
import sys
from collections.abc import Iterator
from random import Random
from types import CodeType, FunctionType

from numba.core.dispatcher import Dispatcher

from hocket.planner.warm import warm_up
from hocket.sim.generator import generate
from hocket.sim.presets import PRESETS
from hocket.sim.simulation import simulate
from tests.scheduler.queueing.test_hostile_streams import Adversary


def loaded() -> set[tuple[str, str]]:
    return {
        (function.py_func.__name__, str(types))
        for function in gc.get_objects()
        if isinstance(function, Dispatcher) and function.__module__.startswith("hocket.planner")
        for types in function.signatures
    }


def names_in(code: CodeType) -> Iterator[str]:
    yield from code.co_names
    for inner in code.co_consts:
        if isinstance(inner, CodeType):
            yield from names_in(inner)


def called_from_python() -> set[str]:
    """The compiled functions that some plain function of the planner names."""
    everything = gc.get_objects()
    compiled = {each.py_func for each in everything if isinstance(each, Dispatcher)}
    return {
        callee.py_func.__name__
        for caller in everything
        if isinstance(caller, FunctionType) and caller not in compiled
        if str(caller.__module__).startswith("hocket.planner")
        for name in names_in(caller.__code__)
        if isinstance(callee := getattr(sys.modules[caller.__module__], name, None), Dispatcher)
    }


def loaded_after_the_warm_up() -> list[str]:
    warm_up()
    warm = loaded()
    assert warm
    never_run = called_from_python() - {name for name, _ in warm}
    for seed in range(3):
        simulate(generate(PRESETS["tiny"], seed), "hocket")
        Adversary(Random(seed), max_delay_s=300.0).play()
    return sorted(never_run | {name for name, _ in loaded() - warm})


def test_nothing_is_left_to_compile_after_the_warm_up() -> None:
    with multiprocessing.get_context("spawn").Pool(1) as fresh_process:
        assert fresh_process.apply(loaded_after_the_warm_up) == []

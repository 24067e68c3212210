import gc
import multiprocessing

from numba.core.dispatcher import Dispatcher

from hocket.planner.warm import warm_up
from hocket.sim.generator import generate
from hocket.sim.presets import PRESETS
from hocket.sim.simulation import simulate


def loaded() -> set[tuple[str, str]]:
    return {
        (function.py_func.__name__, str(types))
        for function in gc.get_objects()
        if isinstance(function, Dispatcher) and function.__module__.startswith("hocket.planner")
        for types in function.signatures
    }


def loaded_after_the_warm_up() -> list[str]:
    warm_up()
    warm = loaded()
    assert warm
    for seed in range(3):
        simulate(generate(PRESETS["tiny"], seed), "hocket")
    return sorted(name for name, _ in loaded() - warm)


def test_nothing_is_left_to_compile_after_the_warm_up() -> None:
    with multiprocessing.get_context("spawn").Pool(1) as fresh_process:
        assert fresh_process.apply(loaded_after_the_warm_up) == []

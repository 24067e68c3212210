"""What each rank of a trial does: `python -m hocket.gate.trial.ranks COMMAND...`.

It runs the command plain, watched, and held to a grid that is longer than its loop. The command
prints `step N ms T` for each step and `weights DIGEST` at its end. After each run the ranks share
what they saw, so all decide alike. The first prints the verdict.
"""

import json
import os
import sys
import time
from collections.abc import Iterator, Sequence
from functools import partial
from typing import NamedTuple

from hocket.gate.finder import LEAST_LOOP_US
from hocket.gate.tap_paths import GLOO_VARIABLE, NCCL_VARIABLE
from hocket.gate.trial import meeting
from hocket.gate.trial.runs import Grid, Run, run

VERDICT = "verdict: "  # begins the line
IN_THE_NOISE = ", which this busy machine's noise could explain"  # ends a fault
MOST_COST, MOST_LOOP_ERROR, MOST_PERIOD_ERROR = 0.01, 0.15, 0.02
PERIOD_LOOPS = 1.3
MOST_PAIRS, BEGIN_A_PAIR_WITHIN_S = 3, 150.0

Runs = list[Run]  # by rank


class Verdict(NamedTuple):
    library: str = ""  # empty if the trial showed nothing about the tap
    faults: Sequence[str] = ()
    plain_ms: float = 0.0
    watched_ms: float = 0.0
    period_ms: float = 0.0
    held_ms: float = 0.0


def judge(plains: list[Runs], watcheds: list[Runs], held: Runs, period_ms: float) -> Verdict:
    """Other load only slows a run, so the fastest of each kind counts.

    A cost in only some steps shows in the mean, which is allowed the plain runs' own noise.
    """
    plain_ms, watched_ms = (min(map(_brisk_ms, kind)) for kind in (plains, watcheds))
    plain_mean_ms, watched_mean_ms = (min(map(_mean_ms, kind)) for kind in (plains, watcheds))
    held_ms, noise_ms = _step_ms(held), max(0.0, *map(_noise_ms, plains))

    def faults() -> Iterator[str]:
        crashes = [*(_crash(runs, "watched") for runs in watcheds), _crash(held, "held")]
        if crash := next(filter(None, crashes), ""):
            yield crash
            return
        if any(_weights(runs) != _weights(plains[0]) for runs in (*watcheds, held) if runs):
            yield "the weights differ from a plain run's"
        if watched_ms >= (1 + MOST_COST) * plain_ms:
            may_be_noise = watched_ms - min(map(_noise_ms, plains)) < (1 + MOST_COST) * plain_ms
            is_in_doubt = may_be_noise and all(map(_was_disturbed, plains))
            yield f"watching cost {watched_ms / plain_ms - 1:.1%}" + IN_THE_NOISE * is_in_doubt
        elif watched_mean_ms - noise_ms >= (1 + MOST_COST) * plain_mean_ms:
            yield f"watching cost {watched_mean_ms / plain_mean_ms - 1:.1%}"
        marker = _marker(watcheds[0])
        if not marker or abs(marker[2] / 1000 / _step_ms(watcheds[0]) - 1) > MOST_LOOP_ERROR:
            yield "the loop was not found"
        elif not any(it.holds for it in held) or abs(held_ms / period_ms - 1) > MOST_PERIOD_ERROR:
            yield f"held to a period of {period_ms:.1f} ms, a step took {held_ms:.1f} ms"

    return Verdict(_library(watcheds[0]), [*faults()], plain_ms, watched_ms, period_ms, held_ms)


def try_tap(command: Sequence[str]) -> Verdict:
    began_s, everywhere = time.monotonic(), partial(_run_everywhere, command)
    plains = [everywhere("plain")]
    if crash := _crash(plains[0], "plain"):
        return Verdict(faults=[crash])
    if not (_step_ms(plains[0]) and any(_weights(plains[0]))):
        return Verdict(faults=["the job printed no `step N ms T`, or no `weights DIGEST`"])
    watcheds = [everywhere("watched")]
    if not _library(watcheds[0]):
        return Verdict(faults=[_crash(watcheds[0], "watched") or _why_untapped()])
    if not _crash(watcheds[0], "watched"):
        if (step_ms := _step_ms(plains[0])) < LEAST_LOOP_US / 1000:
            return Verdict(faults=[f"a step took {step_ms:.1f} ms, and must take 0.1 to 1 s"])
        is_same = _weights(watcheds[0]) == _weights(plains[0])
        if not (is_same or _weights(everywhere("plain")) == _weights(plains[0])):
            return Verdict(faults=["two plain runs of the job did not end with the same weights"])
    held, period_us = Runs(), round(1000 * PERIOD_LOOPS * _step_ms(watcheds[0]))
    if (marker := _marker(watcheds[0])) and not _crash(watcheds[0], "watched"):
        held = everywhere("held", Grid(marker[0], marker[1], period_us))
    while True:
        verdict = judge(plains, watcheds, held, period_us / 1000)
        is_slow_only = [it.startswith("watching cost") for it in verdict.faults] == [True]
        has_time = meeting.gather(time.monotonic() < began_s + BEGIN_A_PAIR_WITHIN_S)[0]
        is_unsure = not verdict.faults and all(map(_was_disturbed, plains))  # it may hide a cost
        if not ((is_slow_only or is_unsure) and has_time and len(plains) < MOST_PAIRS):
            return verdict
        if is_slow_only:
            watcheds.append(everywhere("watched"))
        plains.append(everywhere("plain"))
        if crash := _crash(plains[-1], "plain"):
            return Verdict(faults=[crash])


def _run_everywhere(command: Sequence[str], name: str, grid: Grid | None = None) -> Runs:
    print(f"running it {name}", flush=True)
    return [Run(*each) for each in meeting.gather(run(command, name != "plain", grid))]


def _why_untapped() -> str:
    if GLOO_VARIABLE in os.environ:
        return "the job loaded no tap: its default group is not gloo's, or it replaces PYTHONPATH"
    if NCCL_VARIABLE not in os.environ:
        return "Hocket on its first server was installed with no C compiler, and has no tap"
    return "the job loaded no tap: its NCCL is older than 2.28, or has another profiler"


def _crash(runs: Runs, name: str) -> str:
    """A rank that died of a signal is the likelier cause."""
    failed = [(rank, it.fault) for rank, it in enumerate(runs) if it.fault]
    rank, fault = min(failed, key=lambda each: "signal" not in each[1], default=(0, ""))
    return fault and f"in the {name} run, rank {rank} {fault}"


def _step_ms(runs: Runs) -> float:
    return max((each.step_ms for each in runs), default=0.0)


def _brisk_ms(runs: Runs) -> float:
    return max(each.brisk_ms for each in runs)


def _mean_ms(runs: Runs) -> float:
    return max(each.mean_ms for each in runs)


def _noise_ms(runs: Runs) -> float:
    return _mean_ms(runs) - _brisk_ms(runs)


def _was_disturbed(runs: Runs) -> bool:
    return _noise_ms(runs) > MOST_COST * _brisk_ms(runs)


def _weights(runs: Runs) -> list[str]:
    return [each.weights for each in runs]


def _library(runs: Runs) -> str:
    return next((each.library for each in runs if each.library), "")


def _marker(runs: Runs) -> Sequence[int]:
    """Some ranks may send only within their server."""
    return next((each.marker for each in runs if each.marker), ())


if __name__ == "__main__":
    found = try_tap(sys.argv[1:])
    if os.environ["RANK"] == "0":
        print(VERDICT + json.dumps(found._asdict()), flush=True)

"""Several policies on one workload, each in a process of its own."""

import os
from collections.abc import Callable, Sequence
from concurrent.futures import ProcessPoolExecutor, as_completed
from multiprocessing import get_context

import numpy as np
from msgspec import Struct

from hocket.sim import SimulatedPolicy
from hocket.sim.score import guard_breaches, slowdowns
from hocket.sim.simulation import Summary, simulate
from hocket.sim.workload import Workload

MOMENTS = 240
COLUMNS = ["goodput", "occupancy", "efficiency", "p99 slowdown", "mean wait", "wait guard"]


class Outcome(Struct, frozen=True):
    summary: Summary
    slowdowns: list[float]  # in order of size
    queued: dict[float, int]  # jobs waiting, at evenly spaced moments in seconds


Comparison = dict[SimulatedPolicy, Outcome]


def compare(
    workload: Workload,
    policies: Sequence[SimulatedPolicy],
    *,
    seed: int,
    stride: int,
    on_progress: Callable[[float], object] = lambda share: None,
) -> Comparison:
    """`best-fit` is always among them, since the wait guard is measured against it."""
    everyone = dict.fromkeys([*policies, "best-fit"])
    processes = min(len(everyone), os.cpu_count() or 1)
    with ProcessPoolExecutor(processes, get_context("spawn")) as pool:
        runs = {policy: pool.submit(_run, workload, policy, seed, stride) for policy in everyone}
        for done, _ in enumerate(as_completed(runs.values()), 1):
            on_progress(done / len(runs))
    return {policy: run.result() for policy, run in runs.items()}


def headline(comparison: Comparison, policy: SimulatedPolicy) -> list[str]:
    """A policy's row under `COLUMNS`."""
    summary = comparison[policy].summary
    return [
        f"{summary.goodput:.1%}",
        f"{summary.occupancy:.1%}",
        f"{summary.efficiency:.1%}",
        f"{summary.slowdown_p99:.2f}",
        f"{summary.wait.mean_s / 60:.0f} min",
        "broken" if guard_breaches(summary, comparison["best-fit"].summary) else "kept",
    ]


def _run(workload: Workload, policy: SimulatedPolicy, seed: int, stride: int) -> Outcome:
    result = simulate(workload, policy, seed=seed, stride=stride)
    moments_s = np.linspace(0, workload.to_s, MOMENTS)
    attempts = [attempt for attempts in result.playback.attempts for attempt in attempts]
    joined_s = [job.submit_s for job in workload.jobs]
    joined_s += (attempt.released_s for attempt in attempts if attempt.stopped)
    submitted = np.searchsorted(sorted(joined_s), moments_s, "right")
    started = np.searchsorted(sorted(each.started_s for each in attempts), moments_s, "right")
    queued = dict(zip(moments_s.tolist(), (submitted - started).tolist(), strict=True))
    return Outcome(result.summary, sorted(slowdowns(result.playback).tolist()), queued)

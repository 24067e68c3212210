"""Several policies on one workload, over several seeds, each run in a process of its own."""

import os
from collections.abc import Callable, Sequence
from concurrent.futures import ProcessPoolExecutor, as_completed
from multiprocessing import get_context
from operator import attrgetter

import numpy as np
from msgspec import Struct

from hocket.sim import SimulatedPolicy
from hocket.sim.limit import goodput_limit, loss_won_back
from hocket.sim.playback import Playback
from hocket.sim.policies import GUARD_BASE, settings_for, tuned_for_teams, tuned_slurm
from hocket.sim.score import Wait, guard_breaches, guard_use, median_of, slowdowns
from hocket.sim.simulation import Summary, simulate
from hocket.sim.workload import Workload

MOMENTS = 240
BUSY = 0.9  # below this limit, a cluster mostly lacks work


class Standing(Struct, frozen=True):
    """How one policy did over the seeds."""

    median: Summary
    goodputs: list[float]  # by seed
    efficiencies: list[float]  # by seed
    loss_won_back: float | None
    guard_use: float
    guard_breaches: list[str]

    @classmethod
    def of(
        cls,
        runs: Sequence[Summary],
        best_fit: Sequence[Summary],
        limit: float,
        guard_base: Sequence[Summary] = (),  # if that is not best-fit
    ) -> "Standing":
        median, base = median_of(runs), median_of(guard_base or best_fit)
        return cls(
            median=median,
            goodputs=[run.goodput for run in runs],
            efficiencies=[run.efficiency for run in runs],
            loss_won_back=loss_won_back(median.goodput, median_of(best_fit).goodput, limit),
            guard_use=guard_use(median, base),
            guard_breaches=guard_breaches(median, base),
        )


class Curves(Struct, frozen=True):
    """What is plotted of a run."""

    slowdowns: list[float]  # in order of size
    queued: dict[float, int]  # jobs waiting, at evenly spaced moments in seconds


class Comparison(Struct, frozen=True):
    workload: Workload
    limit: float
    standings: dict[SimulatedPolicy, Standing]
    slurm: SimulatedPolicy  # its best setting here
    curves: dict[SimulatedPolicy, Curves]  # of the first seed
    slurm_without_stops: tuple[SimulatedPolicy, Summary]  # the best of those, with its median
    logged_wait: Wait | None = None  # in the log that the workload was imported from


def compare(
    workload: Workload,
    policies: Sequence[SimulatedPolicy],
    *,
    seeds: Sequence[int],
    stride: int,
    logged_wait: Wait | None = None,
    on_progress: Callable[[float], object] = lambda share: None,
) -> Comparison:
    """Tuned Slurm is always among them, and so is `best-fit`, which the wait guard goes by.
    With teams the guard goes by `GUARD_BASE`, with the borrowers taken out.

    On a cluster that is not full, Slurm is tuned for efficiency instead of goodput.
    """
    everyone = dict.fromkeys([*policies, "best-fit", *settings_for(workload)])
    processes = min(len(everyone) * len(seeds), len(os.sched_getaffinity(0)))
    with ProcessPoolExecutor(processes, get_context("spawn")) as pool:
        runs = {
            policy: [pool.submit(_run, workload, policy, seed, stride) for seed in seeds]
            for policy in everyone
        }
        owners, base_seeds = workload.without_borrowers(), seeds if workload.quotas else ()
        base_runs = [pool.submit(_run, owners, GUARD_BASE, seed, stride) for seed in base_seeds]
        limit = goodput_limit(workload)
        futures = [run for by_seed in runs.values() for run in by_seed]
        for done, _ in enumerate(as_completed(futures), 1):
            on_progress(done / len(futures))
    summaries = {policy: [run.result()[0] for run in runs[policy]] for policy in runs}
    scores = {policy: median_of(summaries[policy]) for policy in runs}
    merit = attrgetter("goodput" if limit >= BUSY else "efficiency")
    if base := [run.result()[0] for run in base_runs]:
        slurm = without_stops = tuned_for_teams(scores, median_of(base), merit)
    else:
        slurm = tuned_slurm(scores, workload.has_stops, merit)
        without_stops = tuned_slurm(scores, False, merit)
    shown = dict.fromkeys([*policies, slurm, "best-fit"])
    return Comparison(
        workload,
        limit,
        {
            policy: Standing.of(summaries[policy], summaries["best-fit"], limit, base)
            for policy in shown
        },
        slurm,
        {policy: runs[policy][0].result()[1] for policy in shown},
        (without_stops, scores[without_stops]),
        logged_wait,
    )


def _run(
    workload: Workload, policy: SimulatedPolicy, seed: int, stride: int
) -> tuple[Summary, Curves]:
    result = simulate(workload, policy, seed=seed, stride=stride)
    slowed = sorted(slowdowns(result.playback).tolist())
    return result.summary, Curves(slowed, _queued(result.playback))


def _queued(playback: Playback) -> dict[float, int]:
    moments_s = np.linspace(0, playback.workload.to_s, MOMENTS)
    attempts = [attempt for attempts in playback.attempts for attempt in attempts]
    joined_s = [job.submit_s for job in playback.workload.jobs]
    joined_s += (attempt.released_s for attempt in attempts if attempt.is_interrupted)
    joined = np.searchsorted(sorted(joined_s), moments_s, "right")
    left = np.searchsorted(sorted(attempt.started_s for attempt in attempts), moments_s, "right")
    return dict(zip(moments_s.tolist(), (joined - left).tolist(), strict=True))

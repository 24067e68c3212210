"""What a maintenance of the whole site costs before it begins, in hours of the whole cluster.

That is the goodput from its announcement to its start, against a run with no maintenance, plus the
whole attempt of each job that is still running then. The calendar is compared with draining every
server a day ahead. Either way, jobs that can save do so just before the start.
"""

import argparse
import json
import math
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from random import Random
from statistics import mean
from typing import NamedTuple

from msgspec.structs import replace

from bench.runs import add_run_options, seeds_of, within, workload_for
from bench.tiny import add_tiny
from hocket.cli.output import print_table
from hocket.model.calendar_api import NewReservation
from hocket.model.job import LEAVING_SLACK_S, Request
from hocket.model.parts import Part
from hocket.model.usage import FairShare
from hocket.planner.planner import TICK_S
from hocket.scheduler.core.calendar import changes
from hocket.scheduler.core.machine import HANDLERS
from hocket.scheduler.core.servers import operations
from hocket.scheduler.core.state.commands import Drain, Reserve
from hocket.sim.generator import generate
from hocket.sim.presets import PRESETS
from hocket.sim.scheduler import Scheduler
from hocket.sim.simulation import simulate
from hocket.sim.workload import SAVE_LIMIT_S, Workload
from tests.scheduler.core import calendar_look

HOUR_S = 3600.0
DRAIN_AHEAD_S = 24 * HOUR_S
MAINTENANCE_S = 8 * HOUR_S
SITES = ["medium", "told-everything", "loose-limits", "no-limits"]
WAYS = "calendar", "drain"


class Operated(Scheduler):
    """With an operator who prepares for a maintenance at the end of the workload's window."""

    def __init__(self, workload: Workload, way: str | None, restarts: bool) -> None:
        super().__init__(workload.cluster, FairShare())
        self._start_s, self._restarts = workload.to_s, restarts
        last_call_s = workload.to_s - SAVE_LIMIT_S - LEAVING_SLACK_S - TICK_S
        self._enter_s = {"calendar": workload.from_s, "drain": last_call_s, None: math.inf}[way]
        self._drain_s = workload.to_s - DRAIN_AHEAD_S if way == "drain" else math.inf

    def submit(self, request: Request, part: Part | None = None) -> None:
        super().submit(replace(request, has_restarts=self._restarts), part)
        job = self._job(request.name)
        spec = replace(job.spec, time_limit_s=request.time_limit_s, grace_s=request.grace_s)
        spec = replace(spec, save_limit_s=request.save_limit_s)
        self.state.put_job(replace(job, stored_spec=spec))

    def saved(self, name: str, looped_s: float) -> None:
        """A simulated job is given no time back for loading."""
        super().saved(name, looped_s)
        self.state.put_job(replace(job := self._job(name), limit_used_s=job.ran_s))

    def advance(self, now_s: float) -> None:
        super().advance(now_s)
        if now_s >= self._drain_s:
            self._drain_s = math.inf
            for server in range(len(self.state.servers)):
                operations.drain(self.state, Drain(server, "maintenance"))
        if now_s >= self._enter_s:
            self._enter_s = math.inf
            new = NewReservation("all", self._start_s, duration_s=MAINTENANCE_S, maintenance=True)
            changes.reserve(self.state, Reserve(new))

    def asked_to_stop(self) -> list[str]:
        is_near = self.state.ledger.uptime_s > self._start_s - 2 * HOUR_S
        for command in calendar_look.due(self.state) if is_near else ():
            HANDLERS[type(command)](self.state, command)
        return super().asked_to_stop()


class Work(NamedTuple):
    """In hours of the whole cluster."""

    done_h: float
    unused_h: float  # idle, saving or loading
    cut_h: float  # by attempts that the maintenance would end


def _workload(options: argparse.Namespace, name: str, seed: int) -> Workload:
    if name in PRESETS:
        workload = generate(replace(PRESETS[name], measured_h=options.notice_h), seed)
    else:
        workload = workload_for(name, seed)
        notice_s = min(options.notice_h * HOUR_S, workload.to_s - workload.from_s)
        from_s = Random(seed).uniform(workload.from_s, workload.to_s - notice_s)
        workload = replace(workload, from_s=from_s, to_s=from_s + notice_s)
    if usual_h := options.usual_limit_h:
        jobs = (
            replace(it, time_limit_s=it.time_limit_s or usual_h * HOUR_S) for it in workload.jobs
        )
        workload = replace(workload, jobs=tuple(jobs))
    return workload.without_stops() if options.no_stops else workload


def run_once(options: argparse.Namespace, name: str, way: str | None, seed: int) -> Work:
    workload = _workload(options, name, seed)
    scheduler = Operated(workload, way, options.restarts)
    result = simulate(workload, "hocket", seed=seed, stride=options.stride, scheduler=scheduler)
    cut_s = sum(
        job.accelerators * attempts[-1].looped_s(workload.to_s)
        for job, attempts in zip(workload.jobs, result.playback.attempts, strict=True)
        if way and attempts and attempts[-1].halted_s > workload.to_s
    )
    summary, hours = result.summary, (workload.to_s - workload.from_s) / HOUR_S
    unused_h = (summary.losses.idle + summary.losses.stops) * hours
    return Work(summary.goodput * hours, unused_h, cut_s / workload.cluster.accelerators / HOUR_S)


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("sites", nargs="*", help="presets, folders, or folders of them")
    add("--notice-h", type=float, default=72.0, help="from the announcement to the start")
    add("--ways", nargs="+", choices=WAYS, default=WAYS)
    add("--no-stops", action="store_true", help="no job can save")
    add("--restarts", action="store_true", help="every job allows restarts")
    add("--usual-limit-h", type=float, help="for jobs that give none; a longer one runs on")
    add_run_options(parser, seeds=3)
    add_tiny(parser, seeds=1, processes=2, notice_h=1.0)
    return parser.parse_args()


def main() -> None:
    options = parse()
    given = options.sites or (["tiny"] if options.tiny else SITES)
    names, seeds = [name for each in given for name in within(each)], seeds_of(options)
    with ProcessPoolExecutor(options.processes) as pool:
        keys = [
            (name, way, seed) for name in names for way in (None, *options.ways) for seed in seeds
        ]
        runs = {key: pool.submit(run_once, options, *key) for key in keys}
    work = {key: run.result() for key, run in runs.items()}
    rows, lost_h = [], {way: dict[str, float]() for way in options.ways}
    for name in names:
        row = [Path(name).name]
        for way in options.ways:
            pairs = [(work[name, None, seed], work[name, way, seed]) for seed in seeds]
            each_h = [free.done_h - own.done_h + own.cut_h for free, own in pairs]
            lost_h[way][row[0]] = round(mean(each_h), 2)
            row += [f"{mean(each_h):.2f}", f"{min(each_h):.2f} to {max(each_h):.2f}"]
            row += [f"{mean(own.unused_h - free.unused_h for free, own in pairs):.2f}"]
            row += [f"{mean(own.cut_h for _, own in pairs):.2f}"]
        rows.append(row)
    print_table(
        ["site", *(title for way in options.ways for title in (way, "seeds", "unused", "cut"))],
        rows,
    )
    means = {f"{way}_h": round(mean(lost_h[way].values()), 2) for way in options.ways}
    print(json.dumps(means | lost_h))


if __name__ == "__main__":
    main()

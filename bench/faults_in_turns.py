"""Jobs that take turns in real bytes, while the scheduler, its relays and its agents are struck.

Each two racks have two jobs on their one link. The jobs' own records are judged against P5 to P7
and P12, and against the 5% beside a neighbour that is frozen. It exits with 1 on a violation. A
busy machine changes the jobs' loops, so a new plan counts only if no profile beside it has changed.
"""

import argparse
import json
import os
import signal
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from itertools import pairwise
from pathlib import Path

from bench.ecmp.crowding import start_scattered
from bench.tiny import add_tiny
from hocket.gate.rule import MOST_LOSS
from hocket.lab.emulated.record import Looped, Record, read_records
from hocket.lab.lab import Lab, lab_cluster
from hocket.lab.node import Node
from hocket.lab.trial import Emulation, Trial, at_least
from hocket.model.job import Profile

GBPS = 0.02
LOOPS_MS = 400.0, 436.0  # so the first is padded by more than the promise allows on an idle link
SETTLING_LOOPS, AWAY_S, STALL_S, GIVE_OR_TAKE_LOOPS = 150, 22.0, 5.0, 10


def _restart(nodes: Sequence[Node]) -> None:
    for node in nodes:
        node.kill()
    for node in nodes:
        node.start()


def _pause(nodes: Sequence[Node]) -> None:
    for node in nodes:
        node.pause()
    time.sleep(AWAY_S)
    for node in nodes:
        node.resume()


FAULTS: dict[str, Callable[[Lab], None]] = {
    "leader killed": lambda lab: _restart([lab.leader()]),
    "leader paused": lambda lab: _pause([lab.leader()]),
    "replicas killed": lambda lab: _restart(lab.replicas),
    "relays killed": lambda lab: _restart(lab.relays),
    "agents killed": lambda lab: _restart(lab.agents),
    "agents paused": lambda lab: _pause(lab.agents[::3]),
    "all killed": lambda lab: _restart([*lab.replicas, *lab.relays, *lab.agents]),
}


class Run:
    def __init__(self, lab: Lab, scene_s: float) -> None:
        self._lab, self._scene_s, places = lab, scene_s, {}
        for first in range(0, lab.cluster.servers, 4):
            for server, loop_ms in enumerate(LOOPS_MS, first):
                job = Emulation(f"job{server}", 2, Profile(loop_ms, 0.45, GBPS), seed=server)
                places[job] = server, server + 2
        self.trial: Trial = start_scattered(lab, places)
        self._pairs = list(zip(list(places)[::2], list(places)[1::2], strict=True))
        self._frozen_ms = float("inf")  # since when
        self.violations: list[str] = []

    def strike(self, fault: str) -> dict[str, int]:
        """Returns how many jobs took turns, and how many got a new plan."""
        profiles = {job: self.trial.status(job).profile for job in self.trial.ids}
        since_ms, replanned = time.time() * 1000, 0
        FAULTS[fault](self._lab)
        time.sleep(self._scene_s)
        for pair in self._pairs:
            moved = [
                job for job in pair if len({it.version for it in self._loops(job, since_ms)}) > 1
            ]
            replanned += len(moved)
            if moved and all(self.trial.status(job).profile == profiles[job] for job in pair):
                self.violations.append(f"P12: {moved[0].name} was replanned after `{fault}`")
        return {"timed": self._timed(since_ms), "replanned": replanned}

    def freeze_neighbours(self) -> dict[str, float]:
        """Returns the most that holds took of a job's time, and how many had turns afterwards."""
        pids = [it.started.pid for _, other in self._pairs for it in self._records(other)]
        self._frozen_ms, shares = time.time() * 1000, []
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        time.sleep(4 * self._scene_s)
        for job, _ in self._pairs:
            loops = self._loops(job, self._frozen_ms)
            held_ms, all_ms = sum(it.hold_ms for it in loops), sum(it.loop_ms for it in loops)
            shares.append(held_ms / (all_ms or 1.0))
            if held_ms > MOST_LOSS * all_ms + GIVE_OR_TAKE_LOOPS * job.profile.iteration_ms:
                self.violations.append(f"5%: {job.name} was held {shares[-1]:.1%} of its time")
        for pid in pids:
            os.kill(pid, signal.SIGCONT)
        since_ms = time.time() * 1000
        time.sleep(self._scene_s)
        return {"most_held": round(max(shares), 3), "timed_again": self._timed(since_ms)}

    def judge_records(self) -> Iterator[str]:
        for job in self.trial.ids:
            plans = defaultdict(set)
            for record in self._records(job):
                for loop in record.loops:
                    plans[loop.version].add((loop.planned_period_ms, loop.shift_ms))
                for one, later in pairwise(record.loops):
                    if later.version < one.version:
                        yield f"P6: {job.name} went back to version {later.version}"
                    if one.began_ms + 1000 * STALL_S < later.began_ms < self._frozen_ms:
                        yield f"P7: {job.name} stood still after loop {one.number}"
                if record.exited or record.started.attempt > 1:
                    yield f"P7: {job.name} was ended"
            if twice := [version for version, own in plans.items() if len(own) > 1]:
                yield f"P5: version {twice[0]} of {job.name} named two plans"

    def _timed(self, since_ms: float) -> int:
        return sum(any(it.period_ms for it in self._loops(job, since_ms)) for job in self.trial.ids)

    def _records(self, job: Emulation) -> Iterator[Record]:
        return read_records(self._lab.folder / "records", self.trial.ids[job])

    def _loops(self, job: Emulation, since_ms: float) -> list[Looped]:
        return [it for it in next(self._records(job)).loops if it.began_ms > since_ms]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--pairs", type=int, default=6, help="of jobs")
    parser.add_argument("--scene-s", type=float, default=40.0, help="after each fault")
    parser.add_argument("--faults", nargs="*", choices=FAULTS, default=list(FAULTS))
    add_tiny(parser, pairs=1, scene_s=0.5, faults=["agents killed"])
    options = parser.parse_args()
    cluster = lab_cluster(2 * options.pairs, 2, link_gbps=GBPS)
    with tempfile.TemporaryDirectory() as scratch, Lab(cluster, Path(scratch), relays=2) as lab:
        run, figures = Run(lab, options.scene_s), dict[str, object]()
        run.trial.run(timing=True, until=at_least(1 if options.tiny else SETTLING_LOOPS))
        for fault in options.faults:
            figures[fault] = run.strike(fault)
            print(fault, figures[fault], flush=True)
        figures |= run.freeze_neighbours()
        violations = [*run.violations, *run.judge_records()]
    print(json.dumps({"jobs": 2 * options.pairs, **figures, "violations": violations}))
    sys.exit(bool(violations) and not options.tiny)


if __name__ == "__main__":
    main()

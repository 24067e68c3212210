"""P4 to P7: what agents accept, and the plans that jobs then loop on."""

import math
from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise, product

from hocket.model.plan import Turns
from tests.faults.checkers.deadlines import STALL_S
from tests.faults.checkers.jobs import DESTROYING
from tests.faults.checkers.limits import reached_its_limit
from tests.faults.history import History, Process, grouped
from tests.faults.records import Looped, Verdict

OFF_GRID_MS = 0.5
TAKING_UP_S = 2.0  # from an agent's accepting a plan until the job's gate has it
LOOP_GAP_S = 0.5  # a process that is killed was alive for up to this long after its last loop
MOST_HELD = 0.05  # of the time
HOLD_CREDIT_S = 2.0  # ten loops, which a gate may have saved up or may owe


def accepts_on(history: History, server: int) -> list[Verdict]:
    return [verdict for verdict in history.verdicts_on[server] if verdict.verdict == "accept"]


class Accepted:
    """For each task, by server, job and attempt: when its agent first accepted what."""

    def __init__(self, history: History) -> None:
        self._versions: dict[tuple[int, str, int], dict[int, float]] = defaultdict(dict)
        self._start_s: dict[tuple[int, str, int], float] = {}
        self._stops_s: dict[tuple[int, str, int], list[float]] = defaultdict(list)
        self._orders_s: dict[tuple[int, str, int], list[tuple[float, float]]] = defaultdict(list)
        self._runs_of = grouped(history.processes, _task)
        for server in list(history.verdicts_on):
            before: set[tuple[int, str, int]] = set()
            standing: dict[tuple[int, str, int], float] = {}
            for verdict in accepts_on(history, server):
                if verdict.position is not None:
                    standing = self._take_orders(verdict, before, standing)
                    before = self._take(verdict, before)
            for task, from_s in standing.items():
                self._orders_s[task].append((from_s, math.inf))

    def _take_orders(
        self,
        verdict: Verdict,
        wanted: set[tuple[int, str, int]],
        standing: dict[tuple[int, str, int], float],
    ) -> dict[tuple[int, str, int], float]:
        """Notes from when until when an order stood to stop a task that had been told to run."""
        stopped = {(verdict.server, one.job, one.attempt) for one in verdict.launches if one.stop}
        for task in standing.keys() - stopped:
            self._orders_s[task].append((standing[task], verdict.at_s))
        return {
            task: standing.get(task, verdict.at_s)
            for task in stopped
            if task in wanted or task in standing
        }

    def _take(
        self, verdict: Verdict, before: set[tuple[int, str, int]]
    ) -> set[tuple[int, str, int]]:
        wanted = set()
        for launch in verdict.launches:
            task = verdict.server, launch.job, launch.attempt
            self._versions[task].setdefault(launch.version, verdict.at_s)
            if not (launch.stop or launch.standby):
                wanted.add(task)
                self._start_s.setdefault(task, verdict.at_s)
        for task in before - wanted:
            self._stops_s[task].append(verdict.at_s)
        return wanted

    def versions(self, process: Process) -> dict[int, float]:
        return self._versions[_task(process)]

    def start_s(self, process: Process) -> float:
        return self._start_s.get(_task(process), math.inf)

    def stop_s(self, process: Process) -> float:
        return min(self.stops_s(process), default=math.inf)

    def was_stopped_through_a_peer(self, process: Process) -> bool:
        """Whether, while it lived, another of its servers had an order that a shim passes on.

        An order that follows its end may be the result of it. A task that is over passes on none.
        """
        it = process.started
        alive_s = process.exited.at_s if process.exited else process.last_sign_s + LOOP_GAP_S
        for peer in set(it.servers) - {it.server}:
            task = peer, it.job, it.attempt
            runs = self._runs_of.get(task, [])
            ends_s = [run.exited.at_s if run.exited else math.inf for run in runs]
            by_s = min(alive_s, max(ends_s, default=math.inf))
            if any(from_s <= by_s and it.at_s < to_s for from_s, to_s in self._orders_s[task]):
                return True
        return False

    def stops_s(self, process: Process) -> list[float]:
        return self._stops_s[_task(process)]


def _task(process: Process) -> tuple[int, str, int]:
    return process.started.server, process.started.job, process.started.attempt


def no_older_epoch(history: History) -> Iterator[str]:
    """P4. No server accepts an epoch below one that it has, and only what it accepts is done."""
    for server in list(history.verdicts_on):
        for earlier, later in pairwise(accepts_on(history, server)):
            if later.epoch < earlier.epoch:
                yield f"server {server} accepted epoch {later.epoch} after {earlier.epoch}"
    accepted = Accepted(history)
    for process in history.processes:
        if accepted.start_s(process) > process.started.at_s:
            yield f"{process} started, though its agent had accepted no such order"
        for version in {loop.version for loop in process.loops} - set(accepted.versions(process)):
            yield f"{process} looped on version {version}, which its agent never accepted"


def one_plan_a_version(history: History) -> Iterator[str]:
    """P5. Processes, agents and clients all know a version as the same turns, from time 0."""
    contents: dict[tuple[str, int], set[Turns | None]] = defaultdict(set)
    for process in history.processes:
        for loop in process.loops:
            contents[process.started.job, loop.version].add(loop.turns)
        if any(map(_is_off_grid, process.loops)):
            yield f"{process} counted its turns from another origin"
    for verdicts in history.verdicts_on.values():
        for launch in (launch for verdict in verdicts for launch in verdict.launches):
            contents[launch.job, launch.version].add(launch.turns)
    for call in history.calls:
        if call.seen and call.seen.version:
            contents[call.job, call.seen.version].add(call.seen.turns)
    for (job, version), plans in contents.items():
        if len(plans) > 1:
            yield f"version {version} of job {job} was known as each of {plans}"


def _is_off_grid(loop: Looped) -> bool:
    if loop.turns is None or loop.turn_ms is None:
        return False
    off_ms = math.remainder(loop.turn_ms - loop.turns.shift_ms, loop.turns.period_ms)
    return abs(off_ms) > OFF_GRID_MS


def versions_in_order(history: History) -> Iterator[str]:
    """P6. On no server does a job's version go down."""
    for process in history.processes:
        for earlier, later in pairwise(process.loops):
            if later.version < earlier.version:
                yield f"{process} went from version {earlier.version} to {later.version}"
    for server in list(history.verdicts_on):
        latest: dict[str, int] = {}
        for launch in (one for verdict in accepts_on(history, server) for one in verdict.launches):
            if launch.version < latest.get(launch.job, 0):
                yield f"server {server} went back to version {launch.version} of job {launch.job}"
            latest[launch.job] = launch.version


def cut_off_jobs_loop_on(history: History) -> Iterator[str]:
    """P7. Until it is told to stop, a job loops on the last plan that its agent accepted."""
    accepted, runs_of = Accepted(history), grouped(history.processes, _task)
    for process in history.processes:
        server = [process.started.server]
        for from_s, to_s in stalls(history, process):
            if history.struck(server, from_s, to_s, {"partition", "kill", "pause"}):
                yield f"{process} stood still for {to_s - from_s:.1f} s while it was cut off"
        earlier_s = _earlier_run_ended_s(runs_of[_task(process)], process, accepted)
        for version, at_s in accepted.versions(process).items():
            if at_s < earlier_s:
                continue
            late = (loop for loop in process.loops if loop.at_s > at_s + TAKING_UP_S)
            faults = history.struck(
                server, at_s, at_s + TAKING_UP_S, {"kill", "pause", "pause job"}
            )
            own_shim = "shim", process.started.key  # by way of which a plan reaches the gate
            interrupted = any(
                it.kind != "pause job" or (it.detail, it.key) == own_shim for it in faults
            )
            if any(loop.version < version for loop in late) and not interrupted:
                yield f"{process} looped on an older plan after version {version} was accepted"
        if history.windows("ending") and _was_cut_short(history, accepted, process):
            yield f"{process} was ended, though nobody had told its agent to end it"


def holds_are_bounded(history: History) -> Iterator[str]:
    """These jobs send nothing, so all that they are held for is lost beyond running free."""
    for window, process in product(history.windows("lied to"), history.processes):
        submissions = history.calls_of[process.started.key]
        if any(call.order and call.order.mute for call in submissions):
            continue  # a job that hides its own loop is promised nothing
        loops = [loop for loop in process.loops if window.began_s < loop.at_s < window.ended_s]
        held_s = sum(loop.hold_ms for loop in loops) / 1000
        if held_s > MOST_HELD * (window.ended_s - window.began_s) + HOLD_CREDIT_S:
            yield f"{process} was held for {held_s:.1f} s beside neighbours that send nothing"


def stalls(history: History, process: Process) -> Iterator[tuple[float, float]]:
    """Long times between loops, other than those for which the process was paused or parked."""
    signs_s = [process.started.at_s, *(loop.at_s for loop in process.loops)]
    for from_s, to_s in pairwise(signs_s + ([process.exited.at_s] if process.exited else [])):
        parked_s = sum(end - start for start, end in process.parked if from_s < start < to_s)
        if to_s - from_s - parked_s > STALL_S and not history.struck(
            [process.started.server], from_s, to_s, {"pause job"}
        ):
            yield from_s, to_s


def _earlier_run_ended_s(namesakes: list[Process], process: Process, accepted: Accepted) -> float:
    """A task that runs twice breaks P2. Where that is waived, each run has its own plans.

    A run may be sent plans after its last sign of life, until its agent is told that it is over.
    """
    it = process.started
    runs = (
        p
        for p in namesakes
        if p.started.rank == it.rank or (p.started.key, p.started.servers) != (it.key, it.servers)
    )
    if not (signs_s := [p.last_sign_s for p in runs if p.last_sign_s < it.at_s]):
        return -math.inf
    return max(signs_s + [at_s for at_s in accepted.stops_s(process) if at_s < it.at_s])


def _was_cut_short(history: History, accepted: Accepted, process: Process) -> bool:
    if process.exited and process.exited.code < 128:
        return False
    if reached_its_limit(history, process.started.key, process.started.attempt):
        return False
    server, last_s = [process.started.server], process.last_sign_s
    by_s = process.exited.at_s if process.exited else last_s + STALL_S
    struck = history.struck(server, last_s, by_s, DESTROYING | {"pause job"})
    was_told = accepted.stop_s(process) <= by_s or accepted.was_stopped_through_a_peer(process)
    return not (was_told or struck)

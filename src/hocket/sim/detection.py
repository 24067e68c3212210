"""What the scheduler is told of faults, and when. What it does about them is its own affair."""

import heapq
import math
from collections.abc import Callable
from functools import partial
from itertools import count

from hocket.sim.faults import Cause, Fault
from hocket.sim.playback import Attempt, Playback
from hocket.sim.scheduler import Scheduler

# From a fault until its jobs fail. Hocket's were measured, with a power command and
# --restart-if-hung. Slurm's are NCCL's timeout and SlurmdTimeout.
HOCKET_DELAYS_S: dict[Cause, float] = {"crash": 15, "hang": 60, "dead": 45, "rack": 70}
SLURM_DELAYS_S: dict[Cause, float] = {"crash": 15, "hang": 600, "dead": 300, "rack": 300}
# Until the power command has fenced it. A rack's is for a dead switch, with `when_stalled`.
# A rack without power takes 47 s.
FENCE_S: dict[Cause, float] = {"dead": HOCKET_DELAYS_S["dead"], "rack": HOCKET_DELAYS_S["rack"]}
HEALTH_CHECK_S = 120.0  # until a warned server fails its health check
STRAGGLER_S = 120.0  # that a job of several servers loops on a slow one, until it is named


class Detection:
    def __init__(self, playback: Playback, scheduler: Scheduler, as_slurm: bool) -> None:
        self._playback, self._hardware, self._scheduler = playback, playback.hardware, scheduler
        self._as_slurm = as_slurm
        self._agenda: list[tuple[float, int, Callable[[], None]]] = []
        self._order = count()
        for fault in playback.workload.faults or ():
            for at_s in {_noticed_s(fault), fault.out_s, fault.back_s}:
                self._at(max(0.0, at_s), partial(self._report, fault))
            if fault.server is not None and fault.speed < 1 and not as_slurm:
                named_s = max(0.0, fault.begins_s) + STRAGGLER_S
                self._at(named_s, partial(self._look_for_a_straggler, fault.server, fault))

    @property
    def next_s(self) -> float:
        return self._agenda[0][0] if self._agenda else math.inf

    def catch_up(self) -> list[int]:
        """Tells the scheduler all that is due, and returns the jobs that have just been hit."""
        now_s, hits = self._playback.now_s, self._playback.apply_faults()
        delays_s = SLURM_DELAYS_S if self._as_slurm else HOCKET_DELAYS_S
        for job, fault in hits.items():
            self._at(now_s + delays_s[fault.cause], partial(self._fail, job, fault))
        while self.next_s <= now_s:
            heapq.heappop(self._agenda)[2]()
        return list(hits)

    def leave_sick_servers(self) -> None:
        """Slurm only drains them."""
        if not self._as_slurm:
            self._scheduler.leave_sick_servers()

    def _look_for_a_straggler(self, server: int, fault: Fault) -> None:
        """Only a job's slowest server is named, and against the mean of the others."""
        playback, hardware, now_s = self._playback, self._hardware, self._playback.now_s
        if not fault.is_sick(now_s):
            return
        self._at(now_s + STRAGGLER_S / 2, partial(self._look_for_a_straggler, server, fault))
        for job in playback.jobs_on({server}):
            attempt = playback.attempts[job][-1]
            if len(attempt.servers) == 1 or attempt.looped_s(now_s) < STRAGGLER_S:
                continue
            others = set(attempt.servers) - {server}
            sick = [each.speed for each in hardware.faults_of(others) if each.is_sick(now_s)]
            if fault.speed <= min(sick, default=1.0):
                mean = 1 + sum(1 / speed - 1 for speed in sick) / len(others)
                slower_by, at_once = 1 / fault.speed / mean - 1, fault.begins_s <= attempt.loaded_s
                name = playback.workload.jobs[job].name
                self._scheduler.report_straggler(name, server, slower_by, at_once)

    def _at(self, at_s: float, action: Callable[[], None]) -> None:
        heapq.heappush(self._agenda, (float(at_s), next(self._order), action))

    def _report(self, fault: Fault) -> None:
        now_s = self._playback.now_s
        if fault.link and not self._as_slurm:
            self._scheduler.set_link(*fault.link, self._hardware.link_speed(fault.link, now_s) > 0)
        for server in self._hardware.servers_of(fault):
            own = self._hardware.faults_of([server])
            known = [each for each in own if _noticed_s(each) <= now_s < each.back_s]
            if any(each.is_out(now_s) and each.cause in FENCE_S for each in known):
                self._scheduler.lose_agent(server)
            else:
                self._scheduler.report_health(server, is_healthy=not known)

    def _fail(self, job: int, fault: Fault) -> None:
        """The first fault sets when a job fails. A later one may still delay its next start."""
        playback, scheduler = self._playback, self._scheduler
        name, attempt = playback.workload.jobs[job].name, playback.attempts[job][-1]
        playback.fail(job)
        if self._as_slurm:
            scheduler.requeue_at_once(name)
            return
        if attempt.looped_s(playback.now_s):
            scheduler.note_looping(name)
        broken = set(self._hardware.servers_of(fault))
        silent, fenced_s = self._silent_servers(attempt)
        if fault.cause == "crash":
            scheduler.crash(name, broken - silent)
        elif fault.cause == "hang":
            scheduler.stop_hung(name)
        if fenced_s > playback.now_s:  # the other ranks time out
            scheduler.crash(name, set(attempt.servers) - silent)
            held_s = scheduler.holds_idle_servers_s(name)
            if playback.now_s + held_s < fenced_s:
                self._at(playback.now_s + held_s, partial(scheduler.release_partly, name))
            self._at(fenced_s, partial(scheduler.end_tasks, name, lost=silent))
        else:
            scheduler.end_tasks(name, lost=silent)

    def _silent_servers(self, attempt: Attempt) -> tuple[set[int], float]:
        """Those whose agents were lost since its hit, and when the last of them is fenced."""
        silent, fenced_s = set[int](), 0.0
        for fault in set(self._hardware.faults_of(attempt.servers)):
            if fault.cause in FENCE_S and attempt.hit_s <= fault.out_s <= self._playback.now_s:
                silent.update(self._hardware.servers_of(fault))
                fenced_s = max(fenced_s, fault.out_s + FENCE_S[fault.cause])
        return silent, fenced_s


def _noticed_s(fault: Fault) -> float:
    is_warned = fault.server is not None and fault.speed == 1
    return min(fault.begins_s + HEALTH_CHECK_S, fault.out_s) if is_warned else fault.out_s

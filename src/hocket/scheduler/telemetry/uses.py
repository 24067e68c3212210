"""What running jobs use. Every replica keeps a copy, and none of it is in the log.

A job is *idle* if all its accelerators are unused, or if some are while others work. Otherwise its
quiet servers may only be waiting for one that loads or compiles. A report costs the same however
wide its job is, since each job has running sums.
"""

import math
from collections import Counter, OrderedDict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from itertools import islice
from operator import add, sub

from msgspec.structs import astuple

from hocket.model.arrays import split_id
from hocket.model.use import USE_REPEATED_S, JobUse, TaskUse, UseReport
from hocket.scheduler.core.state.state import Changes
from hocket.scheduler.replication.log_follower import LogFollower
from hocket.scheduler.replication.peers import PeerMessage, Peers, UsesSeen
from hocket.scheduler.telemetry.looping import Looping

REPORTS_MISSED = 2.5  # after which nothing is known of a task
SHARED_AT_ONCE = 500
EXPIRED_A_SWEEP = 5_000

_NOTHING = TaskUse()


@dataclass(slots=True)
class _Job:
    attempt: int
    by_server: dict[int, TaskUse]
    total: TaskUse = _NOTHING
    at_rest: int = 0  # accelerators
    gone: int = 0  # of its tasks, when their reports were last dropped
    idle_since_s: float = math.inf  # an uptime


class JobUses:
    def __init__(self, log_follower: LogFollower, peers: Peers, looping: Looping) -> None:
        self.unread = 0  # accelerators whose use cannot be told
        self._log_follower = log_follower
        self._peers = peers
        self._looping = looping
        self._jobs: dict[str, _Job] = {}
        self._unused_by_array = Counter[str]()
        self._heard_s = OrderedDict[tuple[str, int], float]()  # by job and server, oldest first
        self._unshared: list[tuple[int, UseReport]] = []
        self._owed: dict[int, Iterator[tuple[int, UseReport]]] = {}  # by peer

    @property
    def idle(self) -> dict[str, int]:
        """The idle jobs, each with its unused accelerators."""
        return self._looping.unused_by_job

    def unused(self, job: str) -> int:
        """An array's are those of its elements."""
        return self.idle.get(job) or self._unused_by_array[job]

    def of(self, job: str) -> JobUse | None:
        if (known := self._jobs.get(job)) is None:
            return None
        total, ledger = known.total, self._log_follower.state.ledger
        return JobUse(
            servers=len(known.by_server),
            cores=total.millicores / 1000,
            memory_gib=total.memory_mib / 1024,
            gpu_busy=total.gpu_percent / 100 / total.sampled if total.sampled else None,
            gpu_memory_gib=total.gpu_memory_mib / 1024,
            unread_accelerators=total.unread,
            idle_since_s=ledger.date_of(known.idle_since_s) if job in self.idle else None,
        )

    def from_agent(self, server: int, reports: Iterable[UseReport]) -> None:
        self._unshared += ((server, report) for report in reports if self._note(server, report))
        if len(self._unshared) >= SHARED_AT_ONCE:
            self.share()

    def from_peer(self, seen: PeerMessage) -> None:
        if not isinstance(seen, UsesSeen):
            return
        for server, report in seen.reports:
            if not (seen.are_old and (report.job, server) in self._heard_s):
                self._note(server, report)

    def share(self) -> None:
        if self._unshared:
            self._peers.broadcast(UsesSeen(self._unshared))
            self._unshared = []

    def catch_up_peers(self) -> None:
        """Tells a peer that has begun to listen of the idle jobs. The others will report again."""
        self._owed = {
            peer: self._owed.get(peer) or self._of_idle_jobs()
            for peer in sorted(self._peers.listening())
        }
        for peer, reports in self._owed.items():
            if some := list(islice(reports, SHARED_AT_ONCE)):
                self._peers.send(peer, UsesSeen(some, are_old=True))

    def changed(self, changes: Changes | None) -> None:
        jobs = self._log_follower.state.jobs
        for name in changes.ended if changes else list(self._jobs):
            known, job = self._jobs.get(name), jobs.get(name)
            if known and not (job and job.is_placed and job.attempt == known.attempt):
                self._forget(name)

    def sweep(self) -> None:
        """Drops the reports that are old, and those of tasks that are gone."""
        state = self._log_follower.state
        old_s = state.ledger.uptime_s - REPORTS_MISSED * USE_REPEATED_S
        for _ in range(min(EXPIRED_A_SWEEP, len(self._heard_s))):
            task, heard_s = next(iter(self._heard_s.items()))
            if heard_s >= old_s:
                break
            self._drop(*task)
        for job in self._jobs.keys() & state.partly_gone:
            known, gone = self._jobs[job], state.jobs[job].latest.rows.gone
            if known.gone != gone:
                known.gone = gone
                for server in [n for n in known.by_server if not state.servers[n].task_of(job)]:
                    self._drop(job, server)

    def _of_idle_jobs(self) -> Iterator[tuple[int, UseReport]]:
        for job in list(self.idle):
            if known := self._jobs.get(job):
                for server, use in list(known.by_server.items()):
                    yield server, UseReport(job, known.attempt, use)

    def _note(self, server: int, report: UseReport) -> bool:
        state, job, use = self._log_follower.state, report.job, report.use
        task = state.servers[server].task_of(job) if server < len(state.servers) else None
        if not task or task.attempt != report.attempt:
            return False
        if use.unused + use.working + use.unread > len(task.slots):
            return False
        if (known := self._jobs.get(job := task.job)) is None:
            known = self._jobs[job] = _Job(task.attempt, {})
        old, known.by_server[server] = known.by_server.get(server, _NOTHING), use
        self._heard_s[job, server] = state.ledger.uptime_s
        self._heard_s.move_to_end((job, server))
        if use.unused:
            known.idle_since_s = min(known.idle_since_s, state.ledger.uptime_s - use.quiet_s)
        self._recount(job, known, old, use)
        return True

    def _drop(self, job: str, server: int) -> None:
        del self._heard_s[job, server]
        known = self._jobs[job]
        self._recount(job, known, known.by_server.pop(server), _NOTHING)
        if not known.by_server:
            self._forget(job)

    def _forget(self, job: str) -> None:
        known = self._jobs.pop(job)
        for server in known.by_server:
            del self._heard_s[job, server]
        self.unread -= known.total.unread
        self._put_unused(job, 0)

    def _recount(self, job: str, known: _Job, old: TaskUse, new: TaskUse) -> None:
        changes = map(sub, astuple(new), astuple(old))
        total = known.total = TaskUse(*map(add, astuple(known.total), changes))
        self.unread += new.unread - old.unread
        known.at_rest += _at_rest(new) - _at_rest(old)
        if total.unused:
            held = self._log_follower.state.jobs[job].latest.live_accelerators
            self._put_unused(job, total.unused if total.working or known.at_rest >= held else 0)
        else:
            known.idle_since_s = math.inf
            self._put_unused(job, 0)

    def _put_unused(self, job: str, unused: int) -> None:
        if more := unused - self.idle.get(job, 0):
            self._looping.put_unused(job, unused)
            self._unused_by_array[array := split_id(job)[0]] += more
            if not self._unused_by_array[array]:
                del self._unused_by_array[array]


def _at_rest(use: TaskUse) -> int:
    """The unused accelerators, and any unread ones beside them: that server is not loading."""
    return use.unused + use.unread if use.unused else 0

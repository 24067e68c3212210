"""Where flows are not seen, no link can be named. But a job's bursts still show that one is slow.

A job whose bursts stay far longer than its own record starts again on the same servers, so that its
new connections are hashed afresh. That may fail, and the cause may be another, so it has few tries.
A replica that restarts forgets the records, and then moves no job that is slow already.
"""

from collections.abc import Callable, Iterator
from dataclasses import dataclass

from hocket.model.topology import UP, Link
from hocket.scheduler.core.attempts import bad_links, moves
from hocket.scheduler.core.state.commands import HashAgain
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.state import Changes, State
from hocket.scheduler.telemetry.loops import LoopTelemetry

TIMES_LONGER = 3.0  # for the same bytes, and so many times again for each job that it may meet
LEAST_LOSS = 0.25  # of its loop
LOOK_S, LASTING_S = 15.0, 60.0
MOST_TRIES = 3  # until its bursts are as fast as they were


@dataclass(slots=True)
class _Record:
    servers: tuple[int, ...]
    burst_ms: float
    sent_bytes: float
    slow_since: tuple[int, float] | None = None  # an attempt, and an uptime
    tried: frozenset[int] = frozenset()  # attempts


class SlowBursts:
    def __init__(self, loops: LoopTelemetry, jobs_below: Callable[[Link], list[Job]]) -> None:
        self._loops, self._jobs_below = loops, jobs_below
        self._records: dict[str, _Record] = {}  # by job
        self._looked_s = 0.0

    def changed(self, state: State, changes: Changes | None) -> None:
        for name in changes.replaced if changes else list(self._records):
            if name in self._records and not (
                (job := state.jobs.get(name)) and not job.is_finished
            ):
                del self._records[name]

    def look(self, state: State) -> Iterator[HashAgain]:
        """At the jobs whose loops have changed, and at those that were slow."""
        now_s = state.ledger.uptime_s
        if abs(now_s - self._looked_s) < LOOK_S:
            return
        self._looked_s, names, self._loops.unjudged = now_s, self._loops.unjudged, set()
        for name in sorted(names) if bad_links.can_only_hash_again(state) else ():
            if (job := state.by_state["running"].get(name)) and job.is_stoppable:
                if command := self._judge(state, job):
                    yield command
                if name in self._records and self._records[name].slow_since:
                    self._loops.unjudged.add(name)

    def _judge(self, state: State, job: Job) -> HashAgain | None:
        track, burst_ms = self._loops.tracks.get(job.id), self._loops.settled_burst_ms(job.id)
        if not (track and burst_ms and (sent_bytes := track.latest.report.sent_bytes)):
            return None
        record, now_s = self._records.get(job.id), state.ledger.uptime_s
        if not record or record.servers != job.placement.servers or burst_ms < record.burst_ms:
            record = self._records[job.id] = _Record(job.placement.servers, burst_ms, sent_bytes)
        due_ms = record.burst_ms * max(1.0, sent_bytes / record.sent_bytes)
        is_harmed = burst_ms - due_ms > LEAST_LOSS * track.latest.report.loop_ms
        if not (is_harmed and burst_ms > TIMES_LONGER * due_ms):
            record.slow_since = None
            record.tried = record.tried if is_harmed else frozenset()
            return None
        if not record.slow_since or record.slow_since[0] != job.attempt:
            record.slow_since = job.attempt, now_s
        has_tries = len(record.tried - {job.attempt}) < MOST_TRIES
        if now_s < record.slow_since[1] + LASTING_S or not has_tries or moves.obstacle(state, job):
            return None
        if not (sharing := self._most_sharing(job)) or burst_ms < TIMES_LONGER * sharing * due_ms:
            return None
        record.tried |= {job.attempt}
        return HashAgain(job.id, job.attempt, round(burst_ms / due_ms))

    def _most_sharing(self, job: Job) -> int:
        """How many jobs may use the links above one of its racks or pods. 0 within one rack."""
        peers = job.latest.peers
        tiers = {(peer.rack, False) for peer in peers}, {(peer.pod, True) for peer in peers}
        cables = (Link(n, 0, UP, is_core) for tier in tiers if len(tier) > 1 for n, is_core in tier)
        return max((len(self._jobs_below(cable)) for cable in cables), default=0)

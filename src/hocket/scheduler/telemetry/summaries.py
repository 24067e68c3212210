"""What collectors have told this replica of each job, kept in step with the log."""

import asyncio
from collections.abc import Iterable
from itertools import chain

from msgspec.structs import replace

from hocket.model.api import LoopSample
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.state import Changes
from hocket.scheduler.replication.log_follower import LogFollower
from hocket.scheduler.replication.peers import Peers
from hocket.scheduler.telemetry import samples
from hocket.scheduler.telemetry.loops import LoopTelemetry
from hocket.scheduler.telemetry.parcels import Answer, AttemptId, Gone, LoopSummary, Summary
from hocket.scheduler.telemetry.polling import Collectors
from hocket.scheduler.telemetry.uses import JobUses


class Summaries:
    def __init__(
        self,
        log_follower: LogFollower,
        peers: Peers,
        loops: LoopTelemetry,
        uses: JobUses,
        nonce: int = 0,
    ) -> None:
        self.collectors = Collectors(peers, self._hear, self._retract, nonce)
        self._log_follower = log_follower
        self._loops, self._uses = loops, uses
        self._by_job: dict[str, Summary] = {}
        # Of attempts that are not placed here. The log may be behind, and nothing is told twice.
        self._unplaced: dict[AttemptId, Summary] = {}
        self._gone: dict[str, int] = {}  # by job, how many tasks its keepers were last told of

    async def refresh(self, jobs: Iterable[str]) -> None:
        """Fetches their latest figures, for a person. Without an answer, the last news stands."""
        await asyncio.gather(*(self._ask(job) for job in jobs if job in self._by_job))

    async def samples(self, job: str) -> list[LoopSample]:
        answer = await self._ask(job) or await self._ask(job, is_patient=True)
        if (track := self._loops.tracks.get(job)) is None:
            return []
        packed = (answer and answer.samples) or samples.packed(track.freshest.latest)
        return [LoopSample(*each) for each in samples.SAMPLE.iter_unpack(packed)]

    def changed(self, changes: Changes | None) -> None:
        if changes is None:
            for name in list(self._by_job):
                self._forget(name)
            self._unplaced.clear()
            self.collectors.start_afresh()
            return
        jobs = self._log_follower.state.jobs
        for name in chain(changes.ended, changes.replaced):
            if known := self._by_job.get(name):
                if job := self._placed(known):
                    self._uses.recount(job)
                    self._loops.recount(job)
                else:
                    self._forget(name)
            if name in jobs and (early := self._unplaced.get((name, jobs[name].attempt))):
                self._take(early)

    def sweep(self) -> None:
        """Tells the keepers of tasks that are gone, whose reports would count until they lapse."""
        state = self._log_follower.state
        for name in filter(self._by_job.__contains__, state.partly_gone):
            known, job = self._by_job[name], state.jobs[name]
            gone, servers = job.latest.rows.gone, job.placement.servers
            if known.use and (
                self._gone.get(name) != gone or known.use.servers > len(servers) - gone
            ):
                self._gone[name] = gone
                ranks = [
                    rank for rank, n in enumerate(servers) if not state.servers[n].task_of(name)
                ]
                for holder, _ in known.keepers:
                    self.collectors.send(holder, Gone(name, known.attempt, ranks))

    async def _ask(self, job: str, is_patient: bool = False) -> Answer | None:
        known = self._by_job.get(job)
        answer = known and await self.collectors.ask(job, known.attempt, known.keepers, is_patient)
        if not (answer and known and self._placed(known)):
            return None
        if self._by_job.get(job) is known:  # or else news has come meanwhile, which may be later
            self._loops.show(job, answer.summary.loops)
            self._uses.show(job, answer.summary.use)
        return answer

    def _placed(self, summary: Summary) -> Job | None:
        job = self._log_follower.state.jobs.get(summary.job)
        return job if job and job.is_placed and job.attempt == summary.attempt else None

    def _hear(self, summary: Summary) -> None:
        """A new keeper may speak before it has been handed the track. It speaks again after."""
        known = self._by_job.get(summary.job)
        wiser = known.keepers if known and _is_a_fresh_start(known, summary) else ()
        if not any(it.life != summary.life and self.collectors.is_live(it) for it in wiser):
            self._take(summary)

    def _take(self, summary: Summary) -> None:
        self._unplaced.pop((summary.job, summary.attempt), None)
        if job := self._placed(summary):
            self._by_job[job.id] = summary
            self._uses.take(job, summary.use)
            if summary.loops and _fits(summary.loops, job):
                self._loops.take(job, summary.loops)
            else:
                self._loops.fall_silent(job)
        elif summary.is_current:
            self._unplaced[summary.job, summary.attempt] = summary

    def _forget(self, name: str) -> None:
        del self._by_job[name]
        self._gone.pop(name, None)
        self._loops.forget(name)
        self._uses.forget(name)

    def _retract(self, life: int) -> bool:
        """Nobody has taken over these jobs, so nobody would say when they stop."""
        self._unplaced = {key: it for key, it in self._unplaced.items() if it.life != life}
        orphans = [it for it in self._by_job.values() if it.life == life and it.is_current]
        for summary in orphans:
            self._take(replace(summary, loops=None, use=None))
        return bool(orphans)


def _is_a_fresh_start(known: Summary, later: Summary) -> bool:
    old, new = known.loops, later.loops
    if not (old and known.is_current) or known.attempt != later.attempt or known.life == later.life:
        return False
    return not new or (
        new.first_burst_s != old.first_burst_s and new.totals.loops < old.totals.loops
    )


def _fits(loops: LoopSummary, job: Job) -> bool:
    named = filter(None, (loops.straggler, loops.lasting))
    return all(0 <= node_rank < job.latest.width for node_rank, *_ in named)

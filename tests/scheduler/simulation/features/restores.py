"""The store goes back to a backup of a few seconds ago, and an operator releases what is held.

No job of the backup starts before its release. An attempt that was sound at the restore is left to
finish, whether or not the backup knows it.
"""

from hocket.model.api import Done
from hocket.scheduler.core.state import elements
from hocket.scheduler.core.state.commands import (
    Cancel,
    KeptRevocations,
    Release,
    Restored,
    TrustKeys,
)
from tests.scheduler.simulation.features import Feature
from tests.scheduler.simulation.waits import every_job, held_by_a_restore
from tests.scheduler.simulation.world import FAULTS_S


class Restores(Feature):
    commands = Restored, Release, TrustKeys
    refusals = ("key_expired", "not_found")  # its key, or a job that it awaits, is from before

    def __init__(self, stream):
        super().__init__(stream)
        self._unreleased, self._released = set(), set()  # jobs
        self._cancelled = set()  # jobs whose order to stop may come back with a ticket
        self._sound = []  # launches, at some restore
        for share in self.random.choice([[0.5], [0.3, 0.7], [0.3, 0.7], [0.25, 0.55, 0.85]]):
            stream.loop.call_at(share * FAULTS_S + self.random.uniform(-4, 0), self._back_up)
        stream.loop.call_soon(self._release)

    def _back_up(self):
        if self.state.servers:
            backup = self.stream.store.pasts[-1], self.checks.back_up()
            self.stream.loop.call_later(self.random.choice([0, 0.5, 2, 5]), self._restore, *backup)

    def _restore(self, *backup):
        stream = self.stream
        for job in (*self.state.placed(), *self.state.by_state["queued"].values()):
            stream.meetings.note(self.name, job)
        self._cancelled |= {job.id for job in self.state.placed() if job.cancelled}
        told = {(job.id, job.attempt) for job in self.state.by_state["stopping"].values()}
        stream.restore(*backup)
        self.checks.counts["restores"] += 1
        self._unreleased = {job.id for job in self.state.jobs.values() if not job.is_finished}
        alive = {}
        for host in stream.hosts:
            host._said.clear()
            for name, process in host.processes.items():
                alive.setdefault(name, []).append(process)
        sound = {
            name: own
            for name, own in alive.items()
            if len(own) == len(own[0].launch.peers) and not any(it.ending for it in own)
            if name not in told  # its order may be on its way
        }
        self._sound += (process.launch for own in sound.values() for process in own)
        for job in self.state.placed():
            stream.meetings.note(self.name, job)
            if (job.id, job.attempt) not in sound:
                self.checks.excuse((job.id, job.attempt))

    def _release(self):
        stream = self.stream
        stream.loop.call_later(self.random.uniform(0.5, 2), self._release)
        if self.state.ledger.recovery.machines_in_doubt_since_s is not None:
            stream.propose(KeptRevocations(0, 1, 0))  # as the replicas' services would
        for job in every_job(self.state):
            is_for_good = "released after" in job.reason or "made another job" in job.reason
            if "restore" in job.holds and is_for_good:
                stream.propose(Cancel(job.id, "admin"))  # as the refusal of a release advises
            elif "restore" in job.holds and not job.cancelled:
                spec, pool = job.spec, stream.cluster.pool(job.spec.pool)
                is_whole = job.id not in self.state.jobs and job.index % 2  # unmade
                stream.propose(Release(job.id.partition("_")[0] if is_whole else job.id, "admin"))
                if spec.min_accelerators and not spec.resizable:
                    widths = self.checks.widths[job.id]
                    size = max(widths, default=0) * pool.accelerators_per_server
                    stream.propose(Release(job.id, "admin", accelerators=size or spec.accelerators))

    def before(self, command):
        self._held = held_by_a_restore(self.state, command)

    def after(self, command, result):
        for name in self._held if isinstance(result, Done) else ():
            if "restore" not in elements.shown(self.state, name).holds:
                self._unreleased.discard(name)
                self._released.add(name)
                self.checks.released(name)
        for name in (it.job for it in self.checks.starts if self.state.jobs[it.job].is_placed):
            unreleased = name in self._unreleased or (
                name.partition("_")[0] in self._unreleased and name not in self._released
            )
            assert not unreleased, "restores: a job that may have run was placed again"
        if isinstance(command, Cancel):
            self._sound = [
                it for it in self._sound if command.job not in (it.job, it.job.partition("_")[0])
            ]

    def acts_on(self, job):
        return job.id in self._released

    def at_rest(self):
        for launch in self._sound:
            is_excused = self.checks.is_harmed((launch.job, launch.attempt))
            is_excused |= launch.job in self._cancelled
            assert is_excused or self.checks.has_completed(launch), (
                f"restores: job {launch.job} was ended"
            )

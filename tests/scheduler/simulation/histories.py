"""Jobs leave for the history within a second, while replicas' disks are lost, old, full or slow."""

from contextlib import closing
from functools import partial
from unittest.mock import patch

from msgspec.structs import replace

from hocket.scheduler.core.state import commands
from hocket.scheduler.core.state.commands import Refused
from hocket.scheduler.history import database, keeper, recall
from hocket.scheduler.history.queries import Queries
from hocket.scheduler.history.records import Span
from hocket.scheduler.replication import compaction
from tests.scheduler.invariants import contents
from tests.scheduler.simulation.checks import Checks
from tests.scheduler.simulation.disks import Platter
from tests.scheduler.simulation.nodes import REPLICAS, START_S
from tests.scheduler.simulation.world import FAULTS_S, World


def simulate_history(seed: int) -> Checks:
    with (
        closing(HistoryWorld(seed)) as world,
        patch.object(compaction, "LEAST_LOG_BYTES", 100_000),
        patch.object(keeper, "RECORDS_A_ROUND", 3),
        patch.object(database, "PAGE_BYTES", 1500),
    ):
        world.run()
    return world.checks


class HistoryChecks(Checks):
    def __init__(self, timeline):
        super().__init__(timeline)
        self.finished = {}  # every job, as it ended
        self.platters = []
        self.spoilt = None  # the replica whose disk has lost something, until all are whole

    def _apply(self, entry):
        before = self.truth.ledger.history.head.link
        super()._apply(entry)
        self.finished |= {job: self.truth.jobs[job] for job in self.truth.finished}
        if self.truth.ledger.history.head.link != before:
            self.counts["moves to the history"] += 1
            assert 2 * len({*self.copies(), self.spoilt} - {None}) > REPLICAS, "P17: too few copies"

    def copies(self):
        span = Span.of(self.truth.ledger.history)
        return [n for n, platter in enumerate(self.platters) if not platter.database.lacking(span)]

    def was_acknowledged(self, key, job):
        assert self.acknowledged.setdefault(key, job) == job, "P2: one key made two jobs"

    def at_rest(self, states):
        assert not self.truth.jobs, "P11: a job has not finished, or has not left the state"
        assert len(self.copies()) == REPLICAS, "P17: a history stays incomplete"
        assert self.finished.keys() >= set(self.acknowledged.values()), "P1: a job vanished"
        assert len({job.key for job in self.finished.values()}) == len(self.finished), "P2: a key"
        for platter in self.platters:
            queries = Queries(platter.database, Span.of(self.truth.ledger.history))
            for job in self.finished.values():
                assert _plain(queries.job(job.id)) == _plain(job), "P17: a job has changed"
        assert all(contents(state) == contents(self.truth) for state in states), "P9"


def _plain(job):
    return job and replace(job, stored_spec=job.spec)


class HistoryWorld(World):
    checks_type = HistoryChecks
    recent_s = 0.5

    def run(self):
        self.checks.platters = self.network.platters
        self.network.disk_delay_s = self.network.delay_s
        for _ in range(12):
            fault = self.random.choice([self._lose_disk, self._lose_disk, self._fill_disk])
            self.loop.call_at(self.random.uniform(0, FAULTS_S), fault)
        super().run()

    def _lose_disk(self):
        """Its disk of now, or an empty one, comes back later. The replica may be running."""
        number = self.random.randrange(REPLICAS)
        platter = self.network.platters[number]
        other = platter.copy() if self.timeline.chance(0.5) else Platter()

        def swap():
            checks = self.checks
            if checks.spoilt in (None, number) or self._has_settled():
                checks.spoilt, self._spoilt_s = number, self.timeline.now_s
                checks.counts["lost disks"] += 1
                platter.database = other.database

        self.loop.call_later(self.random.uniform(0, 10), swap)

    def _has_settled(self):
        """No word of the last lost disk can still be on its way into the log."""
        has_waited = self.timeline.now_s > self._spoilt_s + 20
        return has_waited and len(self.checks.copies()) == REPLICAS

    def _fill_disk(self):
        platter = self.random.choice(self.network.platters)
        platter.full = True
        self.loop.call_later(self.random.uniform(0, 15), partial(setattr, platter, "full", False))

    def _submit(self, number):
        """Keys are not in the order of their dates, and come again once their jobs have left."""
        key = f"{int(START_S * 1000) + number}.key" if number % 3 else f"plain{number}"
        command = commands.Submit("alice", key, self._spec())

        async def submit(replica):
            try:
                result = await recall.submit(replica.history, replica.write, command)
            except Refused as refusal:
                excuses = "unknown", "unavailable", "store_full", "retry_later"
                assert refusal.problem.code in excuses, f"P17: refused for good: {refusal}"
            else:
                self.checks.counts["keys found again"] += result.job not in replica.state.jobs
                self.checks.was_acknowledged(key, result.job)

        for after_s in 0, self.random.uniform(0, 30):
            self.loop.call_later(after_s, self._call, submit)

    def _ask(self):
        if not (jobs := list(self.checks.acknowledged.values())):
            return
        job_id = self.random.choice(jobs)
        ended = self.checks.finished.get(job_id)

        async def status(replica):
            await replica.read()
            try:
                job = await recall.find(replica.history, job_id)
            except Refused as refusal:
                assert refusal.problem.code == "unavailable", "P17: an acknowledged job is missing"
            else:
                assert not ended or _plain(job) == _plain(ended), "P17: a job has changed"
                self.checks.counts["answers from the history"] += job_id not in replica.state.jobs

        self._call(status)

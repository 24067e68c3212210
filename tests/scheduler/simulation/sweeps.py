"""A run whose load has arrays, dependencies, holds and updates, under Hocket's own planner."""

from contextlib import closing
from functools import partial
from unittest.mock import patch

from msgspec.structs import replace

from hocket.model.job_control import JobUpdate
from hocket.model.planning import Start
from hocket.model.spec import JobSpec
from hocket.scheduler.core.jobs import agenda, arrays
from hocket.scheduler.core.state import commands
from hocket.scheduler.core.state.commands import Command
from hocket.scheduler.replica import Replica
from hocket.scheduler.replication import compaction
from tests.scheduler.simulation.checks import Checks
from tests.scheduler.simulation.waits import jobs_of
from tests.scheduler.simulation.world import FAULTS_S, LimitedWorld

MEDDLING_S = FAULTS_S + 120.0  # well into the calm, in which latest starts are checked


def simulate_sweeps(seed: int) -> Checks:
    """The bounds are tiny, so that small arrays and short chains run into them."""
    with (
        closing(SweepWorld(seed)) as world,
        patch.object(compaction, "LEAST_LOG_BYTES", 100_000),
        patch.object(arrays, "MOST_QUEUED", 2),
        patch.object(agenda, "STEPS_AN_ENTRY", 3),
    ):
        world.run()
    return world.checks


class SweepWorld(LimitedWorld):
    def run(self) -> None:
        self.network.before_start = self._race
        for _ in range(60):
            self.loop.call_at(self.random.uniform(0, FAULTS_S), self._meddle)
        self.loop.call_at(MEDDLING_S + 10.0, self._release_all)
        super().run()

    def _spec(self) -> JobSpec:
        random, chance = self.random, self.timeline.chance
        spec = replace(super()._spec(), hold=chance(0.1), restarts=random.choice([0, 0, 1]))
        if chance(0.3):
            array = random.choice(["0-4", "1-9:2,20"]) + random.choice(["", "%1", "%2", "%3"])
            command = "sleep", str(random.expovariate(1 / 3))
            spec = replace(
                spec, array=array, command=command, accelerators=random.choice([2, 8, 16])
            )
        if self.checks.acknowledged and chance(0.4):
            kinds = random.choices(["afterok", "afternotok", "afterany"], k=random.choice([1, 2]))
            spec = replace(spec, dependency=",".join(f"{it}:{self._some_job()}" for it in kinds))
        return spec

    def _some_job(self) -> str:
        """A recent job or array, or an element."""
        job = self.random.choice(list(self.checks.acknowledged.values())[-10:])
        return self.random.choice([job, self.random.choice(jobs_of(job, self._spec_of(job)))])

    def _spec_of(self, job: str) -> JobSpec:
        return self.checks.truth.jobs[job].spec

    def _meddle(self) -> None:
        if not self.checks.acknowledged:
            return
        job, by = self._some_job(), self.random.choice(["alice", "alice", "admin"])
        hold, release = commands.PutOnHold(job, by), commands.Release(job, "alice", by_user=True)
        update = partial(commands.Update, job, "alice")
        choices: list[list[Command]] = [
            [hold, release],
            [hold, release, commands.Release(job, "admin")],
            [update(JobUpdate(priority=-1)), update(JobUpdate(priority=0))],
            [update(JobUpdate(time_limit_s=self.random.choice([4, 12, 30])))],
            [commands.Cancel(job, "alice", self.random.choice([None, "pending"]))],
        ]
        delay_s = 0.0
        for command in self.random.choices(choices, [2, 2, 2, 4, 1])[0]:
            self.loop.call_later(delay_s, self._call, partial(_write, command))
            delay_s += self.random.expovariate(1 / 3)

    def _race(self, replica: Replica, start: Start) -> None:
        """Gets a change into the log between the planner's decision and that decision's entry."""
        if self.timeline.now_s < MEDDLING_S and self.timeline.chance(0.3):
            choices: list[list[Command]] = [
                [
                    commands.PutOnHold(start.job, "alice"),
                    commands.Release(start.job, "alice", True),
                ],
                [commands.Update(start.job, "alice", JobUpdate(time_limit_s=60))],
            ]
            for command in self.random.choice(choices):
                replica.proposals.propose(command, 5.0)

    def _release_all(self) -> None:
        for job in self.checks.truth.jobs.values():
            if job.holds:
                self._call(partial(_write, commands.Release(job.id, "admin")))


async def _write(command: Command, replica: Replica) -> None:
    await replica.write(command)

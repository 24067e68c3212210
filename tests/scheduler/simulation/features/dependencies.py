"""Jobs that wait for others, or until a person releases them."""

from msgspec.structs import replace

from hocket.scheduler.core.state.commands import PutOnHold, Release
from tests.scheduler.simulation.features import Feature
from tests.scheduler.simulation.waits import jobs_of


class Dependencies(Feature):
    fields, commands, actions = ("dependency", "hold"), (PutOnHold, Release), 12

    def __init__(self, stream):
        super().__init__(stream)
        self._waited = set()

    def shape(self, spec):
        if not self.checks.acknowledged or self.chance(0.3):
            return replace(spec, hold=self.chance(0.1))
        kinds = ["afterok", "afternotok", "afterany"]
        drawn = self.random.choices(kinds, [3, 1, 10], k=self.random.choice([1, 1, 2]))
        return replace(spec, dependency=",".join(f"{it}:{self._recent_job()}" for it in drawn))

    def _recent_job(self):
        """Or an array, or an element."""
        job = self.random.choice(list(self.checks.acknowledged.values())[-6:])
        return self.random.choice([job, *jobs_of(job, self.state.jobs[job].spec)[:1]])

    def act(self):
        if self.checks.acknowledged:
            job = self._recent_job()
            self.stream.propose(PutOnHold(job, "admin"))
            release = Release(job, "admin")
            self.stream.loop.call_later(self.random.expovariate(1), self.stream.propose, release)

    def mend(self):
        held = (job for job in self.state.jobs.values() if job.state == "held")
        return [Release(job.id, "admin") for job in held if {"user", "operator"} & {*job.holds}]

    def after(self, command, result):
        job = self.state.jobs.get(getattr(result, "job", None))
        if job and job.spec.dependency and job.state == "held":
            self._waited.add(job.id)

    def acts_on(self, job):
        return job.id.partition("_")[0] in self._waited

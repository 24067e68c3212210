"""Trials of the tap and its switches, jobs that opt out, and tapped jobs that die of a signal."""

from typing import ClassVar

from msgspec.structs import replace

from hocket.agent.core.events import TaskId
from hocket.model.tap_api import TapSwitches, TapTrial
from hocket.scheduler.core.state.commands import RecordTapTrial, SwitchTap
from tests.scheduler.simulation.features import Feature

LIBRARIES = "2.28.9", "2.32.7", "gloo"


class Taps(Feature):
    fields, commands, actions = ("tap", "restarts"), (RecordTapTrial, SwitchTap), 40
    apart: ClassVar = {"cpu_jobs": "the planner does not follow a CPU job's traffic"}

    def __init__(self, stream):
        super().__init__(stream)
        self._taps = {}  # by attempt, as it was placed
        self._asked_s = -1.0

    def shape(self, spec):
        if not self.state.ledger.tap.proved and self.stream.loop.time() > self._asked_s + 1:
            self._asked_s = self.stream.loop.time()
            self.stream.propose(RecordTapTrial(TapTrial(LIBRARIES[0]), "admin"))
        if self.chance(0.1):
            return replace(spec, tap=False)
        return replace(spec, restarts=max(spec.restarts, self.random.randrange(2)))

    def act(self):
        stream, random = self.stream, self.random
        if self.chance(0.2):
            trial = TapTrial(random.choice(LIBRARIES), ("the weights differ",) * self.chance(0.3))
            stream.propose(RecordTapTrial(trial, "admin"))
        elif self.chance(0.3):
            stream.propose(SwitchTap(TapSwitches(self.chance(0.7), self.chance(0.5))))
            stream.loop.call_later(2.0, stream.propose, SwitchTap(TapSwitches(watching=True)))
        elif job := self.pick(filter(self.acts_on, self.state.placed())):
            stream.hosts[random.choice(job.placement.servers)].crash(TaskId(job.id, job.attempt))

    def acts_on(self, job):
        return job.latest.tap is not None

    def after(self, command, result):
        for job in self.state.placed():
            tap, attempt = job.latest.tap, (job.key, job.id, job.attempt)
            if attempt in self._taps:
                assert self._taps[attempt] == tap or job.restored, "taps: an attempt's has changed"
            elif not job.restored:
                self._taps[attempt] = tap
                self._check(job)

    def _check(self, job):
        site, tap = self.state.ledger.tap, job.latest.tap
        was_told = any("while it was tapped" in each.what for each in job.history)
        is_gang = job.latest.width > 1 and job.spec.accelerators
        if was_told or not (job.spec.tap and is_gang and site.watching and site.proved):
            assert tap is None, "taps: a job is tapped that must not be"
        elif not job.habits.died_tapped:  # its history may have dropped the event
            assert tap and (tap.libraries, tap.holds) == (site.proved, site.holding), "taps: none"
        self.checks.counts["untapped restarts"] += was_told

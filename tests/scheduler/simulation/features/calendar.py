"""Reservations and maintenance, held to P18 and to docs/calendar.md by rules of its own.

Each entry has a reason that no other has had, which tells it from a later one of the same name.
"""

import math
from itertools import count

from msgspec.structs import replace

from hocket.model import job as job_model
from hocket.model.api import Acknowledgement
from hocket.model.calendar import numbers_in
from hocket.model.calendar_api import NewReservation, ReservationChange
from hocket.model.job_control import JobUpdate
from hocket.model.plan import Placement
from hocket.scheduler.core.state import commands as c
from tests.scheduler.simulation.features import Feature
from tests.scheduler.simulation.nodes import START_S
from tests.scheduler.sure_room import killed_s, time_to_leave_s

LOAN_S = 2.0  # in place of a day
LATE_S = 10.0  # a launch that has taken longer may be called off
SLACK_S = 15.0 + 5.0  # that is left free for a launch, and for a decision to reach the log
ASKING_S = 30.0  # likewise, to ask a job to leave
USERS = "user0", "user1", "user2"


class Calendar(Feature):
    fields, actions = ("reservation",), 14
    commands = c.Reserve, c.ChangeReservation, c.Unreserve, c.MakeWay, c.MendReservation
    refusals = ("not_found", "forbidden", "impossible")  # its entry is gone, or has changed

    def __init__(self, stream):
        super().__init__(stream)
        stream.patch.setattr(job_model, "LOAN_S", LOAN_S)
        first = NewReservation("a", None, None, 30, self._names(2, 10), users=USERS, reason="a")
        stream.loop.call_at(2.0, stream.propose, c.Reserve(first))
        self._serials = count()
        self._meant = {}  # by job or array, the reason of the entry that it named

    def shape(self, spec):
        pool = self.stream.cluster.pool(spec.pool)
        fewest = pool.servers_for(spec.min_accelerators or spec.accelerators) or spec.servers
        entries = [it for it in self.state.ledger.calendar if it.sizes.get(pool.name, 0) >= fewest]
        if (entries := [it for it in entries if it.users]) and self.chance(0.7):
            return replace(spec, reservation=self.random.choice(entries).name)
        return spec

    def act(self):
        random, entries, propose = self.random, self.state.ledger.calendar, self.stream.propose
        if not entries or self.chance(0.4):
            self._reserve()
        elif self.chance(0.4):
            propose(c.Unreserve(name := random.choice(entries).name))
            self.stream.loop.call_later(random.choice([0.1, 3]), self._reserve, name)
        elif self.chance(0.5):
            changes = ReservationChange(self._soon_s()), ReservationChange(count=4)
            propose(c.ChangeReservation(random.choice(entries).name, random.choice(changes)))
        else:
            for job in list(self.state.placed())[:3]:
                propose(c.Update(job.id, "admin", JobUpdate(time_limit_s=30)))

    def _soon_s(self):
        return START_S + self.stream.timeline.now_s + self.random.choice([0, 0, 0, 0, 5, 25, 60])

    def _names(self, first, end):
        return ",".join(map(self.stream.cluster.server_name, range(first, end)))

    def _reserve(self, name=None):
        choice = self.random.choice
        some = self._names(*choice([(0, 2), (0, 6), (2, 10), (2, 10), (6, 12), (10, 12)]))
        terms = choice([{"servers": some}, {"servers": some}, {"count": choice([2, 4, 5])}])
        terms |= choice([{"users": USERS}] * 4 + [{"users": USERS[:2]}, {"maintenance": True}])
        terms |= {"duration_s": choice([8, 20, 30]), "reason": str(next(self._serials))}
        self.stream.propose(
            c.Reserve(NewReservation(name or choice("abc"), self._soon_s(), **terms))
        )

    def _entries(self):
        return [it for it in self.state.ledger.calendar if self.state.ledger.date_s < it.end_s]

    def _own(self, job):
        meant = self._meant.get(job.id.partition("_")[0])
        return next((it for it in self._entries() if it.reason == meant), None)

    def _closed(self, job, stay_s):
        own, now_s = self._own(job), self.state.ledger.date_s
        others = (it for it in self._entries() if it is not own and it.start_s < now_s + stay_s)
        others = (it for it in others if it.maintenance or not job.spec.borrow)
        closed = {number for it in others for number in numbers_in(it.servers)}
        if own:
            inside = numbers_in(own.servers) if own.start_s <= now_s else ()
            closed.update(set(range(len(self.state.servers))).difference(inside))
        return closed

    def _stay_s(self, job, placement, asking_s=0.0, may_save=True):
        spec, stay_s = job.spec, killed_s(job, 0.0, placement)
        leaving_s = time_to_leave_s(spec) + asking_s
        if spec.borrow or (spec.stoppable and self.state.ledger.stops and may_save):
            return min(stay_s, leaving_s)
        is_lent = spec.restarts and not spec.time_limit_s and job.may_run_again
        return LOAN_S + leaving_s if is_lent else stay_s

    def closed_to(self, job):
        spec = job.spec
        least = spec.min_accelerators or spec.accelerators
        smallest = Placement((0,), tuple(range(least)))
        may_save = not self.state.ledger.failed_save(job)
        stay_s = SLACK_S + self._stay_s(job, smallest, ASKING_S, may_save)
        others = (self._closed_by(it, job, stay_s) for it in self.state.ledger.other_clocks_s)
        return self._closed(job, stay_s).union(*others)

    def _closed_by(self, ahead_s, job, stay_s):
        """A clock that disagrees with the date. A job waits until it allows the start too."""
        ledger, meant = self.state.ledger, self._meant.get(job.id.partition("_")[0])
        now_s, closed, agreed_s = ledger.date_s + ahead_s, set(), ledger.agreed_origin_s
        due_s = agreed_s and agreed_s + ledger.uptime_s  # had no clock moved since all agreed
        is_heeded = not due_s or abs(now_s - due_s) <= abs(ledger.date_s - due_s)
        for it in (it for it in ledger.calendar if it.maintenance or not job.spec.borrow):
            if it.reason != meant and it.start_s - stay_s < now_s < it.end_s:
                closed.update(numbers_in(it.servers))
            elif it.reason == meant and is_heeded and not it.start_s <= now_s < it.end_s:
                closed.update(range(len(self.state.servers)))
        return closed

    def before(self, command):
        starts = ((self.state.jobs[it.job], it.placement) for it in self.checks.starts)
        self._was_closed = {job.id: self._closed(job, self._stay_s(job, at)) for job, at in starts}

    def after(self, command, result):
        state = self.state
        specs = (command.spec, *command.parts) if isinstance(result, Acknowledgement) else ()
        for index, spec in enumerate(specs):
            entry = next((it for it in state.ledger.calendar if it.name == spec.reservation), None)
            if spec.reservation and (name := str(int(result.job) + index)) not in self._meant:
                assert command.user in entry.users, "P18: another's job was let into a reservation"
                self._meant[name] = entry.reason
        for name, closed in self._was_closed.items():
            if (job := state.jobs[name]).is_placed:
                assert closed.isdisjoint(job.placement.servers), "P18: it may not start there"
                self.checks.counts["starts in a reservation"] += bool(self._own(job))
        for job in state.placed():
            attempt, spec = (job.id, job.attempt), job.spec
            is_late = state.ledger.at_s - job.latest.placed_s > LATE_S
            if job.state == "starting" and is_late and self._closed(job, math.inf):
                self.checks.excuse(attempt)
            if isinstance(command, c.MakeWay) and (command.job, command.attempt) == attempt:
                self.stream.meetings.note(self.name, job)
                if job.stop_cause == "eviction" and spec.restarts and not spec.time_limit_s:
                    self.checks.excuse(attempt)
                    self.checks.sent_back(attempt)

    def acts_on(self, job):
        begun = (it for it in self._entries() if it.start_s <= self.state.ledger.date_s)
        return any(not numbers_in(it.servers).isdisjoint(job.placement.servers) for it in begun)

    def waives_latest_starts(self):
        return bool(self.state.ledger.calendar)

"""A seeded stream of every command on the bare state machine, with new leaders and restores.

Its agents report anything. On most seeds a real planner decides, and its decisions reach the log
together with whatever has happened meanwhile. On the rest the decisions are random too, and the
planner only follows. Each seed chooses a few features, whose commands and fields it draws often.
"""

from random import Random
from typing import get_args

from msgspec.structs import replace

from hocket.model.cluster import Cluster
from hocket.model.planning import Policy
from hocket.scheduler.core.calendar import upkeep
from hocket.scheduler.core.jobs import admission, agenda, arrays, readings
from hocket.scheduler.core.servers.watchdog import Watchdog
from hocket.scheduler.core.state import array_index
from hocket.scheduler.core.state.commands import Decided, MakeWay, MendReservation
from hocket.scheduler.planning.planner_process import Round
from tests.scheduler.core import calendar_look
from tests.scheduler.core.driver import Driver
from tests.scheduler.generated.makers import Makers
from tests.scheduler.planning.knowledge import assert_knows, briefed, play
from tests.scheduler.pooled_jobs import POOLS
from tests.scheduler.simulation.features import chosen_by, features

ENTRIES, ROUNDS = 1000, 200
POLICIES = "hocket", "hocket", *get_args(Policy)


def regular(racks):
    names = tuple(f"server{number}" for number in range(3 * racks))
    return replace(Cluster.regular(racks, 3, spines=4), server_names=names, min_run_s=0.0)


CLUSTERS = (
    *[regular(2)] * 3,
    replace(regular(4), routing="pinned").with_pods((0, 0, 1, 1), 4, 100.0),
    regular(4).with_pools(POOLS, (0, 0, 1) * 4),
)


def shrink_bounds(patch):
    patch.setattr(admission, "ACTIVE_BYTES", 100_000)
    patch.setattr(admission, "KEPT_KEYS", 80)
    patch.setattr(array_index, "ROOM_KEPT", 1)
    patch.setattr(agenda, "STEPS_AN_ENTRY", 3)
    patch.setattr(arrays, "STOPPED_A_STEP", 1)
    patch.setattr(readings, "JOBS_AN_ENTRY", 1)


def _in_the_way(state):
    """By a look at every placed job, which the leader spares itself."""

    def must_leave(job):
        may = job.spec.stoppable or job.spec.borrow or job.latest.leaves_by_s
        return may and upkeep.to_leave_for(state, job, state.ledger.date_s)

    jobs = state.placed() if state.ledger.calendar else ()
    return {job.id for job in jobs if upkeep.is_too_late(state, job) or must_leave(job)}


def _mended(due):
    return {it.name: len(it.swaps) for it in due if isinstance(it, MendReservation)}


class GeneratedSite(Driver):
    def __init__(self, seed, after_entry=lambda site: None, only=(), cluster=None, policy=None):
        """With `only`, it sends no other kinds of command but those that a leader's watch does."""
        self._random, self._after_entry = Random(seed), after_entry
        self.leads, self._policy = seed % 3 != 2, policy or POLICIES[seed % len(POLICIES)]
        self._feed, self._briefed_for, self._decided = None, None, []
        self._watchdog, self._look = Watchdog(), calendar_look.Look()
        self.sweeps = 0  # of the watchdog, in a row and a second apart
        self.makers = Makers(self, self._random, [features()[it] for it in chosen_by(seed)], only)
        super().__init__(cluster or CLUSTERS[seed % len(CLUSTERS)])

    @property
    def date_s(self):
        return self.now_s + self.clock_error_s

    def do(self, *some):
        result = super().do(*some)
        if self._feed:
            self._feed.note(self.state.changes)
        self._look.changed(self.state)
        self._after_entry(self)
        return result

    def play(self, entries=ENTRIES):
        random, state = self._random, self.state
        while len(self.entries) < entries:
            passed_s = random.choices([1, 60, 3000, 100_000], [900, 40, 2, 1])[0]
            self.now_s += passed_s
            if random.random() < 0.005:
                self.epoch += 1
                self.clock_error_s += random.choice([0, 30, 5000])
            elif random.random() < 0.002:
                self.sweeps = passed_s = 0
                self.outage(random.choice([30, 400]), is_missed=random.random() < 0.5)
            some = [self.makers.command() for _ in range(random.choice([1, 1, 1, 2, 3]))]
            overdue = self._watchdog.overdue(state, (), self.now_s)
            self.sweeps = self.sweeps + 1 if passed_s == 1 else 0
            decided, self._decided = self._decided, []
            self.do(*some, *decided, *overdue)
            due = self._look.due(state)
            assert _mended(due) == _mended(calendar_look.due(state))
            assert {it.job for it in due if isinstance(it, MakeWay)} == _in_the_way(state)
            if due:
                self.do(*due)
            if random.random() < 0.4:
                self._plan()
        return self

    def hand_over_to_the_planner(self):
        self.leads, self._briefed_for = True, None

    def plan_and_decide(self):
        self._plan()
        while self._decided:
            self.do(self._decided.pop(0))

    def _plan(self):
        state, random = self.state, self._random
        for _ in range(ROUNDS):
            self._tell_planner()
            if not self.leads:
                return
            reply = play(self._host, Round(decide_at_s=self.now_s))
            self._feed.decided(reply.decisions)
            self._decided = [Decided(state.ledger.generation, each) for each in reply.decisions]
            if random.random() < 0.3:
                return
            while self._decided:
                self.do(self._decided.pop(0))
            if not (self._feed.is_behind or reply.busy):
                return
        raise AssertionError(f"the planner never comes to rest: {state.changes.notes}")

    def _tell_planner(self):
        """A follower's planner outlasts an election, and a leader's does not."""
        ledger = self.state.ledger
        settings = ledger.generation - self.epoch * (not self.leads), ledger.restored_s
        if self._briefed_for != settings:
            self._briefed_for, stands_in = settings, self._random.random() < 0.1
            self._host, self._feed = briefed(self.state, self._policy, stands_in)
        elif facts := list(filter(None, self._feed.take(self.state))):
            play(self._host, Round(facts=facts, follows=not self.leads))
            assert_knows(self._host, self.state)

"""No stream of borrowers keeps the first owner past its latest start, or gives it a later one."""

import math
from random import Random

import pytest
from msgspec.structs import replace

from hocket.model.planning import Standing, Start
from hocket.planner.lending.lender import Lender
from tests.scheduler.queueing.referee import SLACK_S
from tests.scheduler.queueing.site import HOUR_S
from tests.scheduler.queueing.test_hostile_streams import Adversary
from tests.scheduler.sure_room import claims_in, sure_room_s


class Borrowing(Adversary):
    """With no priority, quota or drain, so nothing excuses a late start."""

    def __init__(self, seed, max_delay_s):
        super().__init__(Random(seed), max_delay_s)
        self._urgent = self._handed_back = 0.0
        self._drain = self._set_quota = self._submit
        self._due_s = {}  # by job and attempt
        self._has_started_one = False  # in this round

    def _spec(self):
        spec, random = super()._spec(), self._random
        if random.random() < 0.5:
            return spec
        return replace(spec, borrow=True, grace_s=random.choice([0, 10, 200, 600]))

    def _before_commit(self, decision):
        state = self.site.state
        self._has_started_one |= isinstance(decision, Start)
        if not (isinstance(decision, Standing) and decision.latest_start_s):
            return
        job = state.jobs[decision.job]
        assert not job.spec.borrow, "P14: a borrower has a promise"
        if not (job.standing and job.standing.latest_start_s):
            active = *state.placed(), *state.by_state["queued"].values()
            grace_s = max((it.spec.grace_s for it in active if it.spec.borrow), default=0.0)
            delay_s = max(state.ledger.cluster.max_delay_s, grace_s)
            if self._has_started_one:  # whose borrowers may already have had some of their grace
                delay_s += grace_s
            bound_s = sure_room_s(state, job, claims_in(state)) + delay_s
            assert decision.latest_start_s <= bound_s + 1e-3, "P14: it is later than limits give"

    def _after_round(self):
        self._has_started_one = False
        for job in self.site.state.by_state["queued"].values():
            promised_s = (job.standing and job.standing.latest_start_s) or math.inf
            due_s = min(promised_s, self._due_s.get((job.id, job.attempt), math.inf))
            self._due_s[job.id, job.attempt] = due_s
            assert self.site.now_s <= due_s + SLACK_S, "P14: a job waits past its latest start"


def play(seed, max_delay_s):
    (adversary := Borrowing(seed, max_delay_s)).play()
    adversary.site.run(2 * HOUR_S)


@pytest.mark.parametrize("seed", range(15))
def test_the_first_owner_starts_by_its_latest_start(seed):
    play(seed, [0.0, 300.0, 1800.0][seed % 3])


@pytest.mark.parametrize(
    ("grace_s", "complaint"), [(0.0, "waits past"), (700.0, "later than limits")]
)
def test_a_wrong_allowance_for_evictions_is_caught(monkeypatch, grace_s, complaint):
    monkeypatch.setattr(Lender, "longest_grace_s", grace_s)
    with pytest.raises(AssertionError, match=complaint):
        for seed in range(200):
            play(seed, 0.0)

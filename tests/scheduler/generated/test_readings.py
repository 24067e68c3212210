"""A reading of usage is the same, however much of it earlier entries had worked out."""

from collections import Counter

import pytest

from hocket.scheduler.core.jobs import readings
from hocket.scheduler.core.state.costs import cost_of
from hocket.scheduler.core.state.history_marks import READING_S
from tests.scheduler.generated.site import GeneratedSite


@pytest.mark.parametrize("seed", range(8))
def test_it_is_that_of_a_look_at_every_placed_job(seed, monkeypatch):
    monkeypatch.setattr(readings, "AHEAD_S", READING_S)
    monkeypatch.setattr(readings, "JOBS_AN_ENTRY", 1 + seed)

    def check(site):
        state = site.state
        if state.ledger.position % 5:
            return
        prepared, meter, state.meter = readings.spent_so_far(state), state.meter, None
        assert readings.spent_so_far(state) == prepared
        state.meter, running_s = meter, Counter()
        for job in state.placed():
            running_s[job.user, job.spec.tenant] += sum(cost_of(state, job))
        for user, account in state.ledger.accounts.items():
            for tenant, booked in account.spent.items():
                more = prepared[user][tenant].plus(booked, -1)
                expected_s = pytest.approx(running_s[user, tenant], abs=0.01)
                assert more.accelerator_s + more.core_s == expected_s

    GeneratedSite(seed, check).play(1000)

"""One replica's wrong clock ends no job for the calendar, though that replica leads."""

from contextlib import closing

import pytest

from hocket.model.calendar_api import NewReservation
from hocket.model.job import LOAN_S
from hocket.model.spec import JobSpec
from hocket.scheduler.core.state import commands
from tests.scheduler.planning.test_warm_followers import Site
from tests.scheduler.simulation.world import World


@pytest.mark.parametrize(("jumping", "is_ended"), [(1, False), (2, True)])
def test_a_job_is_ended_only_once_most_clocks_say_that_it_is_time(jumping, is_ended):
    with closing(World(seed=0)) as world:
        site = Site(world)
        start_s = site.state.ledger.date_s + 2 * LOAN_S
        entry = NewReservation("tuesday", start_s=start_s, duration_s=3600, maintenance=True)
        site.write(commands.Reserve(entry))
        site.wait(1.0)
        site.write(commands.Submit("alice", "key", JobSpec(("sleep", "1000"), 8, restarts=1)))
        site.wait(10.0)
        (job,) = site.state.placed()
        assert job.latest.leaves_by_s == start_s
        if is_ended:  # the checks know no calendar
            world.checks._harmed.add((job.id, 1))
        for number in range(jumping):
            site.nodes[site.state.ledger.leader - number].clock_error_s = 2 * LOAN_S
        site.wait(20.0)
        assert (site.state.jobs[job.id].state != "running") == is_ended

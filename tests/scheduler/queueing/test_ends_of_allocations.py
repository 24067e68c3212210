"""The end of a guest's allocation keeps off only the jobs that it would fail."""

from hocket.model.api import Done
from hocket.model.calendar_api import ReservationChange
from hocket.model.spec import JobSpec
from hocket.scheduler.core.state import commands
from tests.scheduler.queueing.site import HOUR_S
from tests.scheduler.queueing.test_calendar import FOR_EVER, reserve, site, submit  # noqa: F401

ENDS = {"maintenance": True, "ends_allocation": True}


def test_only_a_job_with_a_longer_limit_and_no_restarts_waits(site):  # noqa: F811
    reserve(site, "lease", 1, 9000, servers="server[0-3]", **ENDS)
    long = submit(site, 1, 2)
    cpu = site.submit(JobSpec(("prepare",), 0, cores=1, time_limit_s=2 * HOUR_S), FOR_EVER)
    others = submit(site, 1, 2, restarts=1), submit(site, 1, None), submit(site, 1, 0.5)
    assert [site.state.jobs[it].is_placed for it in (long, cpu)] == [False, False]
    assert all(site.state.jobs[it].is_placed for it in others)
    later = ReservationChange(site.now_s + 3 * HOUR_S)
    assert isinstance(site.do(commands.ChangeReservation("lease", later)), Done)
    site.settle()
    assert site.state.jobs[long].is_placed and site.state.jobs[cpu].is_placed


def test_it_ends_nothing(site):  # noqa: F811
    reserve(site, "lease", 0.1, 9000, servers="server[0-3]", **ENDS)
    saving = {"stoppable": True, "checkpoint": "/run"}
    kinds = {"restarts": 1}, saving, {"borrow": True}
    jobs = [submit(site, 1, None, **more) for more in kinds]
    site.run(HOUR_S)
    assert [(site.state.jobs[it].state, site.state.jobs[it].attempt) for it in jobs] == [
        ("running", 1)
    ] * 3

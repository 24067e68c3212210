"""No job is held for a neighbour that has stopped looping."""

from hocket.model.job import Report
from hocket.model.messages import Measurement
from hocket.model.planning import JobMeasured, JobQuiet
from hocket.scheduler.core.state import commands
from tests.planner.driver import loop
from tests.planner.test_timing import chain
from tests.scheduler.telemetry.test_links import Site, no_event_loop  # noqa: F401


def told_in(site, seconds, planner="first"):
    told = []
    for _ in range(seconds):
        site.pass_time(1)
        told += site.loops.quiet.take(site.state, planner)
    return told


def test_each_planner_is_told_once_until_the_job_loops_again():
    job = (site := Site()).pair(0)
    assert told_in(site, 15) == []
    assert told_in(site, 40) == [job]
    assert told_in(site, 30) == []
    assert told_in(site, 10, "second") == [job]
    site.loop(job, 200)
    assert told_in(site, 15, "third") == []


def test_a_job_that_takes_turns_is_missed_sooner():
    job = (site := Site()).pair(0)
    report = Report(5, 110.0, 0.0, 90.0, 90.0, 1e9, hold_ms=5.0)
    site.tell(0, Measurement(job, 1, 1, report, site.now_s + 1))
    assert told_in(site, 25) == [job]


def test_a_job_is_not_quiet_because_its_agent_is_away():
    job = (site := Site()).pair(0)
    site.do(commands.Detached(0, (4,)))
    assert told_in(site, 60) == []
    assert site.state.jobs[job].is_placed


def test_its_neighbour_runs_free_until_it_loops_again():
    driver = chain(loop(400), loop(440))
    assert driver.turns("0")
    driver.tell(JobQuiet("1"))
    assert not driver.plans["0"].turns and not driver.plans["1"].turns
    driver.tell(JobMeasured("1", Report(1, 242.0, 0.0, 198.0, 198.0, 0.0)))
    assert driver.turns("0") and driver.turns("1")


def test_a_quiet_job_that_has_no_turns_changes_no_plan():
    driver = chain(loop(400), loop(440), loop(3000, 0.01))
    assert driver.turns("0") and not driver.plans["2"].turns
    assert not driver.tell(JobQuiet("2"))

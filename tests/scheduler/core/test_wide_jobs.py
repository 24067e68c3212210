"""A report costs the same however wide its job is. Work is counted, and not timed."""

import sys
from functools import partial
from statistics import mean

import pytest

from hocket.model.spec import JobSpec
from hocket.scheduler.core.servers.presence import desired, lacks_a_gone_peer
from hocket.scheduler.core.state import commands
from hocket.scheduler.core.state.commands import Detached
from hocket.scheduler.core.state.job import Job
from tests.scheduler.core.wide_jobs import ENDS, Site
from tests.scheduler.growth.work import work_of


def work(width, end):
    """For each report: the lines of Python that it runs, and the servers that must be told."""
    site, lines, told = Site(width, width), [], []

    def count(frame, event, argument):
        lines[-1] += 1
        return count

    tracer = sys.gettrace()
    for entry in site.reports(end):
        lines.append(0)
        sys.settrace(count)
        try:
            told.append(len(site.apply(entry).servers))
        finally:
            sys.settrace(tracer)
    return lines, told


@pytest.mark.parametrize("end", ENDS)
def test_a_report_of_a_wide_job_is_no_more_work(end):
    for narrow, wide in zip(work(16, end), work(512, end), strict=True):
        assert mean(wide) <= 1.1 * mean(narrow)
        assert sum(each > max(narrow) for each in wide) <= 4, "only those that change all orders"


def test_the_last_exit_of_a_save_with_a_time_limit_costs_no_more_for_each_task():
    def lines_a_task(width):
        site = Site(width, width, time_limit_s=3600.0)
        *_, last = (work_of(partial(site.apply, entry)) for entry in site.reports("save"))
        return last / width

    assert lines_a_task(320) <= lines_a_task(32)


def test_a_first_lost_server_is_announced_at_once_and_a_later_one_at_the_next_ping(site):
    site.run(JobSpec(("train",), 24), 0, 1, 2)
    site.fence(2)
    (launch,) = desired(site.state, 0).launches
    assert 0 in site.state.changes.servers and not lacks_a_gone_peer(site.state, launch)
    site.fence(1)
    assert lacks_a_gone_peer(site.state, launch)
    assert desired(site.state, 0).launches[0].lost_peers == (1, 2)


def test_a_wide_job_is_placed_while_its_servers_take_turns_to_be_silent_for_a_moment(site):
    job = site.submit(JobSpec(("train",), 32))
    for number in range(4):
        site.do(Detached(0, (number,)))  # after the planner has chosen
        site.place(job, 0, 1, 2, 3)
        site.report(number)
    assert site.state.jobs[job].is_placed
    site.ready(job, 0, 1, 2, 3)
    assert not site.state.jobs[job].latest.standby


@pytest.mark.parametrize("but", ["it is long silent", "it is drained", "it stays silent"])
def test_but_it_never_starts_on_a_server_that_does_not_return(site, but):
    job = site.submit(JobSpec(("train",), 32))
    site.do(Detached(0, (3,)))
    site.place(job, 0, 1, 2, 3)
    assert site.state_of(job) == "queued"
    site.wait(60 * (but == "it is long silent"))
    site.do(*[commands.Drain(3, "fans")] * (but == "it is drained"))
    site.place(job, 0, 1, 2, 3)
    if but == "it stays silent":
        site.ready(job, 0, 1, 2)
        assert site.state.jobs[job].latest.standby
        site.do(commands.AbortGang(job, 1))
    assert (site.state_of(job), site.state.jobs[job].restarts_used) == ("queued", 0)


def test_what_belongs_to_an_attempt_stays_out_of_the_job():
    assert len(Job.__struct_fields__) <= 48

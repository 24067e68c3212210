"""The planner goes by the end that a trainer expects, and no job is the worse for a wrong one."""

import pytest
from msgspec.structs import replace

from hocket.model.cluster import Cluster
from hocket.model.messages import Status, TaskStatus
from hocket.scheduler.core.state import commands
from tests.scheduler.queueing.site import DAY_S, HOUR_S, Conduct, Site
from tests.scheduler.queueing.test_kept_servers import LONG, SAVES, SMALL


def say(site, job, run_s, node_rank=0):
    record = site.state.jobs[job]
    tasks = (TaskStatus(job, record.attempt, expected_run_s=run_s),)
    server = record.placement.servers[node_rank]
    site.do(commands.Reported(server, 0, Status("boot", "", "host", 9000, tasks)))
    site.run(60)


def waits_s(site, job):
    return site.planner.forecast({}).starts_s[job] - site.now_s


@pytest.mark.parametrize("elects", [False, True])
def test_the_forecast_goes_by_the_first_server_s_word(elects):
    site = Site(Cluster.regular(1, 2))
    running, waiting = (site.submit(replace(SMALL, accelerators=16), LONG) for _ in range(2))
    site.settle()
    say(site, running, 10 * HOUR_S)
    say(site, running, 50 * HOUR_S, node_rank=1)
    if elects:
        site.elect()
        site.settle()
    assert waits_s(site, waiting) == pytest.approx(10 * HOUR_S, rel=0.05)


def test_a_stopped_job_is_expected_to_run_for_the_rest():
    site = Site(Cluster.regular(1, 1))
    stopped = site.submit(SAVES, LONG)
    site.run(4 * HOUR_S)
    say(site, stopped, 10 * HOUR_S)
    site.submit(replace(SMALL, priority=1), Conduct(10))
    site.run(120)
    waiting = site.submit(SMALL, LONG)
    site.run(60)
    assert site.state.jobs[stopped].attempt == 2
    assert waits_s(site, waiting) == pytest.approx(6 * HOUR_S, rel=0.1)


@pytest.mark.parametrize(("run_s", "servers"), [(300.0, 0), (10 * DAY_S, 1)])
def test_a_job_waits_for_its_full_size_only_if_an_end_is_near(run_s, servers):
    site = Site(Cluster.regular(1, 2))
    running = site.submit(SMALL, LONG)
    site.settle()
    say(site, running, run_s)
    spec = replace(SMALL, accelerators=16, min_accelerators=8, time_limit_s=DAY_S)
    job = site.submit(spec, LONG)
    site.settle()
    assert len(site.state.jobs[job].placement.servers) == servers


@pytest.mark.parametrize("run_s", [1.0, 1e9])
def test_a_wrong_figure_ends_no_job_and_moves_no_promise(run_s):
    site, spec = Site(Cluster.regular(1, 1)), replace(SMALL, time_limit_s=3 * HOUR_S)
    jobs = [site.submit(spec, Conduct(2 * HOUR_S)) for _ in range(2)]
    site.run(60)
    promised = site.first()
    say(site, jobs[0], run_s)
    assert site.first() == promised
    site.run(4 * HOUR_S)
    assert [site.state.jobs[job].state for job in jobs] == ["succeeded"] * 2

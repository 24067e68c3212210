"""The advice on how often to save, and the site's rate of faults behind it."""

import pytest

from hocket.agent.executor.environment import job_variables
from hocket.model.messages import Exit
from hocket.model.spec import JobSpec
from hocket.scheduler.core.servers.presence import desired
from hocket.scheduler.core.state.fault_rate import DAY_S, PRIOR_RATE, FaultRate
from tests.scheduler.core.driver import Driver

SPEC = JobSpec(("train",), 16, stoppable=True, checkpoint="/run", restarts=3)
CRASH = Exit("exited", 1)


def variables(site, server):
    found = job_variables(desired(site.state, server).launches[0])
    return found.get("HOCKET_SAVE_EVERY_S"), found.get("HOCKET_FAULT_EVERY_S")


def test_every_server_gets_the_same_advice_however_late_it_asks():
    site = Driver()
    site.run(SPEC, 0, 1)
    assert variables(site, 0) == ("14697", "10800000")
    site.wait(100 * DAY_S)
    assert variables(site, 1) == variables(site, 0)


@pytest.mark.parametrize(
    "spec",
    [JobSpec(("train",), 8), JobSpec(("t",), 8, stoppable=True, env={"HOCKET_SAVE_EVERY_S": "0"})],
)
def test_no_advice_for_a_job_that_cannot_save_or_has_its_own_interval(spec):
    site = Driver()
    site.run(spec, 0)
    assert variables(site, 0) == (None, None)


def test_later_attempts_are_advised_by_the_measured_stall():
    site = Driver()
    job = site.run(SPEC, 0, 1)
    site.say(0, job, save_stall_s=90.0)
    site.say(1, job, save_stall_s=1.0)  # only the first server's counts
    for attempt in 1, 2:
        for server in 0, 1:
            site.report(server, job, CRASH, attempt=attempt)
        site.wait(1000)
        site.place(job, 0, 1)
        assert int(variables(site, 0)[0]) == pytest.approx(3 * 14697, abs=2)


@pytest.mark.parametrize(("how", "faults"), [("crash", 0), ("unhealthy", 1), ("fenced", 1)])
def test_only_the_hardware_s_faults_count(how, faults):
    site = Driver()
    job = site.run(SPEC, 0, 1)
    site.wait(100)
    if how == "fenced":
        site.fence(0)
    else:
        site.report(0, job, CRASH, problem="health check: a GPU is lost" * (how == "unhealthy"))
    site.report(1, job, CRASH)
    rate = site.state.ledger.fault_rate
    assert (rate.faults, rate.task_s) == (faults, 200)


def run(rate, servers, a_day, days, from_day=0):
    gap_s = DAY_S / (servers * a_day)
    for n in range(round(days * DAY_S / gap_s)):
        since_s = from_day * DAY_S + n * gap_s
        rate.count_time(servers, since_s, since_s + gap_s)
        rate.count_fault(servers)


@pytest.mark.parametrize("servers", [3000, 100_000])
@pytest.mark.parametrize("a_day", [0.001, 0.02])
def test_the_rate_becomes_the_site_s_own_and_follows_a_change(servers, a_day):
    run(rate := FaultRate(), servers, a_day, 14)
    assert rate.a_server_second * DAY_S == pytest.approx(a_day, rel=0.15)  # the prior remains
    run(rate, servers, 0.005, 90, from_day=14)
    assert rate.a_server_second * DAY_S == pytest.approx(0.005, rel=0.1)


def test_a_power_cut_of_the_whole_site_hardly_moves_the_rate():
    run(rate := FaultRate(), 3000, 0.004, 7)
    for tasks in range(3000, 0, -1):
        rate.count_fault(tasks)
    assert rate.a_server_second == pytest.approx(PRIOR_RATE, rel=0.05)

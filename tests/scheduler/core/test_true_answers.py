"""What the state says of jobs stays true as pools change, and as jobs are cancelled."""

from unittest.mock import Mock, patch

import pytest

from hocket.model.formats import STATE
from hocket.model.messages import Exit
from hocket.model.resources import Machine
from hocket.scheduler.api.jobs import detail
from hocket.scheduler.core.state.commands import Cancel, Drain
from tests.known_bugs import known_bug, the_bug
from tests.scheduler.core import driver
from tests.scheduler.core.storing import store
from tests.scheduler.core.test_resources import declare, refusal, reserved, restart_agent, spec

CRASH = Exit("exited", 3, rank=0)


def status(site, job):
    replica = Mock(state=site.state)
    replica.telemetry.straggler.return_value = None
    return detail(replica, site.state.jobs[job])


def test_a_pool_keeps_its_size_while_all_its_servers_are_drained(site):
    for server in range(4):
        restart_agent(site, server, Machine(64, 512.0) if server else Machine(1, 1.0))
        site.do(Drain(server, "an update"))
    assert reserved(site, memory_gib=128) == 2
    assert "has 512G" in refusal(site, memory_gib=600)


def test_all_elements_of_a_cancelled_array_are_counted(site):
    site.do(Cancel(site.submit(spec(array="1-500")), "alice"))
    assert site.state.count("cancelled") == 500
    store(site)
    assert not site.state.jobs and site.state.count("cancelled") == 500


def test_a_job_that_is_cancelled_before_its_restart_has_no_exit_code(site):
    site.report(0, job := site.run(spec(accelerators=8, restarts=1), 0), CRASH)
    site.do(Cancel(job, "alice"))
    shown = status(site, job)
    assert (shown.state, shown.exit_code, shown.failed_rank) == ("cancelled", None, None)


@pytest.mark.parametrize("end", ["none", "success", "cancellation"])
def test_a_job_keeps_its_size_when_its_pool_changes(site, end):
    declare(site, 128, 1024)
    if end == "cancellation":
        site.do(Cancel(job := site.submit(spec(accelerators=8)), "alice"))
    else:
        job = site.run(spec(accelerators=8), 0)
        site.report(0, job, Exit("exited", 0) if end == "success" else None)
    declare(site, 32, 64)
    shown = status(site, job)
    assert (shown.cores, shown.memory_gib) == (128, 1024)
    assert shown.allocated_cores == (0 if end == "cancellation" else 128)


def under_0_3():
    """The driver's entries are of format 6 meanwhile, and so get its rules."""
    return patch.object(driver, "STATE", Mock(encode=lambda it: b"\x06" + STATE.encode(it)[1:]))


@known_bug("0.3 did not record the size")
def test_so_does_one_that_ended_under_0_3(site):
    with under_0_3():
        declare(site, 128, 1024)
        site.report(0, job := site.run(spec(accelerators=8), 0), Exit("exited", 0))
    assert (site.state_of(job), status(site, job).cores) == ("succeeded", 128)
    declare(site, 32, 64)
    shown = status(site, job)
    with the_bug():
        assert (shown.cores, shown.memory_gib) == (128, 1024)


@known_bug("0.3 counted only the jobs that had records")
def test_the_elements_that_were_cancelled_under_0_3_are_counted(site):
    with under_0_3():
        site.do(Cancel(site.submit(spec(array="1-500")), "alice"))
        store(site)
    assert not site.state.jobs
    with the_bug():
        assert site.state.count("cancelled") == 500

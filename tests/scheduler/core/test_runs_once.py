"""A job whose command runs on its first server, while the others wait for steps."""

import pytest

from hocket.model.messages import Exit
from hocket.model.spec import Interactive, JobSpec
from hocket.scheduler.core.servers.presence import desired
from tests.scheduler.core.driver import OK, Driver

SCRIPT = JobSpec(("script",), 16, process_per="job", restarts=1)


def is_told_to_stop(site: Driver, server: int) -> bool:
    (launch,) = desired(site.state, server).launches
    return launch.stop


def test_it_succeeds_as_its_command_does_even_before_another_server_has_started(
    site: Driver,
) -> None:
    job = site.submit(SCRIPT)
    site.place(job, 0, 1)
    site.report(0, job, OK)
    assert not is_told_to_stop(site, 1)
    site.report(1, job)
    assert is_told_to_stop(site, 1) and 1 in site.state.changes.servers
    site.report(1, job, OK)
    assert site.state_of(job) == "succeeded"


@pytest.mark.parametrize("end", [None, Exit("lost"), Exit("unstarted")])
def test_it_succeeds_though_another_server_is_never_seen_to_start(
    site: Driver, end: Exit | None
) -> None:
    job = site.submit(SCRIPT)
    site.place(job, 0, 1)
    site.report(0, job, OK)
    if end:
        site.report(1, job, end)
    else:
        site.fence(1)
    assert site.state_of(job) == "succeeded" and not any(site.busy_slots)


def test_a_server_that_is_lost_fails_it_only_while_its_command_runs(site: Driver) -> None:
    ended, running = site.run(SCRIPT, 0, 1), site.run(SCRIPT, 2, 3)
    site.report(0, ended, OK)
    assert 1 in site.state.changes.servers
    site.fence(1)
    site.fence(3)
    assert (site.state_of(ended), site.state_of(running)) == ("succeeded", "stopping")


def test_a_server_that_has_left_at_its_time_limit_stops_no_other(site: Driver) -> None:
    job = site.run(SCRIPT, 0, 1)
    site.report(1, job, OK)
    assert not is_told_to_stop(site, 0)


def test_a_shell_s_exit_code_says_nothing_of_its_server(site: Driver) -> None:
    job = site.run(JobSpec(("bash",), 8, interactive=Interactive()), 0)
    site.report(0, job, Exit("exited", 130))
    assert site.state_of(job) == "failed" and not site.state.servers[0].failures

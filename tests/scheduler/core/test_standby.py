"""No agent's absence fails a job that is starting."""

from collections.abc import Callable

import pytest

from hocket.model.messages import NOT_CHECKED_YET, Exit, Status
from hocket.model.planning import Standing
from hocket.model.spec import JobSpec
from hocket.scheduler.core.servers.presence import desired
from hocket.scheduler.core.servers.watchdog import Watchdog
from hocket.scheduler.core.state import commands
from tests.scheduler.core.driver import OK, Driver

PAIR = JobSpec(("train",), 16)


def on_standby(site: Driver) -> list[bool]:
    return [launch.standby for n in range(4) for launch in desired(site.state, n).launches]


def await_peers(site: Driver) -> list[bool]:
    return [launch.awaits_peers for n in range(4) for launch in desired(site.state, n).launches]


def fall_silent(site: Driver) -> None:
    site.do(commands.Detached(0, (1,)))


def check_health(site: Driver) -> None:
    site.report(1, problem=NOT_CHECKED_YET)


def fail_to_register(site: Driver) -> None:
    status = Status("next", "boot", "host1", 9000, problem="something runs here", incomplete=True)
    site.do(commands.Reported(1, 0, status))


def fill_the_disk(site: Driver) -> None:
    site.report(1, problem="its disk is full")


def reboot(site: Driver) -> None:
    site.report(1, boot="next", replaces="boot")


def be_fenced(site: Driver) -> None:
    site.fence(1)


def test_no_task_starts_until_all_servers_are_ready_at_once(site: Driver) -> None:
    site.place(job := site.submit(PAIR), 0, 1)
    site.ready(job, 1)
    fall_silent(site)
    site.ready(job, 0)
    assert on_standby(site) == [True, True]
    site.ready(job, 1)
    assert on_standby(site) == [False, False] and site.state.changes.servers == {0, 1}


def test_a_job_of_one_server_starts_only_once_that_is_ready(site: Driver) -> None:
    site.place(job := site.submit(JobSpec(("train",), 8)), 0)
    assert on_standby(site) == [True]
    site.ready(job, 0)
    assert on_standby(site) == [False] and site.state.changes.servers == {0}


@pytest.mark.parametrize("fault", [fall_silent, check_health, fill_the_disk, reboot, be_fenced])
def test_a_job_that_was_placed_on_a_dead_server_is_queued_again_and_pays_nothing(
    site: Driver, fault: Callable[[Driver], None]
) -> None:
    site.place(job := site.submit(JobSpec(("train",), 8)), 1)
    site.wait(100)
    fault(site)
    site.do(commands.AbortGang(job, 1))
    assert (site.state_of(job), site.busy_slots) == ("queued", [0, 0, 0, 0])
    assert site.state.jobs[job].totals.accelerator_s == 0


@pytest.mark.parametrize("fault", [fall_silent, check_health, fill_the_disk, reboot, be_fenced])
def test_a_job_on_standby_goes_back_to_the_queue_whatever_befalls_a_server(
    site: Driver, fault: Callable[[Driver], None]
) -> None:
    site.place(job := site.submit(PAIR), 0, 1)
    site.ready(job, 0)
    fault(site)
    site.do(commands.AbortGang(job, 1))
    assert (site.state_of(job), site.state.jobs[job].restarts_used) == ("queued", 0)
    assert site.busy_slots == [0, 0, 0, 0]


@pytest.mark.parametrize("fault", [fall_silent, check_health, fail_to_register])
def test_half_a_gang_waits_for_an_agent_that_is_away(
    site: Driver, fault: Callable[[Driver], None]
) -> None:
    site.place(job := site.submit(PAIR), 0, 1)
    site.ready(job, 0, 1)
    site.report(0, job)
    fault(site)
    site.do(commands.AbortGang(job, 1))
    assert (site.state_of(job), site.busy_slots) == ("starting", [8, 8, 0, 0])
    for server in 1, 0:
        site.report(server, job, OK)
    assert site.state_of(job) == "succeeded"


def test_a_backup_is_no_proof_that_no_task_has_begun(site: Driver) -> None:
    site.place(job := site.submit(PAIR), 0, 1)
    site.do(commands.Restored(int(site.now_s)), commands.AbortGang(job, 1))
    assert (site.state_of(job), site.busy_slots) == ("starting", [8, 8, 0, 0])


def test_a_script_starts_only_once_its_other_servers_can_take_steps(site: Driver) -> None:
    """Or `srun` would give up on one whose agent went away just after it said that it was ready."""
    site.place(job := site.submit(JobSpec(("script",), 24, process_per="job")), 0, 1, 2)
    site.ready(job, 0, 1, 2)
    assert on_standby(site) == [True, False, False]
    site.report(2, job)
    fall_silent(site)
    site.do(commands.AbortGang(job, 1))
    assert (site.state_of(job), on_standby(site)) == ("starting", [True, False, False])
    site.report(1, job)
    assert on_standby(site) == [False, False, False] and 0 in site.state.changes.servers


def test_an_agent_that_cannot_register_is_not_ready_on_the_word_of_the_last(site: Driver) -> None:
    site.place(job := site.submit(PAIR), 0, 1)
    site.ready(job, 1)
    fail_to_register(site)
    site.ready(job, 0)
    assert on_standby(site) == [True, True]


def test_no_trainer_waits_for_a_peer_whose_agent_left_after_it_was_ready(site: Driver) -> None:
    """A trainer gives up on its peers after some minutes, and that fails the job."""
    site.place(job := site.submit(PAIR), 0, 1)
    site.ready(job, 1, 0)
    site.report(0, job)
    fall_silent(site)
    site.wait(600)
    site.do(commands.AbortGang(job, 1))
    assert (site.state_of(job), await_peers(site)) == ("starting", [True, True])
    site.report(1, job)
    assert await_peers(site) == [False, False] and site.state.changes.servers == {0, 1}


def test_the_time_limit_of_a_script_s_other_servers_begins_with_the_script(site: Driver) -> None:
    site.place(job := site.submit(JobSpec(("script",), 16, process_per="job")), 0, 1)
    site.ready(job, 0, 1)
    site.report(1, job)
    assert await_peers(site) == [False, True]
    site.report(0, job)
    assert await_peers(site) == [False, False] and 1 in site.state.changes.servers


@pytest.mark.parametrize(
    ("spec", "end", "state"),
    [
        (PAIR, Exit("unstarted"), "queued"),
        (
            JobSpec(("script",), 16, process_per="job"),
            Exit("exited", 0, cut_short="told"),
            "queued",
        ),
        (PAIR, Exit("exited", 143), "failed"),
    ],
)
def test_a_gang_that_one_server_cannot_start_fails_only_if_a_process_began(
    site: Driver, spec: JobSpec, end: Exit, state: str
) -> None:
    site.place(job := site.submit(spec), 0, 1)
    site.ready(job, 0, 1)
    site.report(1, job)
    site.report(0, problem="its disk is full")
    site.do(commands.AbortGang(job, 1))
    site.report(0, job, Exit("unstarted"))
    site.report(1, job, end)
    assert site.state_of(job) == state


def withdraw_once_a_shim_waits(site: Driver, job: str) -> None:
    site.place(job, 0, 1)
    site.ready(job, 0, 1)
    site.report(1, job)
    site.report(0, problem="its disk is full")
    site.do(commands.AbortGang(job, 1))
    site.report(0, job, Exit("unstarted"))
    site.report(1, job, Exit("unstarted"))


def test_a_gang_that_is_withdrawn_while_a_shim_waits_keeps_its_latest_start(site: Driver) -> None:
    site.decide(standing := Standing(job := site.submit(PAIR), first_s=1.0, latest_start_s=100.0))
    withdraw_once_a_shim_waits(site, job)
    assert (site.state_of(job), site.state.jobs[job].standing) == ("queued", standing)


def test_a_launch_says_how_many_attempts_never_ran(site: Driver) -> None:
    withdraw_once_a_shim_waits(site, job := site.submit(PAIR))
    site.place(job, 2, 3)
    assert [(it.attempt, it.withdrawn) for it in desired(site.state, 2).launches] == [(2, 1)]


@pytest.mark.parametrize("is_cancelled", [False, True])
def test_a_gang_on_standby_needs_no_dead_server_in_order_to_stop(
    site: Driver, is_cancelled: bool
) -> None:
    spec = JobSpec(("train",), 16, stoppable=True, checkpoint="/run", time_limit_s=60.0)
    site.place(job := site.submit(spec), 0, 1)
    fall_silent(site)
    site.wait(10)
    site.do(commands.Drain(1, "dead"))
    site.do(commands.Cancel(job, "alice") if is_cancelled else commands.MoveJobs(1))
    site.report(0, job, Exit("unstarted"))
    watchdog = Watchdog()
    for second in range(17):
        site.do(*watchdog.overdue(site.state, (), site.now_s + second))
    assert site.state_of(job) == ("cancelled" if is_cancelled else "queued")
    assert not site.state.servers[1].tasks and site.state.jobs[job].time_left_s == 60


def test_each_server_has_its_own_time_to_come_back(site: Driver) -> None:
    site.place(job := site.submit(PAIR), 0, 1)
    watchdog, given_up_s = Watchdog(), None
    for second in range(60):
        if second in (0, 10, 20):
            site.do(commands.Detached(0, (away := second // 10 % 2,)))
            site.report(1 - away)
        site.do(*watchdog.overdue(site.state, (), second))
        given_up_s = given_up_s or (site.state_of(job) == "queued" and second)
    assert given_up_s == 35


@pytest.mark.parametrize("fault", [reboot, be_fenced])
def test_a_server_that_dies_under_it_is_called_lost_as_under_a_running_job(
    site: Driver, fault: Callable[[Driver], None]
) -> None:
    site.place(job := site.submit(PAIR), 0, 1)
    fault(site)
    assert any("server1 was lost before" in it.what for it in site.state.jobs[job].history)


def test_one_sweep_gives_up_only_so_many_launches_and_the_next_goes_on(
    site: Driver, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("hocket.scheduler.core.servers.watchdog.MOST_A_SWEEP", 3)
    for server in range(4):
        site.place(site.submit(JobSpec(("train",), 8)), server)
    site.do(commands.Detached(0, (0, 1, 2, 3)))
    watchdog = Watchdog()
    due = [watchdog.overdue(site.state, (), second) for second in range(18)]
    assert list(map(len, due[14:])) == [0, 3, 1, 0] and len({*due[15], *due[16]}) == 4

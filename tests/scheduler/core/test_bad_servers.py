"""Restarts that back off, and servers on which jobs keep failing."""

from msgspec.structs import replace

from hocket.model.messages import Exit
from hocket.model.spec import JobSpec
from hocket.scheduler.core.state import commands, snapshot
from tests.scheduler.core.driver import OK, Driver, briefing
from tests.scheduler.invariants import loaded

WHOLE_SERVER = JobSpec(("train",), 8)
CRASH = Exit("exited", 1)


def run_one(site: Driver, user: str, bad: range = range(1)) -> int:
    """Runs a job on the lowest server that a planner may use, and returns that server."""
    job = site.submit(WHOLE_SERVER, user=user)
    while site.state_of(job) == "queued":
        usable = [number for number, server in enumerate(site.state.servers) if server.usable]
        number = min(usable, key=site.state.jobs[job].request.avoid.__contains__)
        site.place(job, number)
    site.report(number, job, CRASH if number in bad else OK)
    return number


def set_aside(site: Driver) -> list[int]:
    return [number for number, server in enumerate(site.state.servers) if not server.usable]


def test_a_restart_backs_off_and_avoids_for_a_while_the_server_that_failed_first(
    site: Driver,
) -> None:
    job = site.submit(JobSpec(("train",), 16, restarts=5))
    for attempt, backoff_s in enumerate([1, 2, 4], start=1):
        site.place(job, 0, 1)
        site.report(1, job, replace(CRASH, rank=8, failed_s=1.0), attempt=attempt)
        site.report(0, job, replace(CRASH, rank=0, failed_s=2.0), attempt=attempt)
        site.state = loaded(snapshot.encode(site.state))
        site.wait(backoff_s - 0.5)
        assert not site.news() and not briefing(site.state)
        site.wait(0.5)
        (queued,) = site.news()
        assert queued.waiting.avoid == (1,)
        site.do(commands.Drain(1, None))
    site.wait(300)
    assert site.news() == [site.view(job)] and not site.view(job).waiting.avoid


def test_a_job_that_is_cancelled_while_it_backs_off_does_not_come_back(site: Driver) -> None:
    job = site.run(replace(WHOLE_SERVER, restarts=1), 0)
    site.report(0, job, CRASH)
    site.do(commands.Cancel(job, "alice"))
    site.wait(1)
    assert not site.news()


def test_one_user_loses_two_jobs_to_a_bad_server_and_then_ever_fewer(site: Driver) -> None:
    assert [run_one(site, "alice") for _ in range(10)].count(0) == 2
    assert not set_aside(site)
    for pause_s in 60, 240, 960:
        site.wait(pause_s - 1)
        assert run_one(site, "alice") != 0
        site.wait(1)
        assert run_one(site, "alice") == 0


def test_a_server_that_fails_several_users_is_set_aside_for_a_while(site: Driver) -> None:
    assert [run_one(site, user) for user in ["alice", "bob"] * 5].count(0) == 3
    assert "3 jobs of 2 users" in site.state.servers[0].set_aside
    site.wait(600)
    assert not set_aside(site) and run_one(site, "carol") == 0
    assert not set_aside(site) and run_one(site, "carol") != 0
    assert "set aside for 40m" in site.state.servers[0].set_aside
    site.do(commands.Drain(0, None))
    assert not set_aside(site) and run_one(site, "alice") == 0 and not set_aside(site)


def test_a_user_whose_jobs_crash_everywhere_sets_nothing_aside(site: Driver) -> None:
    for _ in range(30):
        run_one(site, "mallory", bad=range(4))
    for _ in range(3):  # nor with the help of another's crashes
        run_one(site, "alice", bad=range(4))
    assert not set_aside(site)


def test_one_user_cannot_keep_a_server_aside_on_the_strength_of_anothers_one_crash(
    site: Driver,
) -> None:
    for user in "alice", "mallory", "mallory":
        run_one(site, user)
    site.wait(600)
    assert run_one(site, "mallory") == 0 and not set_aside(site)


def test_a_success_clears_a_server(site: Driver) -> None:
    for user in "alice", "bob", "carol":
        assert run_one(site, user) == run_one(site, "dave", bad=range(0)) == 0
    assert not set_aside(site)


def test_a_fault_that_all_servers_share_sets_few_aside(site: Driver) -> None:
    for number in range(12):
        run_one(site, f"user{number}", bad=range(4))
    assert not set_aside(site)
    for number in range(12, 60):
        run_one(site, f"user{number}", bad=range(4))
    assert len(set_aside(site)) == 1


def fail_on(site: Driver, number: int, user: str, recipe: str) -> None:
    job = site.submit(JobSpec(("train",), 1, recipe=recipe), user=user)
    site.place(job, number, slots=(7,))
    assert site.state_of(job) == "starting"
    site.report(number, job, CRASH)


def test_mistakes_that_work_nowhere_cost_a_minute_each(site: Driver) -> None:
    for user in ["alice", "bob"] * 4:
        fail_on(site, 0, user, "typo")
        assert not set_aside(site)
        site.wait(60)


def test_a_recipe_that_runs_on_elsewhere_confirms_its_failures(site: Driver) -> None:
    for number, user in enumerate(["alice", "bob"], 1):
        job = site.submit(replace(WHOLE_SERVER, recipe="good"), user=user)
        site.place(job, number)
        site.report(number, job)
    site.wait(60)
    for user in "alice", "bob", "alice":
        fail_on(site, 0, user, "good")
    assert set_aside(site) == [0]


def test_five_users_who_fail_in_a_row_need_no_confirming(site: Driver) -> None:
    for number in range(5):
        assert not set_aside(site)
        fail_on(site, 0, f"user{number}", "new")
        site.wait(60)
    assert set_aside(site) == [0]


def test_a_server_on_which_a_job_has_long_run_is_never_set_aside(site: Driver) -> None:
    job = site.submit(JobSpec(("train",), 1))
    site.place(job, 0, slots=(0,))
    site.report(0, job)
    site.wait(600)
    for number in range(8):
        fail_on(site, 0, f"user{number}", "new")
    assert not set_aside(site)


def test_a_launch_that_its_agent_hands_back_is_queued_again(site: Driver) -> None:
    site.place(job := site.submit(WHOLE_SERVER), 0)
    site.report(0, job, Exit("unstarted"))
    assert site.state_of(job) == "queued" and not site.state.servers[0].failures

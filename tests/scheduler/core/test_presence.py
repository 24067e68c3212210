"""What the log makes of a new agent's inventory, and of a server that cannot start jobs."""

from typing import Any

import pytest

from hocket.model.messages import Exit, Status, TaskStatus
from hocket.model.spec import JobSpec
from hocket.scheduler.core.servers.presence import desired
from hocket.scheduler.core.state import commands
from tests.scheduler.core.driver import OK, Driver

SERVER = JobSpec(("true",), accelerators=8)
GANG = JobSpec(("true",), accelerators=16)
FULL = "/dev/shm is full"


def say(site: Driver, boot: str, *tasks: TaskStatus, **fields: Any) -> None:
    """As the agent of server 0."""
    status = Status(boot, site.state.servers[0].incarnation, "host0", 9000, tasks, **fields)
    site.do(commands.Reported(0, 0, status))


@pytest.mark.parametrize(
    ("before", "after", "state"),
    [("a", "a", "starting"), ("a", "b", "failed"), ("a", "", "failed"), ("", "", "failed")],
)
def test_an_unlisted_launch_stands_only_on_the_word_of_the_same_table(
    site: Driver, before: str, after: str, state: str
) -> None:
    say(site, "first", launch_table=before)
    site.place(job := site.submit(SERVER), 0)
    say(site, "first", launch_table=before, ready=(TaskStatus(job, 1),))
    say(site, "second", launch_table=after)
    assert site.state_of(job) == state
    assert len(desired(site.state, 0).launches) == (state == "starting")


@pytest.mark.parametrize("doubt", ["seen to start", "restore"])
def test_a_table_is_not_believed_against_better_knowledge(site: Driver, doubt: str) -> None:
    say(site, "first", launch_table="a")
    site.place(job := site.submit(SERVER), 0)
    if doubt == "restore":
        site.do(commands.Restored(int(site.now_s)))
    else:
        say(site, "first", TaskStatus(job, 1), launch_table="a")
    say(site, "second", launch_table="a")
    assert site.state_of(job) == ("held" if doubt == "restore" else "failed")
    assert not desired(site.state, 0).launches


def test_an_incomplete_inventory_frees_nothing_and_says_why(site: Driver) -> None:
    job = site.run(SERVER, 0)
    say(site, "second", problem="something runs here", incomplete=True)
    server = site.state.servers[0]
    assert (site.state_of(job), server.incarnation) == ("running", "boot")
    assert (server.state, server.problem) == ("unready", "something runs here")


def test_another_sites_exit_is_forgotten_before_the_server_is_used(site: Driver) -> None:
    say(site, "second", TaskStatus("1", 1, OK))
    assert not site.state.servers[0].usable
    say(site, "second")
    assert site.state.servers[0].usable


def test_nothing_is_placed_on_an_unready_server(site: Driver) -> None:
    say(site, "boot", problem=FULL)
    site.place(job := site.submit(SERVER), 0)
    assert site.state_of(job) == "queued"
    say(site, "boot")
    site.place(job, 0)
    assert site.state_of(job) == "starting"


@pytest.mark.parametrize(
    ("other_task", "state"),
    [(Exit("unstarted"), "queued"), (Exit("exited", 143), "failed"), (Exit("lost"), "failed")],
)
def test_a_launch_that_cannot_start_is_queued_again_only_if_no_task_began(
    site: Driver, other_task: Exit, state: str
) -> None:
    site.place(job := site.submit(GANG), 0, 1)
    site.ready(job, 0, 1)
    say(site, "boot", problem=FULL)
    site.do(commands.AbortGang(job, 1))
    say(site, "boot", TaskStatus(job, 1, Exit("unstarted")), problem=FULL)
    site.report(1, job, other_task)
    assert (site.state_of(job), site.state.jobs[job].restarts_used) == (state, 0)
    assert any(FULL in event.what for event in site.state.jobs[job].history)


@pytest.mark.parametrize("boot", ["boot", "reboot"])
def test_a_limit_counts_from_the_launch_if_the_agent_was_away(site: Driver, boot: str) -> None:
    prompt, late = site.submit(JobSpec(("train",), 8)), site.submit(JobSpec(("train",), 8))
    placed_s = site.now_s
    site.place(prompt, 0)
    site.place(late, 1)
    site.do(commands.Detached(0, (1,)))
    site.wait(60)
    site.say(0, prompt, ran_s=59)
    site.report(1, late, boot=boot, replaces="boot")
    launched_s = [site.state.jobs[job].latest.launched_uptime_s for job in (prompt, late)]
    assert launched_s == [placed_s, placed_s + 60]

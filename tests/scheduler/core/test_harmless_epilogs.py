"""The epilogs of one user's jobs do not keep the servers from everybody else."""

from hocket.agent.core.events import HookEnded
from hocket.model.spec import JobSpec
from hocket.scheduler.core.state import commands
from tests.scheduler.core.test_hooks import ONE, HookedSite, drained


def test_one_users_failed_epilogs_do_not_drain_every_server():
    site = HookedSite()
    jobs = [site.start(ONE, server) for server in range(4)]
    site.end_hooks(*range(4))
    for server, job in enumerate(jobs):
        site.end(job)
        assert site.running_hooks(server) == [("epilog", job)]
        site.end_hooks(server, failure="no such user")
    assert drained(site).keys() == {0, 1, 2}
    assert {site.state_of(job) for job in jobs} == {"succeeded"}
    later = site.submit(ONE)
    assert site.state.jobs[later].holds == ("prolog",)
    fail_an_epilog(site, site.submit(ONE, user="bob"), 3)
    assert len(drained(site)) == 4
    site.do(commands.Release(later, "admin"))
    assert site.state_of(later) == "queued"


def fail_an_epilog(site, job, server):
    site.launch(job, server)
    site.end_hooks(server)
    site.end(job)
    site.end_hooks(server, failure="a GPU is stuck")


def test_servers_that_have_been_mended_do_not_count_against_her():
    site = HookedSite()
    for server in [0, 1, 2, 3] * 2:
        fail_an_epilog(site, site.submit(ONE), server)
        assert drained(site).keys() == {server}
        site.do(commands.Drain(server, None))
    assert site.state_of(site.submit(ONE)) == "queued"


def test_nor_those_that_have_since_been_drained_for_another():
    site = HookedSite()
    for server in range(3):
        fail_an_epilog(site, site.submit(ONE), server)
    for server in range(3):
        site.do(commands.Drain(server, None))
        fail_an_epilog(site, site.submit(ONE, user="bob"), server)
    fail_an_epilog(site, site.submit(ONE), 3)
    assert len(drained(site)) == 4 and site.state_of(site.submit(ONE)) == "queued"


def test_prologs_and_epilogs_share_one_limit():
    site = HookedSite()
    job = site.start(JobSpec(("train",), 32), *range(4))
    for _ in "prolog", "epilog":
        site.end_hooks(*range(4), failure="no such user")
    assert len(drained(site)) == 3 and site.state_of(job) == "held"


def test_also_if_the_epilogs_fail_first():
    site = HookedSite()
    for server in range(3):
        fail_an_epilog(site, site.submit(ONE), server)
    job = site.start(ONE, 3)
    site.end_hooks(3, failure="no such user")
    assert len(drained(site)) == 3 and site.state_of(job) == "held"


def test_a_training_waits_only_for_the_epilogs_that_were_due_when_it_came():
    site = HookedSite()
    first, second = (site.start(JobSpec(("load",), 0), 0, slots=()) for _ in range(2))
    site.end_hooks(0)
    site.end(first)
    (due,) = site.hooks
    training = site.start(ONE, 0)
    site.end(second)
    site.hooks.remove(due)
    site._handle(0, HookEnded(due[2], ""))
    site.settle()
    assert site.state_of(second) == "succeeded"
    assert site.running_hooks(0) == [("prolog", training)]
    site.end_hooks(0)
    assert site.running_hooks(0) == [("epilog", second)]
    assert site.state_of(training) == "running"


def test_nor_does_its_start_wait_for_those_that_came_during_its_prolog():
    site = HookedSite()
    loads = [site.start(JobSpec(("load",), 0), 0, slots=()) for _ in range(3)]
    site.end_hooks(0)
    training = site.start(ONE, 0)
    site.end(loads[0])
    site._handle(0, HookEnded(site.hooks.pop(0)[2], ""))
    site.settle()
    assert site.state_of(training) == "running"
    site.end(loads[1])
    assert site.running_hooks(0) == [("epilog", loads[0]), ("epilog", loads[1])]


def test_an_epilog_does_not_wait_for_a_launch_that_has_been_cancelled():
    site = HookedSite()
    first, second = (site.start(JobSpec(("load",), 0), 0, slots=()) for _ in range(2))
    site.end_hooks(0)
    site.end(first)
    training = site.start(ONE, 0)
    site.end(second)
    assert site.running_hooks(0) == [("epilog", first)]
    site.do(commands.Cancel(training, "alice"))
    site.settle()
    assert site.running_hooks(0) == [("epilog", first), ("epilog", second)]

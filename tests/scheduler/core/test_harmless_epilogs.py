"""The epilogs of one user's jobs do not keep the servers from everybody else."""

from hocket.agent.core.events import HookEnded
from hocket.model.spec import JobSpec
from tests.known_bugs import known_bug, the_bug
from tests.scheduler.core.test_hooks import ONE, HookedSite, drained


@known_bug("only failed prologs are counted against a user")
def test_one_users_failed_epilogs_do_not_drain_every_server():
    site = HookedSite()
    jobs = [site.start(ONE, server) for server in range(4)]
    site.end_hooks(*range(4))
    for server, job in enumerate(jobs):
        site.end(job)
        assert site.running_hooks(server) == [("epilog", job)]
        site.end_hooks(server, failure="no such user")
    with the_bug():
        assert len(drained(site)) < 4


@known_bug("no prolog begins while any epilog runs, even one that began after its job was placed")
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
    with the_bug():
        assert ("prolog", training) in site.running_hooks(0)

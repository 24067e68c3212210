"""The site's prolog and epilog, between the real state machines of the scheduler and its agents."""

import pytest
from msgspec.structs import replace

from hocket.agent.core.events import BeginHooks, HookEnded, RunEpilog, TaskId
from hocket.model.spec import JobSpec
from hocket.scheduler.core.state import commands
from hocket.scheduler.core.state.failed_prologs import MOST_ROUNDS
from tests.scheduler.core.driver import OK
from tests.scheduler.core.real_agents import Site

ONE, PAIR = JobSpec(("train",), 8), JobSpec(("train",), 16)


class HookedSite(Site):
    runs_hooks = True

    def __init__(self):
        self.hooks = []  # that run, each as its server, kind and task
        super().__init__()

    def running_hooks(self, server):
        return [(hook, name.job) for number, hook, name in self.hooks if number == server]

    def end_hooks(self, *servers, failure=""):
        for each in [each for each in self.hooks if each[0] in servers]:
            self.hooks.remove(each)
            self._handle(each[0], HookEnded(each[2], failure))
        self.settle()

    def _obey(self, number, order):
        match order:
            case BeginHooks(launch):
                self.hooks.append((number, "prolog", TaskId(launch.job, launch.attempt)))
            case RunEpilog(name):
                self.hooks.append((number, "epilog", name))
        super()._obey(number, order)


@pytest.fixture
def site():
    return HookedSite()


def drained(site):
    return {n: it.drained for n, it in enumerate(site.state.servers) if it.state != "up"}


def test_a_gang_starts_nowhere_until_every_prolog_has_passed(site):
    job = site.start(PAIR, 0, 1)
    site.end_hooks(0)
    assert not site.starts
    site.end_hooks(1)
    assert site.state.jobs[job].state == "running"


@pytest.mark.parametrize("servers", [(1,), (0, 1)])
def test_a_failed_prolog_drains_its_server_and_costs_the_job_nothing(site, servers):
    job = site.start(PAIR if servers[1:] else ONE, *servers)
    site.end_hooks(0)
    site.end_hooks(1, failure="no IMEX")
    assert drained(site) == {1: f"the prolog of job {job}, attempt 1, failed: no IMEX"}
    assert (site.state.jobs[job].state, site.state.jobs[job].restarts_used) == ("queued", 0)
    assert not site.starts
    assert all(site.running_hooks(n) == [("epilog", job)] for n in servers)
    site.end_hooks(*servers)
    assert drained(site).keys() == {1}
    site.do(commands.Drain(1, None))
    site.launch(job, *servers)
    site.end_hooks(*servers)
    assert not drained(site)
    assert site.state.jobs[job].state == "running"


def test_a_job_cannot_drain_one_server_after_another(site):
    job = site.submit(ONE)
    for server in range(MOST_ROUNDS):
        site.launch(job, server)
        site.end_hooks(server, failure="no such user")
    assert site.state.jobs[job].holds == ("prolog",)
    assert site.do(commands.Release(job, "alice", by_user=True)).code == "forbidden"
    site.do(commands.Release(job, "admin"))
    site.launch(job, 3)
    site.end_hooks(3, failure="no such user")
    assert site.state.jobs[job].state == "queued"


@pytest.mark.parametrize("at_once", [False, True])
@pytest.mark.parametrize("is_array", [False, True])
def test_nor_can_many_jobs_of_one_user(site, is_array, at_once):
    array = site.submit(replace(ONE, array="0-9")) if is_array else None
    jobs = [f"{array}_{n}" if array else site.submit(ONE) for n in range(4)]
    his = site.submit(ONE, user="bob")
    for server, job in enumerate(jobs):
        site.launch(job, server)
        site.end_hooks(*[server] * (not at_once), failure="no such user")
    site.end_hooks(*range(4) if at_once else (), failure="no such user")
    site.end_hooks(*range(4))
    assert drained(site).keys() == {0, 1, 2}
    assert set(site.state.by_state["queued"]) == {his}
    assert site.state_of(later := site.submit(ONE)) == "held"
    site.do(commands.Release(array or jobs[0], "admin"))
    assert {site.state_of(job) for job in (*jobs, later)} == {"queued"}


def test_nor_can_one_wide_job(site):
    job = site.start(JobSpec(("train",), 32), *range(4))
    site.end_hooks(*range(4), failure="no such user")
    site.end_hooks(*range(4))
    assert len(drained(site)) == 3 and site.state_of(job) == "held"


def test_jobs_that_start_do_not_excuse_those_that_cannot(site):
    for server in range(3):
        site.start(ONE, server)
        site.end_hooks(server, failure="no such folder")
        if server < 2:
            good = site.start(ONE, 3)
            site.end_hooks(3)
            site.end(good, OK)
            site.end_hooks(3)
    assert not site.state.by_state["queued"]


def test_a_job_that_starts_elsewhere_shows_that_the_server_was_at_fault(site):
    for _ in range(5):
        job = site.start(ONE, 0)
        site.end_hooks(0, failure="no IMEX")
        assert drained(site).keys() == {0}
        site.launch(job, 1)
        site.end_hooks(0, 1)
        site.end(job, OK)
        site.end_hooks(1)
        site.do(commands.Drain(0, None))
        assert site.state_of(job) == "succeeded"


def test_a_prolog_s_output_reaches_no_other_job(site):
    small = JobSpec(("train",), 1)
    site.launch(hers := site.submit(small), 0, slots=(0,))
    site.launch(his := site.submit(small, user="bob"), 0, slots=(1,))
    site.hooks.pop()
    site.end_hooks(0, failure="it exited with code 1 (mkdir: /merger (exists))")
    assert "merger" in str(site.state.jobs[hers].history)
    assert "exited with code 1" in str(site.state.jobs[his].history)
    assert "merger" not in str(site.state.jobs[his])


def test_one_attempt_that_fails_on_one_server_after_another_counts_once(site):
    def rounds():
        return site.state.ledger.accounts["alice"].prologs.rounds

    job = site.start(PAIR, 0, 1)
    site.wait(1)
    site.end_hooks(0, failure="no IMEX")
    site.wait(1)
    site.launch(job, 1, 2)
    site.wait(1)
    site.end_hooks(1, failure="no IMEX")
    assert rounds() == 1
    site.wait(1)
    site.launch(job, 2, 3)
    site.end_hooks(2, failure="no IMEX")  # that of the second attempt, which counts though late
    assert rounds() == 2
    assert site.state.jobs[job].state == "queued"


def test_attempts_that_fail_together_count_as_one_round(site):
    jobs = [site.start(PAIR, 0, 1), site.start(ONE, 2)]
    site.wait(1)
    site.end_hooks(0, 1, 2, failure="no IMEX")
    assert [site.state_of(job) for job in jobs] == ["queued", "queued"]
    assert drained(site).keys() == {0, 1, 2}


@pytest.mark.parametrize(("end", "state"), [(OK, "succeeded"), (replace(OK, code=1), "failed")])
@pytest.mark.parametrize("failure", ["", "a GPU is stuck"])
def test_an_epilog_changes_no_outcome_and_the_next_job_waits_for_it(site, end, state, failure):
    job = site.start(ONE, 0)
    site.end_hooks(0)
    site.end(job, end)
    assert site.state.jobs[job].state == state
    following = site.start(ONE, 0)
    assert site.running_hooks(0) == [("epilog", job)]
    site.end_hooks(0, failure=failure)
    assert site.running_hooks(0) == ([] if failure else [("prolog", following)])
    assert site.state.jobs[following].state == ("queued" if failure else "starting")
    assert (site.state.jobs[job].state, bool(drained(site))) == (state, bool(failure))
    assert len(site.starts) == 1


def test_a_cancelled_jobs_prolog_ends_and_its_epilog_runs_before_the_next_job(site):
    job = site.start(ONE, 0)
    site.do(commands.Cancel(job, "alice"))
    site.settle()
    assert site.state.jobs[job].state == "cancelled"
    following, seen = site.start(ONE, 0), []
    while site.hooks:
        seen.append(site.running_hooks(0))
        site.end_hooks(0)
    assert seen == [[("prolog", job)], [("epilog", job)], [("prolog", following)]]


def test_a_failure_spares_the_jobs_that_run_there(site):
    small = JobSpec(("train",), 1)
    running = site.start(small, 0, slots=(0,))
    site.end_hooks(0)
    refused = [site.start(small, 0, slots=(slot,)) for slot in (1, 2)]
    site.end_hooks(0, failure="no IMEX")
    states = [site.state.jobs[job].state for job in (running, *refused)]
    assert states == ["running", "queued", "queued"]
    assert site.running_hooks(0) == [("epilog", job) for job in refused]


@pytest.mark.parametrize("away", [(), (1,)])
@pytest.mark.parametrize("spec", [PAIR, replace(PAIR, process_per="job")])
def test_a_restore_lets_no_server_start_without_the_other_s_prolog(site, spec, away):
    job = site.start(spec, 0, 1)
    site.end_hooks(0)
    site.restore(site.back_up(), away)
    site.end_hooks(1, failure="no IMEX")
    site.hear(1)
    assert not site.starts and site.state.jobs[job].holds == ("restore",)

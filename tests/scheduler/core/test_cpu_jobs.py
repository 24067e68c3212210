"""Jobs without accelerators: what the validator lets them have, and how they give way."""

import pytest
from msgspec.structs import replace

from hocket.model.cluster import Cluster
from hocket.model.messages import Exit, Status, TaskStatus
from hocket.model.pool import Pool
from hocket.model.resources import SEATS, Machine
from hocket.model.spec import JobSpec
from hocket.scheduler.core.attempts import bad_servers
from hocket.scheduler.core.servers.presence import desired
from hocket.scheduler.core.state import commands
from tests.scheduler.core.driver import OK, Driver
from tests.scheduler.core.test_forgotten_sizes import release, restore

POOLS = Pool("gpu", 8, 400.0, "", 128, 1024.0), Pool("cpu", 0, 100.0, "", 256, 512.0)
CLUSTER = Cluster.regular(2, 2).with_pools(POOLS, [0, 0, 0, 1])


def cpu(cores=None, **fields):
    return JobSpec(("prepare",), 0, cores=cores, **fields)


def training(**fields):
    return JobSpec(("train",), 8, **fields)


@pytest.fixture
def site():
    return Driver(CLUSTER)


def start(site, spec, *servers, user="alice"):
    site.place(job := site.submit(spec, user=user), *servers, slots=())
    for server in servers if site.state_of(job) == "starting" else ():
        site.report(server, job)
    return job


@pytest.mark.parametrize(
    "spec", [cpu(129), cpu(memory_gib=513.0, pool="cpu"), cpu(servers=4), training(pool="cpu")]
)
def test_what_its_pool_could_never_hold_is_refused(site, spec):
    assert site.refusal(commands.Submit("alice", "key", spec)) == "impossible"


@pytest.mark.parametrize(
    ("beside", "fits", "too_much"),
    [
        (training(), cpu(16), cpu(1, restarts=1)),
        (training(cores=64, memory_gib=400.0), cpu(64, memory_gib=1.0), cpu(1, restarts=1)),
        (
            training(cores=8, memory_gib=400.0),
            cpu(memory_gib=624.0, restarts=1),
            cpu(memory_gib=0.5),
        ),
    ],
)
def test_no_core_or_memory_is_given_twice(site, beside, fits, too_much):
    site.run(beside, 0)
    assert site.state_of(start(site, fits, 0)) == "running"
    assert site.state_of(start(site, too_much, 0)) == "queued"


def test_only_a_job_that_can_run_again_leaves_the_margin(site):
    start(site, cpu(16), 0)
    assert site.state_of(start(site, cpu(1), 0)) == "queued"
    assert site.state_of(start(site, cpu(1, restarts=1), 0)) == "running"


def test_a_training_is_placed_at_once_and_ends_only_those_in_its_way(site):
    specs = cpu(32, restarts=1), cpu(memory_gib=512.0, restarts=1)
    specs += cpu(8, restarts=1), cpu(8), cpu(8, restarts=1)
    jobs = [start(site, spec, 0) for spec in specs]
    assert site.state_of(site.run(training(), 0)) == "running"
    assert "needs its cores or memory" in site.state.jobs[jobs[1]].reason
    for job in (each for each in jobs if site.state_of(each) == "stopping"):
        site.report(0, job, Exit("exited", 143, cut_short="told"))
    assert [*map(site.state_of, jobs)] == ["queued", "queued", "running", "running", "queued"]
    assert site.state.jobs[jobs[0]].restarts_used == 0


@pytest.mark.parametrize("spec", [training(cores=128), training(memory_gib=1024.0)])
def test_no_training_ends_a_job_that_cannot_run_again(site, spec):
    jobs = start(site, cpu(96), 0), site.run(spec, 0)
    assert [*map(site.state_of, jobs)] == ["running", "running"]


def test_a_job_that_any_training_would_make_fail_is_refused(site):
    assert site.refusal(commands.Submit("alice", "key", cpu(memory_gib=129.0))) == "impossible"
    assert site.state_of(start(site, cpu(memory_gib=128.0), 0)) == "running"
    assert site.state_of(start(site, cpu(memory_gib=512.0, pool="cpu"), 3)) == "running"


@pytest.mark.parametrize(("first", "second"), [(16, 1), (96, 1), (1, 96)])
def test_jobs_that_cannot_run_again_never_have_to_share_cores(site, first, second):
    assert site.state_of(start(site, cpu(first, memory_gib=1.0), 0)) == "running"
    assert site.state_of(start(site, cpu(second, memory_gib=1.0), 0)) == "queued"


def halve_memory(site, number, *jobs):
    known, tasks = site.state.servers[number], tuple(TaskStatus(job, 1) for job in jobs)
    status = Status("new", known.incarnation, known.address, 9000, tasks)
    site.do(commands.Reported(number, 0, replace(status, machine=Machine(128, 512.0))))


def test_a_job_that_cannot_run_again_is_not_put_where_the_margin_has_shrunk(site):
    job = site.submit(cpu(memory_gib=128.0))
    halve_memory(site, 0)
    for server, state in (0, "queued"), (1, "starting"):
        site.place(job, server, slots=())
        assert site.state_of(job) == state


def test_nor_is_it_ended_if_the_margin_shrinks_beneath_it(site):
    job = start(site, cpu(memory_gib=128.0), 0)
    halve_memory(site, 0, job)
    site.place(other := site.submit(training()), 0)
    assert [*map(site.state_of, (other, job))] == ["starting", "running"]


def test_a_large_job_that_was_released_is_held_again_and_does_not_fail(site):
    """A release allows one run."""
    large, small = (site.submit(cpu(memory_gib=gib, restarts=1)) for gib in (512.0, 128.0))
    other = site.submit(training(memory_gib=1024.0))
    restore(site)
    for job in large, small:
        site.do(release(job))
        site.place(job, 0, slots=())
        site.say(0, job)
    site.do(release(other))
    site.place(other, 0)
    told = Exit("exited", 143, cut_short="told")
    site.report(0, large, told, attempt=site.state.jobs[large].attempt)
    assert [*map(site.state_of, (large, small))] == ["held", "running"]
    site.do(release(large))
    site.place(large, 1, slots=())
    site.report(1, large, OK, attempt=site.state.jobs[large].attempt)
    assert site.state_of(large) == "succeeded"


def test_a_large_job_that_was_released_may_have_run_again_by_a_second_restore(site):
    large = site.submit(cpu(memory_gib=512.0, restarts=1))
    restore(site)
    site.do(release(large))
    site.place(large, 0, slots=())
    site.report(0, large, attempt=(attempt := site.state.jobs[large].attempt))
    site.do(commands.Restored(2_100_000_000), commands.Cancel(large, "admin"))
    void = site.state.servers[0].incarnation
    site.report(0, large, OK, attempt=attempt, boot="third", replaces=void)
    assert site.state_of(large) == "held"


def test_a_gang_that_has_not_begun_goes_back_to_the_queue(site):
    site.place(job := site.submit(cpu(servers=2, memory_gib=512.0, restarts=1)), 0, 1, slots=())
    site.run(training(), 1)
    assert site.state_of(job) == "queued"
    assert not site.state.servers[0].tasks


def test_a_site_can_make_them_name_a_tenant(site):
    site.do(commands.SetQuota("default", 0))
    assert site.refusal(commands.Submit("alice", "key", cpu())) == "forbidden"


def test_it_is_charged_in_cores_and_against_no_quota(site):
    site.do(commands.SetQuota("data", 0))
    job = start(site, cpu(4, servers=2, tenant="data"), 0, 1)
    assert (site.busy_slots, site.state.counters.of_pool["gpu"].idle) == ([0] * 4, 3)
    site.wait(100)
    site.report(0, job, OK)
    site.report(1, job, OK)
    spent = site.state.ledger.accounts["alice"].spent["data"]
    assert (spent.accelerator_s, spent.core_s) == (0, 800)


def test_each_has_a_port_of_its_own_until_the_seats_run_out(site):
    for _ in range(len(SEATS) + 1):
        site.place(last := site.submit(cpu(pool="cpu")), 3, slots=())
    assert len({each.master_port for each in desired(site.state, 3).launches}) == len(SEATS)
    assert site.state_of(last) == "queued"


def test_their_failures_keep_no_training_from_a_server(site):
    for user in "abcdef" * 2:
        site.report(0, start(site, cpu(), 0, user=user), Exit("exited", 1))
    assert site.state_of(start(site, cpu(), 0, user="a")) == "queued"
    assert not bad_servers.avoided_until_s(site.state, "a", 0)
    assert site.state_of(site.run(training(), 0, user="a")) == "running"


def test_a_job_that_trainings_keep_ending_waits_no_longer_each_time(site):
    job, waits_s = site.submit(cpu(96, restarts=1)), []
    for attempt in 1, 2, 3:
        site.place(job, 0, slots=())
        site.report(0, job, attempt=attempt)
        other = site.run(training(), 0)
        site.report(0, job, Exit("exited", 143, cut_short="told"), attempt=attempt)
        site.report(0, other, OK)
        waits_s.append(site.state.jobs[job].backoff.wait_s)
        site.wait(10)
    assert waits_s[-1] == waits_s[0]


def test_each_hours_reading_has_the_cores_of_running_jobs(site):
    start(site, cpu(4), 0)
    for _ in range(450):
        site.wait(8)  # since a longer gap is an outage, which puts the reading off
    *_, reading = site.state.ledger.history.readings.values()
    assert reading.spent["alice"]["default"].core_s == 4 * 3600


def test_a_checkpoint_alone_does_not_let_a_training_end_it():
    site, saves = Driver(CLUSTER), {"stoppable": True, "checkpoint": "/run"}
    job = start(site, cpu(96, **saves), 0)
    site.place(site.submit(training()), 0)
    assert site.state_of(job) != "stopping"
    large = JobSpec(("prepare",), 0, memory_gib=400, **saves)
    assert "--restarts" in site.do(commands.Submit("alice", "large", large)).message

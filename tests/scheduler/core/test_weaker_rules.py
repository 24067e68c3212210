"""Promises of the first releases that are kept only with an exception."""

from hocket.model.calendar_api import NewReservation
from hocket.model.cluster import Cluster
from hocket.model.messages import Exit, Status, TaskStatus
from hocket.model.spec import JobSpec
from hocket.scheduler.core.state import commands
from hocket.scheduler.core.state.leaving import is_sure_to_save
from tests.known_bugs import known_bug, the_bug
from tests.scheduler.core.driver import Driver
from tests.scheduler.core.test_cpu_jobs import CLUSTER
from tests.scheduler.core.test_stops import FAILED, stopped
from tests.scheduler.queueing.site import DAY_S, HOUR_S, Conduct, Site


@known_bug("its jobs could then not leave the next sick server")
def test_a_stop_with_no_evidence_bars_its_recipe_even_if_a_server_died(site):
    job = stopped(site)
    site.report(0, job, FAILED)
    site.fence(1)
    record = site.state.jobs[job]
    assert record.stops[-1].outcome == "lost"
    with the_bug():
        assert not is_sure_to_save(site.state.ledger, record)


@known_bug("a training gets the memory that it names, and the CPU job may not run twice")
def test_a_cpu_job_that_keeps_to_its_memory_outlives_a_training_that_asks_for_it():
    site = Driver(CLUSTER)
    site.place(cpu_job := site.submit(JobSpec(("load",), 0)), 0, slots=())
    training = site.run(JobSpec(("train",), 8, memory_gib=1024.0), 0)
    killed = TaskStatus(cpu_job, 1, Exit("exited", 137, out_of_memory_gib=0.0))
    status = Status("boot", "", "host0", 9000, (TaskStatus(training, 1), killed))
    site.do(commands.Reported(0, 0, status))
    assert site.state_of(training) == "running" and site.state.jobs[cpu_job].attempt == 1
    with the_bug():
        assert site.state_of(cpu_job) != "failed"


@known_bug("the job may be running there, with only its agent away")
def test_a_gang_that_has_partly_started_is_stopped_if_a_server_stays_silent(site):
    site.place(job := site.submit(JobSpec(("train",), 16)), 0, 1)
    site.ready(job, 0, 1)
    site.report(0, job)
    site.do(commands.Detached(0, (1,)))
    site.wait(HOUR_S)
    assert site.state_of(job) == "starting"
    site.do(commands.AbortGang(job, 1))
    with the_bug():
        assert site.state_of(job) == "stopping"


@known_bug("a waiting job could otherwise forbid a maintenance")
def test_a_change_of_the_calendar_puts_off_no_latest_start():
    site = Site(Cluster.regular(1, 1))
    site.has_true_clock = True
    for _ in range(2):
        site.submit(JobSpec(("train",), 8, time_limit_s=HOUR_S), Conduct(DAY_S))
        site.run(60)
    promised = site.first()
    site.do(commands.Reserve(NewReservation("repair", duration_s=20 * HOUR_S, maintenance=True)))
    site.run(60)
    assert site.state.ledger.calendar and site.first()[0] == promised[0]
    with the_bug():
        assert site.first() == promised

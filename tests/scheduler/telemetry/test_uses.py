"""Idle jobs: how reports add up, and where people see them."""

import pytest
from msgspec.structs import astuple

from hocket.cli.main import run
from hocket.model import api, messages
from hocket.model.job import Report
from hocket.model.messages import Desired, Exit, Measurement, Status, TaskStatus, Uses
from hocket.model.spec import JobSpec
from hocket.model.use import Consumed, TaskUse, UseReport
from hocket.scheduler.api.job_summaries import summary
from hocket.scheduler.core.state.commands import Reported
from hocket.scheduler.telemetry.trends import goodput
from hocket.slurm import sacct
from tests.scheduler.served import Served, request
from tests.scheduler.telemetry.collected import Collected
from tests.waiting import eventually

ASLEEP, LOADING, WORKING = TaskUse(unused=8, quiet_s=180), TaskUse(), TaskUse(working=8)
ONE_OF_EIGHT = TaskUse(7, 1, 0, 8, 96, 4096, 2500, 2048, 180)


class Site(Collected):
    def __init__(self, **shape):
        super().__init__(**shape)
        self.job = self.run(JobSpec(("train",), 16, restarts=1), 0, 1)

    def hear(self, *uses):
        for server, use in enumerate(uses):
            if use:
                self.tell(server, UseReport(self.job, 1, use))
        self.beat()
        return self.uses.unused(self.job)

    def end(self, server, code=0, attempt=1, totals=None):
        tasks = (TaskStatus(self.job, attempt, Exit("exited", code)),)
        consumed = ((self.job, attempt, totals),) if totals else ()
        status = Status("boot", "", f"host{server}", 9000, tasks, consumed=consumed)
        self.do(Reported(server, 0, status))
        self.beat()


@pytest.mark.parametrize(
    ("first", "unused"), [(ASLEEP, 16), (WORKING, 8), (ONE_OF_EIGHT, 15), (LOADING, 0), (None, 0)]
)
def test_a_quiet_server_counts_unless_it_may_be_waiting_for_one_that_loads(first, unused):
    site = Site()
    assert site.hear(first, ASLEEP) == unused
    assert goodput(site.state, site.loops).held_unused == unused / 32
    assert site.hear(WORKING, WORKING) == 0 and not site.uses.idle


def test_an_unread_gpu_hides_no_sleeper_but_an_unread_server_may_be_loading():
    site = Site()
    assert site.hear(TaskUse(unused=7, unread=1, quiet_s=180), ASLEEP) == 15
    assert site.hear(TaskUse(unread=1), ASLEEP) == 0
    assert site.hear(TaskUse(unread=8), ASLEEP) == 0


def test_unused_accelerators_of_a_job_that_loops_leave_goodput():
    site = Site()
    job = site.run(JobSpec(("train",), 8), 2)
    site.tell(2, Measurement(job, 1, 1, Report(10, 300, 1, 100, 100, 0), 1.0))
    for use, training in (ONE_OF_EIGHT, 1), (WORKING, 8):
        site.tell(2, UseReport(job, 1, use))
        site.beat()
        shares = goodput(site.state, site.loops)
        assert (32 * shares.training, 32 * shares.held_unused) == (training, 8 - training)
        assert sum(astuple(shares)) == 1


@pytest.mark.parametrize("before", [(), (LOADING, ASLEEP)])
def test_a_server_speaks_only_for_what_it_holds(before):
    site = Site()
    site.hear(*before)
    due = site.uses.of(site.job)
    assert bool(due) == bool(before)
    for server, attempt, use in (2, 1, ONE_OF_EIGHT), (0, 2, ONE_OF_EIGHT), (0, 1, TaskUse(99)):
        site.tell(server, UseReport(site.job, attempt, use))
    site.beat()
    site.samples(site.job)
    assert site.uses.of(site.job) == due
    assert site.hear(WORKING) == 8 * bool(before)


def test_reports_lapse_with_time_and_with_their_tasks():
    site = Site()
    site.hear(TaskUse(unread=8), ONE_OF_EIGHT)
    assert (site.uses.unread, site.uses.idle) == (8, {site.job: 7})
    site.pass_time(310)
    assert (site.uses.unread, site.uses.idle, site.uses.of(site.job)) == (0, {}, None)
    site.hear(LOADING, ASLEEP)
    site.end(0)
    assert site.uses.idle == {site.job: 8}
    site.end(1)
    assert not (site.uses.idle or site.uses.of(site.job) or site.loops.looping.unused)


def test_a_replica_that_comes_back_is_told_at_once_but_keeps_what_is_newer():
    site = Site(replicas=2)
    site.hear(ASLEEP, ASLEEP)
    for replica in 0, 1:
        site.restart(replica)
        site.beat(2)
        site.tell(0, UseReport(site.job, 1, WORKING), through=replica)
        site.beat(8)
        assert site.listeners[replica].uses.idle == {site.job: 8}


def test_figures_that_waver_are_told_only_when_asked_for():
    site = Site()
    site.hear(TaskUse(working=8, millicores=10_000))
    site.hear(TaskUse(working=8, millicores=10_500))
    assert site.uses.of(site.job).cores == 10
    site.samples(site.job)
    assert site.uses.of(site.job).cores == 10.5
    site.hear(TaskUse(working=8, millicores=12_000))
    assert site.uses.of(site.job).cores == 12


def test_the_record_keeps_each_tasks_totals_once_across_attempts():
    site, totals = Site(), Consumed(30.25, 2048, 100.0, 25.0, 512, 7.0)
    site.wait(10)
    for server in 0, 0, 1:
        site.end(server, code=1, totals=totals)
    site.wait(60)
    site.place(site.job, 2, 3)
    for server in 2, 3:
        site.report(server, site.job, attempt=2)
    site.wait(5)
    for server in 2, 3:
        site.end(server, attempt=2, totals=totals)
    job = summary(site.state, site.state.jobs[site.job])
    assert (job.state, job.accelerator_s, job.used.unused_accelerator_s) == ("succeeded", 240, 28)
    names = "TotalCPU", "MaxRSS", "TRESUsageInAve", "TRESUsageInMax"
    shown = [sacct._FIELDS[name](job) for name in names]
    assert shown == ["02:01.000", "2097152K", "gres/gpuutil=25", "gres/gpumem=512M"]


def test_every_replica_names_an_idle_element_and_its_array(tmp_path, monkeypatch, capsys):
    monkeypatch.setattr(messages, "AGENT_SILENT_S", 1e6)
    with Served(tmp_path, replicas=3) as site:
        agent = site.agent(0)
        array = site.client("alice").submit(JobSpec(("train",), 8, array="0-1", workdir="/")).job
        job = agent.expect(Desired, lambda it: it.launches).launches[0].job
        agent.report(TaskStatus(job, 1))
        eventually(lambda: site.client().status(job).state == "running")
        agent.send(Uses((UseReport(job, 1, ONE_OF_EIGHT),)))
        for replica in range(3):
            alice = site.client("alice", replica)
            eventually(lambda alice=alice: alice.cluster().idle_jobs == 1)
            for query, name in (api.JobQuery(), array), (api.JobQuery(idle=True), job):
                listed = [(it.job, it.unused_accelerators) for it in alice.jobs(query).jobs]
                assert listed == [(name, 7)]
        assert not site.client("bob").jobs(api.JobQuery(idle=True)).jobs
        words = " ".join(alice.why(job).words)
        assert "left 7 accelerators unused for" in words and "2.5 cores and 2G" in words
        assert "busy 12% of the time" in words
        metrics = request(site.http(site.site.person("admin")), "GET", "/metrics")[1].decode()
        assert f'hocket_job_unused_accelerators{{job_id="{job}"}} 7.0' in metrics
        assert 'hocket_tenant_unused_accelerators{tenant="default"} 7.0' in metrics
        assert run(["jobs", "--idle", "--site", str(site.site.folder)]) == 0
        line = capsys.readouterr().out.splitlines()[-1]
        assert "running, idle" in line and "7 accelerators unused for" in line


def test_absurd_figures_of_one_job_do_not_stop_the_news_of_others():
    site = Site()
    other, absurd = site.run(JobSpec(("train",), 8), 2), TaskUse(memory_mib=2**40)
    site.tell(2, Measurement(other, 1, 1, Report(10**14, 1, 0, 1, 1, 0), 1.0))
    site.tell(2, UseReport(other, 1, ASLEEP))
    site.hear(absurd, absurd)
    assert site.uses.idle == {other: 8} and not site.loops.tracks

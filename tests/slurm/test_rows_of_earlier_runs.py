"""`sacct --duplicates` has a row for each of a job's runs, so that bills and imports are whole."""

import pytest
from msgspec.structs import replace

from hocket.model.messages import Exit
from hocket.model.spec import JobSpec
from hocket.scheduler.api.job_summaries import summary
from hocket.scheduler.core.state import commands, runs
from tests.scheduler.core.real_agents import Site
from tests.slurm.test_listings import lines, site  # noqa: F401

SAVES = JobSpec(("train",), 8, stoppable=True, checkpoint="/run", restarts=1)


@pytest.fixture
def rows(lines, site):  # noqa: F811
    def rows(core, job, fields="State,ElapsedRaw"):
        site.all_jobs.return_value = [summary(core.state, core.state.jobs[job], with_runs=True)]
        return lines(f"sacct -nP -S 2020-01-01 -E 2040-01-01 --duplicates -o {fields}")

    return rows


def stop_after(core, job, ran_s):
    core.wait(ran_s)
    core.requeue(job)
    core.settle()


def finish_after(core, job, ran_s):
    core.wait(100)
    core.launch(job, 1)
    core.wait(ran_s)
    core.end(job)
    assert core.state_of(job) == "succeeded"


@pytest.mark.parametrize("cause", ["eviction", "stop", "crash"])
def test_an_earlier_run_has_a_row(rows, cause):
    core = Site()
    job = core.start(replace(SAVES, borrow=cause == "eviction"), 0)
    core.wait(2000)
    if cause == "eviction":
        core.start(JobSpec(("owner",), 8), 0)
    elif cause == "stop":
        stop_after(core, job, 0)
    else:
        core.end(job, Exit("exited", 3, rank=0))
    finish_after(core, job, 500)
    first = {"eviction": "PREEMPTED|2000|0:0", "stop": "REQUEUED|2000|0:0"}
    assert rows(core, job, "State,ElapsedRaw,ExitCode") == [
        first.get(cause, "REQUEUED|2000|3:0"),
        "COMPLETED|500|0:0",
    ]


def test_so_has_the_run_of_a_job_that_waits_or_is_cancelled_as_it_waits(rows):
    core = Site()
    stop_after(core, job := core.start(SAVES, 0), 2000)
    assert rows(core, job) == ["REQUEUED|2000", "PENDING|0"]
    core.wait(10)
    core.do(commands.Cancel(job, "alice"))
    assert rows(core, job) == ["REQUEUED|2000", "CANCELLED|0"]


def test_the_oldest_runs_share_a_row_that_has_all_their_time(rows, monkeypatch):
    monkeypatch.setattr(runs, "MOST_BYTES", 300)
    core = Site()
    job = core.submit(SAVES)
    for _ in range(12):
        core.launch(job, 0)
        stop_after(core, job, 100)
        core.wait(50)
    finish_after(core, job, 500)
    elapsed_s = list(map(int, rows(core, job, "ElapsedRaw")))
    assert len(elapsed_s) < 12 and 8 * sum(elapsed_s) == core.charged_s() == 8 * 1700
    assert len(core.state.jobs[job].totals.runs) <= 300


@pytest.mark.parametrize("backed_up", ["absent", "running"])
@pytest.mark.parametrize("order", [(0, 1), (1, 0)])
def test_a_restore_loses_no_row(rows, backed_up, order):
    core = Site()
    backup = core.back_up()
    job = core.start(SAVES, 0)
    backup = backup if backed_up == "absent" else core.back_up()
    stop_after(core, job, 2000)
    finish_after(core, job, 500)
    before = rows(core, job, "State,Start,ElapsedRaw")
    core.restore(backup, away=order)
    for number in order:
        core.hear(number)
    assert rows(core, job, "State,Start,ElapsedRaw") == before

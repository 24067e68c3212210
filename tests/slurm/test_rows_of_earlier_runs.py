"""`sacct --duplicates` has a row for each of a job's runs, so that bills and imports are whole."""

from hocket.model.spec import JobSpec
from hocket.scheduler.api.job_summaries import summary
from tests.known_bugs import known_bug, the_bug
from tests.scheduler.core.real_agents import Site
from tests.slurm.test_listings import lines, site  # noqa: F401


def rows_of_two_runs(lines, client, is_evicted):  # noqa: F811
    core = Site()
    job = core.start(
        JobSpec(("train",), 8, stoppable=True, checkpoint="/run", borrow=is_evicted), 0
    )
    core.wait(2000)
    if is_evicted:
        core.start(JobSpec(("owner",), 8), 0)
    else:
        core.requeue(job)
        core.settle()
    core.launch(job, 1)
    core.wait(500)
    core.end(job)
    assert (core.state_of(job), core.state.jobs[job].attempt) == ("succeeded", 2)
    client.all_jobs.return_value = [summary(core.state, core.state.jobs[job])]
    return lines("sacct -nP -S 2020-01-01 -E 2040-01-01 --duplicates -o ElapsedRaw")


def test_a_run_before_an_eviction_has_a_row(lines, site):  # noqa: F811
    assert rows_of_two_runs(lines, site, is_evicted=True) == ["2000", "500"]


@known_bug("only evicted runs are kept")
def test_a_run_before_a_stop_has_a_row(lines, site):  # noqa: F811
    rows = rows_of_two_runs(lines, site, is_evicted=False)
    assert rows[-1] == "500"
    with the_bug():
        assert rows == ["2000", "500"]

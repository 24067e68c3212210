"""The REASON that `squeue` gives is true of the job."""

import pytest

from hocket.model.messages import Exit
from hocket.model.planning import Standing
from hocket.model.spec import JobSpec
from hocket.scheduler.api.job_summaries import summary
from hocket.scheduler.core.state import commands
from hocket.slurm import job_words
from tests.scheduler.core.driver import Driver

ONE = JobSpec(("train",), 8, restarts=1)


def reason(site, job):
    return job_words.reason(summary(site.state, site.state.jobs[job]))


def test_a_job_waits_for_priority_only_behind_a_first_job():
    site = Driver()
    first, second = site.submit(ONE), site.submit(ONE)
    of_cores = site.submit(JobSpec(("count",), 0))
    assert reason(site, second) == "Resources"
    site.decide(Standing(first, first_s=site.now_s))
    assert [reason(site, job) for job in (first, second, of_cores)] == [
        "Resources",
        "Priority",
        "Resources",
    ]


@pytest.mark.parametrize(
    ("command", "expected"),
    [
        (commands.SetQuota("default", 8), "AssocGrpGRES"),
        (commands.SetQuota("default", 16), "Resources"),
        (commands.Detached(0, (0, 1, 2, 3)), "ReqNodeNotAvail"),
    ],
)
def test_a_quota_or_a_lack_of_servers_is_named(command, expected):
    site = Driver()
    site.run(ONE, 0)
    job = site.submit(ONE)
    site.do(command)
    assert reason(site, job) == expected


def test_a_job_in_its_backoff_waits_for_its_time():
    site = Driver()
    site.report(0, job := site.run(ONE, 0), Exit("exited", 1))
    assert reason(site, job) == "BeginTime"

"""No rule reads a cause from a sentence."""

import pytest
from msgspec.structs import replace

from hocket.model.messages import Exit, Status, TaskStatus
from hocket.model.spec import JobSpec
from hocket.scheduler.core.state import commands
from hocket.scheduler.history.summaries import bare
from hocket.slurm import job_words
from tests.scheduler.core.test_true_answers import CRASH

JOB = JobSpec(("train",), 8, time_limit_s=60)


def report(site, *tasks, **health):
    site.do(commands.Reported(0, 0, Status("boot", "", "host0", 9000, tasks, **health)))


@pytest.mark.parametrize(
    ("health", "used"),
    [({"problem": "Xid 79", "check": "failed"}, 0), ({"problem": "health check: is slow"}, 1)],
)
def test_only_a_failed_check_excuses_a_crash(site, health, used):
    job = site.run(replace(JOB, restarts=1), 0)
    report(site, TaskStatus(job, 1, CRASH), **health)
    assert site.state.jobs[job].restarts_used == used


@pytest.mark.parametrize(
    ("end", "word"),
    [
        (Exit("time_limit", 143), "TIMEOUT"),
        (replace(CRASH, out_of_memory_gib=1.0), "OUT_OF_MEMORY"),
        (replace(CRASH, out_of_memory_gib=0.0), "OUT_OF_MEMORY"),
        (replace(CRASH, detail="it reached its time limit"), "FAILED"),
    ],
)
def test_slurm_s_states_rest_on_no_wording(site, end, word):
    site.report(0, name := site.run(JOB, 0), end)
    job = site.state.jobs[name]
    assert job_words.state(bare(job)) == job_words.state(bare(replace(job, reason="?"))) == word

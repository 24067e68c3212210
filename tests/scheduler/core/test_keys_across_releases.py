"""A key that made a job before an upgrade gives that job again."""

from msgspec.structs import replace

from hocket.model.api import Acknowledgement
from hocket.model.pool import PoolView
from hocket.model.spec import to_spec
from hocket.scheduler.core.state import commands
from hocket.slurm.batch import job_fields
from tests.scheduler.core.driver import Driver
from tests.slurm.test_borrowing import COUNTS

NEW_IN_0_5 = {"SLURM_JOB_EXCLUSIVE", "SLURM_JOB_OVERSUBSCRIBE"}


def test_a_script_that_0_4_submitted_is_the_same_job_under_its_key():
    pool = PoolView("gpu", 8, 400.0, **dict.fromkeys(COUNTS, 0))
    spec = to_spec(job_fields("#!/bin/sh\n", ["job.sh"], {"gpus-per-node": "8"}, [pool]))
    of_0_4 = replace(spec, env={name: spec.env[name] for name in spec.env.keys() - NEW_IN_0_5})
    site = Driver()
    job = site.submit(of_0_4, "nightly")
    assert site.submit(of_0_4, "nightly") == job
    answer = site.do(commands.Submit("alice", "nightly", spec))
    assert isinstance(answer, Acknowledgement) and answer.job == job

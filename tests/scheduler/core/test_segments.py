"""A job with segments is admitted only if the racks could hold it, and is never split."""

import pytest

from hocket.model.api import Problem
from hocket.model.cluster import Cluster
from hocket.model.pool import Pool
from hocket.model.spec import JobSpec
from hocket.scheduler.core.state import commands
from hocket.slurm.batch import batch_job
from tests.scheduler.core.driver import Driver

TRAIN = ("train",)


@pytest.fixture
def site():
    return Driver(Cluster.regular(racks=2, servers_per_rack=3))


@pytest.mark.parametrize(
    ("spec", "message"),
    [
        (JobSpec(TRAIN, 24, segment=2), "a segment of 2 does not divide 3 servers"),
        (
            JobSpec(TRAIN, 32, segment=4),
            "1 segment of 4 servers and the racks of the cluster hold 0",
        ),
        (
            JobSpec(TRAIN, 48, segment=2),
            "3 segments of 2 servers and the racks of the cluster hold 2",
        ),
        (JobSpec(TRAIN, 24, segment=3, exclude="server0,server5"), "hold 0 without the 2 servers"),
    ],
)
def test_a_job_that_the_racks_could_never_hold_is_refused(site, spec, message):
    answer = site.do(commands.Submit("alice", "key", spec))
    assert isinstance(answer, Problem) and message in answer.message


def test_only_the_servers_of_its_pool_count():
    pools = [Pool("a", 8, 400.0), Pool("b", 8, 400.0)]
    site = Driver(Cluster.regular(racks=2, servers_per_rack=2).with_pools(pools, [0, 1, 0, 1]))
    assert site.refusal(commands.Submit("alice", "key", JobSpec(TRAIN, 16, segment=2)))


@pytest.mark.parametrize(
    ("servers", "state"),
    [((4, 3, 0, 2), "starting"), ((0, 3, 1, 4), "queued"), ((0, 1, 2, 3), "queued")],
)
def test_the_validator_hands_back_a_split_segment(site, servers, state):
    job = site.submit(JobSpec(TRAIN, 32, segment=2))
    site.place(job, *servers)
    assert site.state_of(job) == state


def test_the_planner_is_told_a_script_s_segment(site, tmp_path):
    script = tmp_path / "job.sh"
    script.write_text("#!/bin/bash\n#SBATCH --nodes=4 --gpus-per-node=8 --segment=2\nsrun train\n")
    job = site.submit(batch_job(script, site.state.ledger.cluster.pools))
    assert site.state.jobs[job].request.segment == 2

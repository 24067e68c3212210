"""An end that a shim of 0.4 recorded keeps its date across a reboot, or its job is overcharged."""

import os
import tarfile
import time
from pathlib import Path

from hocket.agent.core.events import Lifetime, TaskGone, TaskId
from hocket.agent.executor.disk import AgentDisk
from hocket.agent.shim.stopwatch import boot_s
from hocket.model.messages import Exit
from hocket.model.spec import JobSpec
from hocket.scheduler.core.state.commands import Detached
from tests.scheduler.core.real_agents import Site

TAG, DAY_S = 2654515619935043475, 86_400  # the tag is that of job 3, whose end nobody had heard


def test_a_task_that_ended_under_0_4_is_dated_by_its_record(tmp_path):
    disk = AgentDisk(tmp_path)
    (record := disk.record_file(TAG)).parent.mkdir()
    with tarfile.open(Path(__file__).parents[1] / "format-4.tar.xz") as archive:
        record.write_bytes(archive.extractfile(f"./held/{TAG}").read())
    assert b'"cause": "exited"' in record.read_bytes()
    os.utime(record, (time.time() - DAY_S,) * 2)
    lifetime = disk.lifetime_of(TAG)
    assert lifetime and lifetime.is_only_its_end and lifetime.ended_s < boot_s() - DAY_S / 2


def test_and_its_job_is_charged_until_then():
    site = Site()
    job = site.start(JobSpec(("train",), 8), 0)
    site.do(Detached(0, (0,)))
    site.wait(100)
    ended_s = site.date_s
    site.wait(DAY_S)
    lifetime = Lifetime(ended_s, ended_s, is_only_its_end=True)
    site._handle(0, TaskGone(TaskId(job, 1), Exit("exited", 0), lifetime))
    site.settle()
    assert (site.state.jobs[job].finished_s, site.charged_s()) == (ended_s, 800)

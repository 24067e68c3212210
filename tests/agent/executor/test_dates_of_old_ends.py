"""An end that a shim of 0.4 recorded keeps its date across a reboot, or its job is overcharged."""

import os
import tarfile
import time
from pathlib import Path

from hocket.agent.executor.disk import AgentDisk
from hocket.agent.shim.stopwatch import boot_s
from tests.known_bugs import known_bug, the_bug

TAG, DAY_S = 2654515619935043475, 86_400  # the tag is that of job 3, whose end nobody had heard


@known_bug("its record has no reading, so the job is charged until its agent reports")
def test_a_task_that_ended_under_0_4_is_dated_by_its_record(tmp_path):
    disk = AgentDisk(tmp_path)
    (record := disk.record_file(TAG)).parent.mkdir()
    with tarfile.open(Path(__file__).parents[1] / "format-4.tar.xz") as archive:
        record.write_bytes(archive.extractfile(f"./held/{TAG}").read())
    assert b'"cause": "exited"' in record.read_bytes()
    os.utime(record, (time.time() - DAY_S,) * 2)
    lifetime = disk.lifetime_of(TAG)
    with the_bug():
        assert lifetime and lifetime.ended_s < boot_s() - DAY_S / 2

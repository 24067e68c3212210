"""A process that exits straight after it has asked whether to save, or made a call of its own."""

import subprocess
import sys

import pytest

from tests.installed import needs

# Gloo's threads get the processor only when the main one sleeps, which it does as Python exits.
EXITS = """import os, time
from torch import distributed, ones
from hocket.gate.pytorch_saving import save_signal
class SlowToFree:
    def __del__(self, sleep=time.sleep): sleep(0.05)
for _ in range(60):
    if os.fork() == 0:
        os.sched_setaffinity(0, {min(os.sched_getaffinity(0))})
        distributed.init_process_group("gloo", store=distributed.HashStore(), rank=0, world_size=1)
        time_to_save, slow = save_signal(), SlowToFree()
        for thread in set(map(int, os.listdir("/proc/self/task"))) - {os.getpid()}:
            os.sched_setscheduler(thread, os.SCHED_IDLE, os.sched_param(0))
        time_to_save()
        raise SystemExit
    assert os.wait()[1] == 0"""


@pytest.mark.slow
@pytest.mark.timeout(1200)  # its threads run only while their core is idle
@needs("torch")
@pytest.mark.parametrize("last", ["time_to_save()", "distributed.all_reduce(ones(1))"])
def test_it_exits_cleanly(last: str) -> None:
    subprocess.run([sys.executable, "-c", EXITS.replace("time_to_save()", last)], check=True)


@needs("torch")
def test_asking_may_wait_as_long_as_the_job_s_own_collectives():
    script = """from datetime import timedelta
import torch
from torch import distributed
from hocket.gate.pytorch_saving import pytorch_stops
store, long = distributed.HashStore(), timedelta(hours=3)
distributed.init_process_group("gloo", store=store, rank=0, world_size=1, timeout=long)
stops, groups = pytorch_stops(), distributed.distributed_c10d._world.pg_map
assert [it._get_backend(torch.device("cpu")).options._timeout for it in groups] == [long, long]"""
    subprocess.run([sys.executable, "-c", script], check=True)

"""The shim's judgement of launchers, with stand-ins for torchrun and with short limits."""

import os
import subprocess
import sys
import threading
from contextlib import ExitStack

import pytest

from hocket.agent.shim import worlds
from hocket.agent.shim.worlds import Worlds, cannot_meet
from tests.waiting import eventually

# It waits in its rendezvous until it reads a worker's variables. Its input's end ends them both.
TORCHRUN = """import os, subprocess, sys
open("/proc/self/comm", "w").write("pt_elastic")
if line := sys.stdin.readline():
    worker = dict(each.split("=") for each in line.split())
    subprocess.run(["cat", "-", *sys.argv[1:]], env=os.environ | worker)
"""


class Job:
    def __init__(self, stack, servers):
        self._stack, self._pids = stack, {}
        orders = {"peers": [None] * servers, "interactive": None}
        self.shims = [
            Worlds(orders | {"node_rank": rank, "processes": [{}]}, lambda _: False)
            for rank in range(servers)
        ]

    def run(self, server, *arguments, rank=None, size=1, **variables):
        command = [sys.executable, "-S", "-c", TORCHRUN, *arguments]
        process = subprocess.Popen(command, stdin=subprocess.PIPE, env=variables, text=True)
        self._pids[self._stack.enter_context(process).pid] = server
        if rank is not None:
            world = f"RANK={rank} WORLD_SIZE={size} LOCAL_RANK=0 LOCAL_WORLD_SIZE=1"
            print("TORCHELASTIC_RESTART_COUNT=0", world, file=process.stdin, flush=True)

    def watch(self):
        for rank, shim in enumerate(self.shims):
            shim._send_messenger = lambda ranks: {it: self.shims[it]._report() for it in ranks}
            shim.watch(lambda rank=rank: self._strangers(rank))

    def _strangers(self, rank):
        with open(f"/proc/self/task/{os.getpid()}/children") as file:  # noqa: PTH123
            return {pid for pid in map(int, file.read().split()) if self._pids.get(pid) != rank}

    def _worlds(self):
        return [it for shim in self.shims for it in shim._watch.launchers.values() if it.world]

    def verdicts(self):
        self.watch()
        eventually(lambda: len(self._worlds()) == len(self._pids))
        return [shim.verdict() for shim in self.shims]

    def fault(self):
        self.watch()
        return eventually(lambda: max(shim.fault for shim in self.shims))


@pytest.fixture
def job():
    threads = set(threading.enumerate())
    with ExitStack() as stack:
        yield (job := Job(stack, servers=2))
    for shim in job.shims:
        shim.fault = "the test has ended"
    for thread in set(threading.enumerate()) - threads:
        thread.join()


def test_a_job_that_only_ran_copies_has_failed(job):
    job.run(0, rank=0, NODE_RANK="0")
    job.run(1, rank=0, NODE_RANK="1")
    assert all("separate copies" in verdict for verdict in job.verdicts())


def test_a_launcher_for_each_task_of_one_server_makes_copies_too(job):
    job.run(0, rank=0, SLURM_PROCID="0")
    job.run(0, rank=0, SLURM_PROCID="1")
    assert "separate copies" in job.verdicts()[0]


@pytest.mark.parametrize("size", [1, 2], ids=["worlds of one server", "node rank 0 twice"])
def test_copies_that_last_end_the_job(job, monkeypatch, size):
    monkeypatch.setattr(worlds, "COPIES_S", 0.1)
    job.run(0, rank=0, size=size)
    job.run(1, rank=0, size=size)
    assert "separate copies" in job.fault()


SOUND = {
    "one world": lambda job, server: job.run(server, rank=server, size=2),
    "a conversion on one server": lambda job, server: server and job.run(server, rank=0),
    "shards by argument": lambda job, server: job.run(server, *[os.devnull] * server, rank=0),
    "shards by variable": lambda job, server: job.run(server, rank=0, SHARD=str(server)),
    "a step each": lambda job, server: job.run(server, rank=0, SLURM_STEP_ID=str(server)),
    "copies on purpose": lambda job, server: job.run(server, rank=0, HOCKET_SEPARATE_WORLDS="1"),
    "a check before the training": lambda job, server: (
        job.run(server, os.devnull, rank=0),
        job.run(server, rank=server, size=2),
    ),
}


@pytest.mark.parametrize("case", SOUND)
def test_a_sound_job_is_left_alone(job, case):
    for server in range(2):
        SOUND[case](job, server)
    assert job.verdicts() == ["", ""]


@pytest.mark.parametrize("other", ["waits", "trains alone", "runs nothing"])
def test_a_rendezvous_that_nobody_can_join_ends_the_job(job, monkeypatch, other):
    monkeypatch.setattr(worlds, "RENDEZVOUS_S", 0.0)
    monkeypatch.setattr(worlds, "ASK_WORLDS_S", 0.0)
    job.run(1)
    if other != "runs nothing":
        job.run(0, rank=0 if other == "trains alone" else None)
    assert "--nnodes=2" in job.fault()


def test_a_rendezvous_may_wait_for_a_server_that_is_busy_or_silent():
    waits = {"waits": True, "alone": [], "is_idle": True}
    copies_data = {"waits": False, "alone": ["another command"], "is_idle": False}
    assert cannot_meet("train", [waits, waits])
    assert not cannot_meet("train", [waits, copies_data])
    assert not cannot_meet("train", [waits, None])

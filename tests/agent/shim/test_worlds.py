"""The shim's judgement of launchers, with stand-ins for torchrun and with short limits."""

import os
import subprocess
import sys
import threading
import time
from contextlib import ExitStack

import pytest

from hocket.agent.shim import worlds
from hocket.agent.shim.work import program_source, work_digest
from hocket.agent.shim.worlds import Worlds, cannot_meet
from tests.known_bugs import known_bug, the_bug
from tests.waiting import eventually

# It waits in its rendezvous until it reads a worker's variables. Its input's end ends them both.
TORCHRUN = """import os, socket, subprocess, sys
if sys.argv[0].endswith("torchrun"):  # an old one
    store = socket.socket()
else:
    open("/proc/self/comm", "w").write("pt_elastic")
if line := sys.stdin.readline():
    worker = dict(each.split("=") for each in line.split())
    subprocess.run(["cat", *(it for it in sys.argv[1:] if it[:2] != "--")], env=os.environ | worker)
"""
WORKER = (
    "TORCHELASTIC_RESTART_COUNT=0 RANK={rank} WORLD_SIZE={size} LOCAL_RANK=0 LOCAL_WORLD_SIZE=1"
)


class Job:
    def __init__(self, stack, servers):
        self._stack, self._pids = stack, {}
        orders = {"peers": [None] * servers, "interactive": None, "batch": None}
        orders |= {
            "command": ["bash", "-c", "torchrun check.py; torchrun a.py"],
            "is_guessed": True,
        }
        self.variables = orders["environment"] = {"HOCKET_SLOTS": "0,1"}
        self.shims = [
            Worlds(orders | {"node_rank": rank, "processes": [{}]}, lambda _: False)
            for rank in range(servers)
        ]

    def run(self, server, *arguments, rank=None, size=1, worker="", file=None, **variables):
        command = [sys.executable, "-S", *([file] if file else ["-c", TORCHRUN]), "-", *arguments]
        process = subprocess.Popen(command, stdin=subprocess.PIPE, env=variables, text=True)
        self._pids[self._stack.enter_context(process).pid] = server
        if rank is not None:
            worker = WORKER.format(rank=rank, size=size)
        if worker:
            print(worker, file=process.stdin, flush=True)
        return process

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
        for shim in self.shims:
            shim.note_success()
        assert not any("separate copies" in it.last_warning(True) for it in self.shims)
        return [shim.fault for shim in self.shims]

    def warning(self):
        self.watch()
        return eventually(lambda: max(shim.warning or "" for shim in self.shims))


@pytest.fixture
def job():
    threads = set(threading.enumerate())
    with ExitStack() as stack:
        yield (job := Job(stack, servers=2))
    for shim in job.shims:
        shim.is_over = True
    for thread in set(threading.enumerate()) - threads:
        thread.join()


def test_a_job_that_only_ran_copies_fails(job):
    job.run(0, rank=0, NODE_RANK="0")
    job.run(1, rank=0, NODE_RANK="1")
    assert all("separate copies" in verdict for verdict in job.verdicts())


def test_a_launcher_for_each_task_of_one_server_makes_copies_too(job):
    job.run(0, rank=0, SLURM_PROCID="0")
    job.run(0, rank=0, SLURM_PROCID="1")
    assert "separate copies" in job.verdicts()[0]


@pytest.mark.parametrize("size", [1, 2], ids=["worlds of one server", "node rank 0 twice"])
def test_copies_that_last_are_warned_of_while_they_run(job, monkeypatch, size):
    monkeypatch.setattr(worlds, "COPIES_S", 0.1)
    job.run(0, rank=0, size=size)
    job.run(1, rank=0, size=size)
    job.watch()
    eventually(lambda: any("separate copies" in (it.warning or "") for it in job.shims))
    assert not any(it.fault for it in job.shims)  # they may be the check
    monkeypatch.setattr(worlds, "CHECK_COPIES_S", 0.2)
    eventually(lambda: any("HOCKET_SEPARATE_WORLDS=1" in it.fault for it in job.shims))


def test_those_of_a_script_s_only_launcher_fail_at_once(job, monkeypatch, tmp_path):
    (tmp_path / "job.sh").write_text("# torchrun check.py\ntorchrun --standalone train.py")
    for server, shim in enumerate(job.shims):
        shim._orders["command"] = ["bash", str(tmp_path / "job.sh")]
        job.run(server, rank=0)
    job.watch()
    eventually(lambda: len(job._worlds()) == 2)  # each shim asks only once
    monkeypatch.setattr(worlds, "COPIES_S", 0.1)
    eventually(lambda: all("separate copies" in it.fault for it in job.shims))


def test_accelerate_s_lone_workers_are_copies_too(job):
    for server in range(2):
        job.run(server, worker="ACCELERATE_MIXED_PRECISION=no")
    assert "separate copies" in job.verdicts()[0]


@pytest.mark.parametrize(
    "form", ["date_%y-%m-%d_time_%H-%M-%S", "%Y%m%d_%H%M%S", "%Y%m%d%H%M", "%FT%T", "run%s"]
)
def test_a_time_stamp_of_now_makes_no_other_work(form):
    def work(ago_s):
        stamp = time.strftime(form, time.localtime(time.time() - ago_s))
        return work_digest(["--save", stamp], {"RUN": stamp})

    assert work(0) == work(61) != work(7200)


@pytest.mark.parametrize(
    "values",
    [("1337", "2718"), ("9e107d9d", "3f2a9c1e"), ("/tmp/tmp.qKzAbcdWxy", "/tmp/tmp.0Ab3dE9fGh")],
)
def test_a_sweep_is_not_taken_for_copies_though_its_values_look_random(job, values):
    for server, value in enumerate(values):
        job.run(server, value, rank=0)
    assert job.verdicts() == ["", ""]


def test_a_cache_for_each_server_makes_no_other_work():
    assert work_digest([], {"TRITON_CACHE_DIR": "n1"}) == work_digest([], {})
    assert work_digest([], {"DATA_DIR": "n1"}) != work_digest([], {"DATA_DIR": "n2"})


@pytest.mark.parametrize(
    ("source", "is_a_copy"),
    [
        ("shard = os.environ['SLURM_PROCID']", False),
        ("init_process_group(rank=os.getenv('RANK') or os.getenv('SLURM_PROCID'))", True),
        ("train()", True),
        ("prefetch(queue := Queue()); evaluate(queue.get())", True),
    ],
)
def test_a_program_may_pick_its_own_shard(job, tmp_path, source, is_a_copy):
    (program := tmp_path / "main.py").write_text(source)
    for server in range(2):
        job.run(server, str(program), rank=0, SLURM_PROCID=str(server))
    assert ("separate copies" in job.verdicts()[0]) == is_a_copy


def test_a_program_that_is_a_pipe_is_not_read(tmp_path):
    os.mkfifo(tmp_path / "main.py")
    assert program_source(os.getpid(), [str(tmp_path / "main.py")]) == ""


def test_the_warning_of_a_long_check_goes_once_the_training_has_begun(job, monkeypatch):
    for server in range(2):
        job.run(server, os.devnull, rank=0)
    job.watch()
    eventually(lambda: len(job._worlds()) == 2)  # each shim asks only once
    monkeypatch.setattr(worlds, "COPIES_S", 0.1)
    eventually(lambda: all("separate copies" in (it.warning or "") for it in job.shims))
    for server in range(2):
        job.run(server, rank=server, size=2)
    eventually(lambda: [shim.warning for shim in job.shims] == ["", ""])


def test_one_costly_look_at_the_processes_does_not_put_off_the_next(job, monkeypatch):
    times_s = threading.local()

    def thread_time():
        was_asked, times_s.was_asked = hasattr(times_s, "was_asked"), True
        return 0.7 * was_asked

    monkeypatch.setattr(worlds.time, "thread_time", thread_time)
    job.watch()
    eventually(lambda: all(it._watch._scanned_s for it in job.shims))
    job.run(0, rank=0)
    eventually(job._worlds)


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
def test_a_rendezvous_that_nobody_can_join_is_warned_of(job, monkeypatch, other):
    monkeypatch.setattr(worlds, "RENDEZVOUS_S", 0.0)
    monkeypatch.setattr(worlds, "ASK_WORLDS_S", 0.0)
    job.run(1)
    if other != "runs nothing":
        job.run(0, rank=0 if other == "trains alone" else None)
    assert "--nnodes=2" in job.warning()


@known_bug("only a warning is given, as to one that another job may yet join")
def test_one_that_meets_at_localhost_on_each_server_fails(job, monkeypatch):
    monkeypatch.setattr(worlds, "RENDEZVOUS_S", 0.0)
    monkeypatch.setattr(worlds, "ASK_WORLDS_S", 0.0)
    for server in 0, 1:
        job.run(server, "--nnodes=2", "--rdzv-backend=c10d", "--rdzv-endpoint=localhost:29400")
    assert "not localhost" in job.warning()
    with the_bug():
        assert any(shim.fault for shim in job.shims)


def test_until_another_job_has_joined_it(job, monkeypatch):
    monkeypatch.setattr(worlds, "RENDEZVOUS_S", 0.0)
    monkeypatch.setattr(worlds, "ASK_WORLDS_S", 0.0)
    first = job.run(0, "--nnodes=3")
    job.run(1, "--nnodes=3")
    assert "unless it waits for another job" in job.warning()
    eventually(lambda: job.shims[0].warning)
    assert "another job" in job.shims[0].last_warning(has_succeeded=False)
    print(WORKER.format(rank=1, size=3), file=first.stdin, flush=True)
    eventually(lambda: job.shims[0].warning == "")


def test_a_launcher_that_was_read_and_never_ran_is_warned_of(job, monkeypatch):
    job.variables["HOCKET_LAUNCHERS"] = "deepspeed"
    assert "has deepspeed, but none" in job.shims[0].last_warning(has_succeeded=True)
    assert job.shims[0].last_warning(has_succeeded=False) == ""
    monkeypatch.setattr(worlds, "COPIES_S", 0.0)
    assert "--process-per accelerator" in job.warning()
    job.run(0, rank=0, size=4)
    eventually(lambda: job.shims[0].warning == "")


def test_so_is_another_than_was_read(job):
    job.variables["HOCKET_LAUNCHERS"] = "mpirun"
    job.run(0, rank=0, size=4)
    assert "has mpirun, but torchrun ran" in job.warning()


def test_and_one_that_was_not_read(job):
    job.shims[0]._orders["processes"] *= 2
    job.run(0, rank=0)
    assert "started 2 times on each server" in job.warning()
    assert not job.shims[0].fault  # only one of its processes may run that


@pytest.mark.parametrize("is_guessed", [True, False])
def test_it_fails_a_job_whose_processes_each_run_one_unless_those_were_asked_for(job, is_guessed):
    job.shims[0]._orders.update(processes=[{}, {}], is_guessed=is_guessed)
    for rank in "01":
        job.run(0, rank=0, RANK=rank, SHARD=rank)
    assert ("give --process-per server" in job.verdicts()[0]) == is_guessed


@pytest.mark.parametrize(
    ("options", "size", "fails"), [([], 2, True), ([], 4, False), (["--num_processes=2"], 2, False)]
)
def test_and_one_to_which_accelerate_gives_another_size_unasked(
    job, tmp_path, options, size, fails
):
    job.variables["HOCKET_LAUNCHERS"] = "accelerate"
    (tmp_path / "accelerate").write_text(TORCHRUN)
    job.run(0, *options, rank=0, size=size, file=tmp_path / "accelerate")
    assert ("give it --num_processes" in job.verdicts()[0]) == fails


@pytest.mark.parametrize(
    ("worker", "count"),
    [("ACCELERATE_MIXED_PRECISION=no WORLD_SIZE=2", 2), (WORKER.format(rank=0, size=8), 8)],
)
def test_and_accelerate_s_number_of_processes_if_it_is_not_the_job_s(job, tmp_path, worker, count):
    (tmp_path / "accelerate").write_text(TORCHRUN)
    job.run(0, worker=worker, file=tmp_path / "accelerate")
    assert f"started {count} processes, and the job has 4 accelerators" in job.warning()


def test_and_separate_worlds_of_other_work(job):
    for server in range(2):
        job.run(server, rank=0, NAME=str(server))
    assert job.verdicts() == ["", ""]
    assert "separate worlds" in job.shims[0].last_warning(has_succeeded=True)


def test_an_old_torchrun_s_rendezvous_is_known_by_its_socket(job, monkeypatch, tmp_path):
    monkeypatch.setattr(worlds, "RENDEZVOUS_S", 0.0)
    monkeypatch.setattr(worlds, "ASK_WORLDS_S", 0.0)
    (tmp_path / "torchrun").write_text(TORCHRUN)
    job.run(1, file=tmp_path / "torchrun")
    assert "--nnodes=2" in job.warning()


def test_a_rendezvous_may_wait_for_a_server_that_is_busy_or_silent():
    waits = {"waits": True, "alone": [], "is_idle": True}
    copies_data = {"waits": False, "alone": ["another command"], "is_idle": False}
    assert cannot_meet("train", [waits, waits])
    assert not cannot_meet("train", [waits, copies_data])
    assert not cannot_meet("train", [waits, None])

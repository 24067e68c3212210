"""`Stops` in real processes, of which each has a fake shim of its own."""

import io
import os
import signal
import socket
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import pytest

from hocket.gate.saving import SaveSignal
from hocket.gate.stops import Stops
from tests.gate.fake_shim import FakeShim
from tests.installed import needs
from tests.known_bugs import known_bug, the_bug
from tests.waiting import eventually

TRAINER = """
import itertools, os, socket, sys, time
from pathlib import Path
from hocket.gate.stops import Stops

rank, peer = sys.argv[1], socket.socket(fileno=int(sys.argv[2]))
stops = Stops(lambda flag: peer.send(bytes([flag])) and peer.recv(1)[0] or flag)
metrics = open(f"metrics-{rank}", "w")

def save():
    if Path(f"full-{rank}").exists():
        raise OSError("the disk is full")
    if (busy := Path(f"busy-{rank}")).exists():
        busy.unlink()
        raise OSError("the file server is busy")
    with open(f"saves-{rank}", "a") as saves:
        print(step, file=saves)
    print("Saved", end="")

try:
    for step in itertools.count():
        time.sleep(0.005)
        print(step, file=metrics)
        Path(f"trains-{rank}").touch()
        stops.save_if_asked(save)
finally:
    Path("published").touch()
"""


class Job:
    def __init__(self, folder, stack):
        self.folder, self._stack = folder, stack
        self.shims = [stack.enter_context(FakeShim()) for _ in range(2)]

    def start(self, in_hocket=True, save_every_s=("", "")):
        self.ranks = []
        for rank, end in enumerate(socket.socketpair()):
            variables = {"HOCKET_STOPS": self.shims[rank].path * in_hocket, "PYTHONUNBUFFERED": ""}
            variables["HOCKET_SAVE_EVERY_S"] = save_every_s[rank]
            with end, (self.folder / f"log-{rank}").open("w") as log:
                process = subprocess.Popen(
                    [sys.executable, "-c", TRAINER, str(rank), str(end.fileno())],
                    cwd=self.folder,
                    env=os.environ | variables,
                    pass_fds=[end.fileno()],
                    stdout=log,
                )
            self._stack.enter_context(process)
            self._stack.callback(process.kill)
            self.ranks.append(process)
        self.trains_on()
        return self.shims

    def trains_on(self):
        for name in ["trains-0", "trains-1"] * 3:
            (self.folder / name).unlink(missing_ok=True)
            eventually((self.folder / name).exists)

    def lines(self, name):
        return (self.folder / name).read_text().splitlines()


@pytest.fixture
def job(tmp_path):
    with ExitStack() as stack:
        yield Job(tmp_path, stack)
        assert not (tmp_path / "published").exists()


def test_all_save_once_at_one_step_and_flush_whichever_is_asked_first(job):
    first, second = job.start()
    first.wait_for("parked", ask=first.ask())
    second.wait_for("parked", ask=0)
    second.wait_for("parked", ask=second.ask())
    first.wait_for("parked", ask=first.ask(force=True))
    assert job.lines("saves-0") == job.lines("saves-1") == job.lines("metrics-0")[-1:]
    assert job.lines("log-1") == ["Saved"]


def test_all_save_at_the_same_steps_when_any_is_due_and_a_stop_still_comes(job):
    (job.folder / "saves-0").touch()
    first, _ = job.start(save_every_s=("1000", "0.02"))
    eventually(lambda: len(job.lines("saves-0")) > 3)
    first.wait_for("parked", ask=first.ask())
    assert job.lines("saves-0") == job.lines("saves-1")


def test_they_train_on_once_every_server_has_called_the_stop_off(job):
    first, second = job.start()
    for saves in 1, 2:
        for shim in first, second:
            shim.wait_for("parked", ask=shim.ask())
        first.call_off()
        first.wait_for("parked", ask=0)
        second.call_off()
        first.wait_for("ready"), second.wait_for("ready")
        job.trains_on()
        assert len(job.lines("saves-0")) == saves


def test_a_save_that_fails_declines_and_is_not_tried_again_for_that_ask(job):
    first, _ = job.start()
    (job.folder / "full-0").touch()
    assert "OSError: the disk is full" in first.wait_for("failed", ask=first.ask())["error"]
    job.trains_on()
    assert len(job.lines("saves-1")) == 1
    first.call_off()
    first.wait_for("ready")
    (job.folder / "full-0").unlink()
    first.wait_for("parked", ask=first.ask())


def test_at_a_forced_end_a_failed_save_is_reported_on_every_server(job):
    first, second = job.start()
    (job.folder / "full-1").touch()
    assert "another of its" in first.wait_for("failed", ask=first.ask(force=True))["error"]
    job.ranks[0].kill()
    assert "disk is full" in second.wait_for("failed", ask=second.ask(force=True))["error"]


@pytest.mark.parametrize("rank", [0, 1])
def test_at_a_forced_end_all_try_a_failed_save_once_more(job, rank):
    first, second = job.start()
    (job.folder / f"busy-{rank}").touch()
    first.wait_for("parked", ask=first.ask(force=True)), second.wait_for("parked")
    assert job.lines(f"saves-{1 - rank}") == 2 * job.lines(f"saves-{rank}")


@pytest.mark.parametrize("peers", ["are slow", "never answer"])
def test_a_forced_save_that_fails_is_reported_once_it_is_too_late_for_another(shim, peers):
    tries, is_over = [], threading.Event()

    def any_of(flag):
        if tries and peers == "never answer":
            is_over.wait()
        return flag

    def save():
        tries.append(1)
        time.sleep(0.2 * (peers == "are slow"))
        raise OSError("the disk is full")

    stops, shim.save_limit_s = Stops(any_of), 0.3
    stops._answer_until_killed = lambda *_: None
    ask = shim.ask(force=True)
    with ThreadPoolExecutor() as threads:
        threads.submit(eventually, lambda: stops.save_if_asked(save) or tries)
        try:
            assert "disk is full" in shim.wait_for("failed", ask=ask)["error"]
        finally:
            is_over.set()
    stops.close()
    assert len(tries) == 1


@pytest.mark.parametrize("fate", [signal.SIGKILL, signal.SIGSTOP])
def test_one_whose_peer_is_lost_stays_parked_and_still_answers(job, fate):
    first, second = job.start()
    first.wait_for("parked", ask=first.ask()), second.wait_for("parked")
    job.ranks[1].send_signal(fate)
    for _ in range(4):
        first.wait_for("parked", ask=first.ask(force=True))


def test_outside_hocket_sigterm_saves_and_ends_all_as_the_signal_would(job):
    job.start(in_hocket=False)
    job.ranks[1].terminate()
    assert [rank.wait(60) for rank in job.ranks] == [143, 143]
    assert job.lines("saves-0") == job.lines("saves-1") and job.lines("log-0") == ["Saved"]


@pytest.fixture
def shim(monkeypatch):
    with FakeShim() as shim:
        monkeypatch.setenv("HOCKET_STOPS", shim.path)
        yield shim


def test_in_a_job_it_is_registered_until_it_is_closed_and_leaves_no_handler(shim):
    handler = signal.SIG_DFL
    signal.signal(signal.SIGTERM, handler)  # an earlier test may have left one
    stops = Stops()
    assert stops.asked() is None
    stops.set_objection("x" * 9000)
    shim.wait_for("ready", objection="x" * 512)
    shim.ask()
    stops.close()
    assert shim.said == [] and stops.asked() is None
    assert signal.getsignal(signal.SIGTERM) == handler


def test_in_a_job_it_leaves_the_script_s_own_handler_alone(shim):
    usual = signal.signal(signal.SIGTERM, print)
    try:
        Stops().close()
        assert signal.getsignal(signal.SIGTERM) is print
    finally:
        signal.signal(signal.SIGTERM, usual)


def test_in_a_job_an_outer_scheduler_s_sigterm_is_a_request_to_save(job):
    shims = job.start()
    for rank in job.ranks:
        rank.terminate()
    for shim in shims:
        ask = shim.ask(force=True)
        assert shim.wait_for("parked", ask=ask)["last_save"] == "whole"
    assert job.lines("saves-0") == job.lines("saves-1") and len(job.lines("saves-0")) == 1


def test_if_no_shim_asks_it_then_ends_as_the_signal_would(job):
    shims = job.start()
    job.ranks[1].terminate()
    assert all(shim.wait_for("parked")["saved_from_s"] for shim in shims)
    assert job.ranks[1].wait(60) == 143 and not (job.folder / "published").exists()


def test_a_loop_that_is_over_does_not_swallow_the_signal(shim):
    script = """
import signal, time
from hocket.gate import outer_signal, stops
outer_signal.TO_HEED_S, open_one = 0, stops.Stops()
signal.raise_signal(signal.SIGTERM), time.sleep(600)
"""
    assert subprocess.run([sys.executable, "-c", script], timeout=60).returncode == 143


def test_nor_does_one_that_was_dropped_unclosed(shim):
    script = """
import signal
from hocket.gate.stops import Stops
Stops()
Stops()
signal.raise_signal(signal.SIGTERM)
"""
    assert subprocess.run([sys.executable, "-c", script], timeout=60).returncode == -signal.SIGTERM


@needs("torch")
@pytest.mark.parametrize("way", ["fork", "spawn"])
def test_a_loader_s_workers_outlive_that_signal_but_not_their_parent_s(shim, tmp_path, way):
    (script := tmp_path / "train.py").write_text(f"""
import subprocess, torch
from hocket.gate.stops import Stops
def collate(batch):  # a program that a worker starts still dies of it
    (decoder := subprocess.Popen(["sleep", "9999"])).terminate(), decoder.wait()
    return torch.tensor(batch)
if __name__ == "__main__":
    stops, options = Stops(), dict(num_workers=1, multiprocessing_context="{way}")
    rows = iter(torch.utils.data.DataLoader(range(99), collate_fn=collate, **options))
    next(rows), subprocess.run(["sh", "-c", "kill $0", str(rows._workers[0].pid)], check=True)
    assert [next(rows).item() for _ in range(9)] == [*range(1, 10)]
    torch.utils.data._utils.signal_handling._remove_worker_pids(id(rows))  # as a loader does first
    rows._workers[0].terminate(), rows._workers[0].join()
    assert rows._workers[0].exitcode == 0, rows._workers[0].exitcode
""")
    assert subprocess.run([sys.executable, script], timeout=120).returncode == 0


@needs("torch")
def test_so_do_those_that_were_started_before(shim):
    script = """
import os, torch
from hocket.gate.stops import Stops
rows = iter(torch.utils.data.DataLoader(range(99), num_workers=1))
stops, _ = Stops(), next(rows)
os.system(f"kill {rows._workers[0].pid}"), list(rows)
"""
    assert subprocess.run([sys.executable, "-c", script], timeout=120).returncode == 0


def test_so_does_a_trainer_whose_tee_has_died_of_it(shim):
    script = """
import os, signal
from hocket.gate.stops import Stops
stops, (reader, writer) = Stops(), os.pipe()
os.dup2(writer, 1), os.close(reader), signal.raise_signal(signal.SIGTERM)
print("step", flush=True), os._exit(0)
"""
    assert subprocess.run([sys.executable, "-c", script], timeout=120).returncode == 0


def test_a_save_that_fails_is_no_checkpoint_and_survives_a_log_on_a_full_disk(shim, monkeypatch):
    def save():
        raise OSError("the disk is full")

    monkeypatch.setenv("HOCKET_SAVE_EVERY_S", "1e-9")
    with Path("/dev/full").open("wb", buffering=0) as full, monkeypatch.context() as changed:
        changed.setattr(sys, "stderr", io.TextIOWrapper(full, write_through=True))
        (stops := Stops()).save_if_asked(save)
    shim.wait_for("ready", last_save="failed", kept_s=0)
    stops.close()


def test_a_forked_worker_does_not_keep_its_parent_registered(shim):
    script = """
import os, sys
from hocket.gate.stops import Stops
stops = Stops()
os.fork() or sys.stdin.read()
"""
    with subprocess.Popen([sys.executable, "-c", script], stdin=subprocess.PIPE) as parent:
        assert parent.wait() == 0
        eventually(lambda: shim.said == [])


def test_a_trainer_that_saves_on_its_signal_registers_too(shim):
    handler, time_to_save = signal.getsignal(signal.SIGTERM), SaveSignal()
    shim.wait_for("handler")
    time_to_save.close()
    signal.signal(signal.SIGTERM, handler)
    assert shim.said == []


def test_several_processes_must_say_how_they_agree(monkeypatch):
    monkeypatch.setenv("WORLD_SIZE", "2")
    with pytest.raises(ValueError, match="needs `any_of`"):
        Stops()


@known_bug("the others wait at a barrier that the library cannot see")
def test_they_train_on_though_a_save_raises_before_a_barrier_of_its_own(shim):
    agreeing, own_barrier, flags = threading.Barrier(2), threading.Barrier(2), {}

    def rank(number):
        def any_of(flag):
            flags[number] = flag
            agreeing.wait()
            result = any(flags.values())
            agreeing.wait()
            return result

        def save():
            if number == 0:
                raise OSError("the disk is full")
            own_barrier.wait(timeout=0.1)  # a framework waits for 10 or 30 minutes

        stops = Stops(any_of)
        if agreeing.wait() == 0:
            shim.ask()
        agreeing.wait()
        stops.save_if_asked(save)
        stops.close()

    with ThreadPoolExecutor(2) as threads:
        list(threads.map(rank, range(2)))
    with the_bug():
        assert not own_barrier.broken


@pytest.mark.parametrize("is_asked", [False, True])
def test_one_whose_peers_never_leave_a_save_that_it_failed_does_not_hang(shim, is_asked):
    script = """
import threading
from hocket.gate.stops import Stops
failed = []
stops = Stops(lambda flag: threading.Event().wait() if failed else flag)
while not stops._shim.save_limit_s: stops._shim.receive()
while True: stops.save_if_asked(lambda: failed.append(1) or 1 / 0)
"""
    shim.save_limit_s = 0.1
    variables = os.environ | {"HOCKET_SAVE_EVERY_S": "0" if is_asked else "0.01"}
    with subprocess.Popen([sys.executable, "-c", script], env=variables) as trainer:
        try:
            is_asked and shim.ask()
            eventually(lambda: (shim.said, trainer.poll())[1] == 1)
        finally:
            trainer.kill()

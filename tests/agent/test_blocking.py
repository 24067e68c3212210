"""The agent goes on serving while a write of its own is stuck, and ends cleanly at any moment."""

import asyncio
import fcntl
import os
import ssl
import subprocess
import sys
from collections.abc import Callable, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any
from unittest.mock import Mock

import psutil
import pytest
from msgspec.structs import replace

from hocket.agent.agent import Agent
from hocket.agent.core.events import Event, HealthChecked, Survivor, TaskGone, TaskId
from hocket.model.messages import Desired, Exit
from tests.agent.launches import launch
from tests.agent.rig import AgentProcess, Scheduler
from tests.waiting import eventually

# Holds the kernel's lock on the gate file, by a write from memory whose pages never arrive.
LOCK_THE_GATE = """
import ctypes, fcntl, mmap, os, struct, threading, time
faults = ctypes.CDLL(None).syscall({"x86_64": 323, "aarch64": 282}[os.uname().machine], 0)
if faults < 0:
    raise SystemExit(print("cannot"))
fcntl.ioctl(faults, 0xC018AA3F, struct.pack("3Q", 0xAA, 0, 0))
page = mmap.mmap(-1, 4096, mmap.MAP_PRIVATE)
address = ctypes.addressof(ctypes.c_char.from_buffer(page))
fcntl.ioctl(faults, 0xC020AA00, struct.pack("4Q", address, 4096, 1, 0))
gate = os.open(os.environ["HOCKET_GATE"], os.O_RDWR)
threading.Thread(target=os.pwrite, args=(gate, page, 1 << 20), daemon=True).start()
os.read(faults, 32)
print("locked")
time.sleep(600)
"""


def await_pings(scheduler: Scheduler) -> None:
    for _ in range(2):
        scheduler.ping = None
        eventually(lambda: scheduler.ping)


def test_a_job_that_locks_its_gate_file_delays_nobody_else(
    agent: AgentProcess, scheduler: Scheduler
) -> None:
    hog = launch("1", command=(sys.executable, "-c", LOCK_THE_GATE))
    scheduler.desire(hog)
    if (said := eventually(lambda: scheduler.log("1"))) == "cannot\n":
        pytest.skip("it needs the right to use userfaultfd")
    assert said == "locked\n"
    scheduler.desire(hog := replace(hog, version=2), launch("2", slots=(1,)))
    assert scheduler.exit_of("2").code == 0
    await_pings(scheduler)
    scheduler.desire(replace(hog, stop=True))
    assert scheduler.exit_of("1")


def test_a_job_that_locks_its_gate_file_cannot_keep_the_agent_from_restarting(
    agent: AgentProcess, scheduler: Scheduler, tmp_path: Path
) -> None:
    """Once it lets go, it gets the plan that the next agent gave it."""
    let_go = f"""
while not os.path.exists({str(tmp_path / "go")!r}):
    time.sleep(0.1)
os.close(faults)
while struct.unpack("q", os.pread(gate, 8, 0)) != (3,):
    time.sleep(0.1)"""
    program = LOCK_THE_GATE.replace("time.sleep(600)", let_go)
    scheduler.desire(hog := launch("1", command=(sys.executable, "-c", program)))
    if eventually(lambda: scheduler.log("1")) == "cannot\n":
        pytest.skip("it needs the right to use userfaultfd")
    old = agent.process
    assert old
    writers = [old.pid, *(shim.pid for shim in psutil.Process(old.pid).children())]
    scheduler.desire(replace(hog, version=2))
    try:
        eventually(lambda: any(map(is_stuck_writing, writers)))
        old.kill()
        eventually(lambda: old.poll() is not None)
        agent.start(scheduler)
        scheduler.desire(replace(hog, version=3))
        await_pings(scheduler)
    finally:
        (tmp_path / "go").touch()
    assert scheduler.exit_of("1").code == 0


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can mount")
def test_a_lock_on_a_job_s_gate_file_cannot_keep_its_slots(
    unstarted: AgentProcess, scheduler: Scheduler, tmp_path: Path
) -> None:
    """Another job of its user can reach that file through /proc."""
    (tmp_path / "accounts.toml").write_text('alice = "nobody"')
    unstarted.start(scheduler, f"--accounts={tmp_path}/accounts.toml", single_user=False)
    scheduler.desire(
        one := launch("1", "echo /proc/$$/root$HOCKET_GATE; exec sleep 600", workdir="/")
    )
    env = {"HOCKET_GATE": eventually(lambda: scheduler.log("1")).strip()}
    with subprocess.Popen(
        [sys.executable, "-uc", LOCK_THE_GATE], env=env, stdout=subprocess.PIPE
    ) as other:
        try:
            if other.stdout and other.stdout.readline() != b"locked\n":
                pytest.skip("it needs the right to use userfaultfd")
            scheduler.desire(replace(one, stop=True))
            assert scheduler.exit_of("1")
        finally:
            other.kill()


def is_stuck_writing(pid: int) -> bool:
    """Whether one of its threads waits, unkillably, in pwrite."""
    pwrite = {"x86_64": "18", "aarch64": "68"}[os.uname().machine]
    for thread in Path(f"/proc/{pid}/task").iterdir():
        with suppress(OSError):
            is_waiting = "State:\tD" in (thread / "status").read_text()
            if is_waiting and (thread / "syscall").read_text().split()[0] == pwrite:
                return True
    return False


@pytest.mark.parametrize("stuck", ["audit file", "log"])
def test_it_answers_while_its_own_output_is_stuck(
    unstarted: AgentProcess, scheduler: Scheduler, tmp_path: Path, stuck: str
) -> None:
    os.mkfifo(fifo := tmp_path / "fifo")
    with os.fdopen(os.open(fifo, os.O_RDWR), "wb", buffering=0) as pipe:
        pipe.write(bytes(fcntl.fcntl(pipe, fcntl.F_GETPIPE_SZ)))
        if stuck == "log":
            unstarted.prefix = ["sh", "-c", f'exec "$@" 2>{fifo}', "agent"]
        unstarted.start(scheduler, *[f"--audit={fifo}"] * (stuck == "audit file"))
        scheduler.desire(launch("1"))
        assert scheduler.exit_of("1").code == 0


def test_a_task_may_end_while_the_agent_does() -> None:
    name, told = TaskId("1", 1), list[Callable[[Event], None]]()

    async def adopt(tell: Callable[[Event], None]) -> Sequence[Survivor]:
        told.append(tell)
        return [Survivor(name, (0,))]

    async def run() -> None:
        began, errors = asyncio.Event(), list[Exception]()

        async def remind(_: Any) -> None:
            began.set()
            with suppress(asyncio.CancelledError):
                await asyncio.Event().wait()
            try:
                agent.state.handle(Desired(1, 1, 0, agent.state.incarnation))
                told[0](HealthChecked(""))
                told[0](TaskGone(name, Exit("lost")))
            except RuntimeError as error:
                errors.append(error)

        check, tls = (
            Mock(remind=remind, run=lambda *_: asyncio.sleep(0)),
            ssl.create_default_context(),
        )
        runner = Mock(adopt=adopt)
        agent = Agent([("127.0.0.1", 1)], tls, "here", 1, runner, Mock(), health_check=check)
        serving = asyncio.create_task(agent.run())
        await began.wait()
        serving.cancel()
        await asyncio.wait([serving])
        assert serving.cancelled()
        assert not errors

    asyncio.run(run())

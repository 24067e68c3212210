"""A save that meets a script at its worst moments. Each process is held at that moment."""

import ctypes
import os
import shlex
import shutil
import signal
import subprocess
import sys
from collections.abc import Callable, Iterator
from contextlib import ExitStack, suppress
from pathlib import Path

import psutil
import pytest

from hocket.agent.shim.process_tree import Process, find_handlers, read_process
from hocket.agent.shim.saving import Save
from tests.waiting import eventually

Script = subprocess.Popen[bytes]
Start = Callable[..., Script]

PTRACE_DETACH, PTRACE_SEIZE, TRACE_FORKS, ANY_CHILD = 17, 0x4206, 0x2 | 0x4, 0x40000000
TRAINER = shlex.join(
    [sys.executable, "-c", "import signal; signal.signal(15, print); print(flush=True); input()"]
)


@pytest.fixture
def start() -> Iterator[Start]:
    """Starts a script, and waits for its first line."""
    with ExitStack() as scripts:

        def start(text: str, shell: str = "bash") -> Script:
            pipe = subprocess.PIPE
            script = subprocess.Popen([shell, "-c", text], 0, None, pipe, pipe, process_group=0)
            scripts.enter_context(script)
            scripts.enter_context(suppress(ProcessLookupError))
            scripts.callback(os.killpg, script.pid, signal.SIGKILL)
            read_line(script)
            return script

        yield start


def read_line(script: Script) -> bytes:
    assert script.stdout
    return script.stdout.readline()


def press_enter(script: Script) -> None:
    assert script.stdin
    script.stdin.write(b"\n")


def look_at(pid: int) -> Process:
    process = read_process(pid)
    assert process
    return process


def hold_next_fork(script: Script) -> int:
    """Lets the script go on to its next command, and pauses that before its exec."""
    ptrace = ctypes.CDLL(None).ptrace
    ptrace.argtypes = [ctypes.c_long] * 4
    if ptrace(PTRACE_SEIZE, script.pid, 0, TRACE_FORKS):
        pytest.skip("ptrace is not allowed here")
    press_enter(script)
    os.waitpid(script.pid, ANY_CHILD)
    (fork,) = look_at(script.pid).children()
    os.waitpid(fork.pid, ANY_CHILD)
    fork.send(signal.SIGSTOP)
    assert not ptrace(PTRACE_DETACH, fork.pid, 0, 0) and not ptrace(PTRACE_DETACH, script.pid, 0, 0)
    eventually(lambda: look_at(fork.pid).is_paused)
    return fork.pid


def advance(save: Save, *scripts: Script) -> Save:
    save.advance(script.pid for script in scripts)
    return save


@pytest.mark.parametrize("shell", ["sh", "bash"])
@pytest.mark.parametrize(("code", "fault"), [(0, ""), (3, "it exited with code 3")])
def test_a_command_before_its_exec_is_not_taken_for_the_trainer(
    start: Start, shell: str, code: int, fault: str
) -> None:
    """Nor is its script forgotten because the job's other one got the signal sooner."""
    text = f"trap 'echo saved; exit {code}' TERM; echo; read go; while :; do sleep 0.01; done"
    held, other = start(text, shell), start(text, shell)
    fork = hold_next_fork(held)
    press_enter(other)
    save = Save(signal.SIGTERM, [held.pid, other.pid], has_checkpoint_path=False)
    eventually(lambda: advance(save, held, other).has_begun)
    os.kill(fork, signal.SIGCONT)
    eventually(lambda: advance(save, held, other).is_over)
    assert (save.fault(), save.wrappers.are_gone) == (fault, True)
    assert read_line(held) == read_line(other) == b"saved\n"


@pytest.mark.parametrize("work", ["sleep 0.01", ":"])
def test_a_subshells_own_trap_gets_the_signal(start: Start, work: str) -> None:
    script = start(f"trap : EXIT; (trap 'exit 3' TERM; echo; while :; do {work}; done) | cat")
    save = Save(signal.SIGTERM, [script.pid], has_checkpoint_path=False)
    eventually(lambda: advance(save, script).is_over)
    assert save.fault() == "it exited with code 3"


def test_a_program_is_not_judged_by_the_traps_that_it_had_before_its_exec(start: Start) -> None:
    script = start("trap : TERM; echo; read go; exec sleep 600")
    before = look_at(script.pid)
    press_enter(script)
    eventually(lambda: look_at(script.pid).title == "sleep")
    assert not find_handlers((before,), signal.SIGTERM, lambda _: False, shells_too=True)


def test_a_process_that_the_shim_is_still_starting_is_not_signalled(start: Start) -> None:
    program = """import os, signal
signal.pthread_sigmask(signal.SIG_BLOCK, [15])
os.wait() if os.fork() else (print(flush=True), input())"""
    shim = start("exec " + shlex.join([sys.executable, "-c", program]))
    (fork,) = look_at(shim.pid).children()
    eventually(lambda: psutil.Process(fork.pid).status() == psutil.STATUS_SLEEPING)
    save = Save(signal.SIGTERM, [fork.pid], has_checkpoint_path=False)
    save.advance([fork.pid])
    assert not save.has_begun


@pytest.mark.parametrize("trap", ["", "trap 'exit 3' TERM;"])
def test_a_trainer_that_leaves_while_its_script_is_being_paused_has_saved(
    start: Start, trap: str
) -> None:
    """As when its server is the last to hear of a stop, on which the processes have agreed."""
    script = start(f"{trap} {TRAINER} && echo went on")
    save = advance(Save(signal.SIGTERM, [script.pid], has_checkpoint_path=False), script)
    eventually(lambda: look_at(script.pid).is_paused)
    press_enter(script)
    eventually(lambda: [each.wait_status for each in look_at(script.pid).children()] == [0])
    eventually(lambda: advance(save, script).is_over)
    assert not save.fault() and look_at(script.pid).is_paused


def test_a_trap_is_not_left_paused_for_a_trainer_that_has_gone(start: Start) -> None:
    script = start(f"trap 'echo saving; read go; exit 0' TERM; (echo; read go; exec {TRAINER}); :")
    save = Save(signal.SIGTERM, [script.pid], has_checkpoint_path=False)
    eventually(lambda: advance(save, script).has_begun)
    press_enter(script)
    read_line(script)
    advance(save, script)  # which finds the trainer, and begins to pause the script
    os.kill(script.pid, signal.SIGCONT)  # as if the pause had come later
    press_enter(script)
    assert read_line(script) == b"saving\n"
    os.kill(script.pid, signal.SIGSTOP)
    press_enter(script)
    eventually(lambda: advance(save, script).is_over)
    assert not save.fault()


def test_a_script_is_paused_while_its_commands_are_listed(
    start: Start, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Or a trainer that it started just before its signal would be taken for part of its trap."""
    script, send, states = start("trap 'exit 0' TERM; echo; read go"), Process.send, []

    def note_state(process: Process, number: int) -> None:
        if number == signal.SIGTERM:
            states.append(look_at(process.pid).is_paused)
        send(process, number)

    monkeypatch.setattr(Process, "send", note_state)
    save = Save(signal.SIGTERM, [script.pid], has_checkpoint_path=False)
    eventually(lambda: advance(save, script).is_over)
    assert states == [True]


def test_wandbs_service_is_not_taken_for_a_trainer_that_has_no_handler_yet(start: Start) -> None:
    service = """import signal, sys, time
open("/proc/self/comm", "wb", 0).write(b"wandb-core")
signal.signal(15, lambda *_: sys.exit(128)); print(flush=True); time.sleep(600)"""
    trainer = f"""import signal, subprocess, sys, time
service = subprocess.Popen([sys.executable, "-c", {service!r}]); input()
signal.signal(15, lambda *_: sys.exit(service.poll())); time.sleep(600)"""
    script = start("exec " + shlex.join([sys.executable, "-c", trainer]))
    save = advance(Save(signal.SIGTERM, [script.pid], has_checkpoint_path=False), script)
    assert save.is_found and not save.has_begun
    press_enter(script)
    eventually(lambda: advance(save, script).is_over)
    assert not save.fault()


@pytest.mark.skipif(not shutil.which("dash"), reason="dash")
def test_a_trap_that_may_return_unwatched_first_leaves_its_trainer_time_to_start(
    start: Start,
) -> None:
    text = "trap 'cp no such && exit' TERM; sleep 600 & echo; wait; echo published"
    script = start(text, "dash")
    save = advance(Save(signal.SIGTERM, [script.pid], has_checkpoint_path=False), script)
    assert save.is_found and not save.has_begun


def test_an_outer_scripts_onlooker_is_ended_before_the_trainer_vanishes(
    start: Start, tmp_path: Path
) -> None:
    """It blocks SIGTERM, as bash does to fork, and so shows whether that has come."""
    blocks = """import os, signal, sys
signal.pthread_sigmask(signal.SIG_BLOCK, [15]); os.execvp("bash", sys.argv[1:])"""
    os.mkfifo(idle := tmp_path / "idle")
    (text := tmp_path / "onlooker").write_text(f"echo $$; read <>{idle}")
    inner = shlex.join(["sh", "-c", f"read go; {TRAINER}; :"])
    onlooker = shlex.join([sys.executable, "-c", blocks, "bash", str(text)])
    script = start(f"echo; {onlooker} & {inner}; wait")
    status = Path(f"/proc/{int(read_line(script))}/status")
    press_enter(script)
    read_line(script)
    save = Save(signal.SIGTERM, [script.pid], False)
    eventually(lambda: advance(save, script).has_begun)
    press_enter(script)
    eventually(lambda: advance(save, script).is_over)
    save.wind_up(is_patient=True)
    assert int(status.read_text().split("ShdPnd:")[1].split()[0], 16) >> (signal.SIGTERM - 1) & 1

"""An evicted batch job's tasks get their own `--signal`, and its script still does not go on."""

import pytest

from hocket.model.batch import Batch, Notice
from tests.agent.shim.ends import python
from tests.known_bugs import known_bug, the_bug


def task(*names):
    """It notes who gets which of these signals, and leaves once it has had them all."""
    return "srun " + python(f"""import os, pathlib, signal, time
main, due = os.getpid(), set({names})
def note(number, _):
    name = signal.Signals(number).name
    pathlib.Path(("task-" if os.getpid() == main else "worker-") + name).touch(), due.discard(name)
for name in due: signal.signal(signal.Signals[name], note)
if not os.fork():
    while os.getppid() == main: time.sleep(0.01)
    os._exit(0)
pathlib.Path("ready").touch()
while due: time.sleep(0.01)""")


def end_of(start, text, to_script=False, evicted=True):
    batch = Batch(f"#!/bin/bash\n{text}\ntouch published", notice=Notice("SIGUSR1", 90, to_script))
    job = start("", stoppable=False, batch=batch, process_per="job", step_secret=b"s" * 32)
    job.order(stop=True, evicted=evicted)
    assert job.has("ready") and not job.end().is_success, job.log
    return {it.name for it in job.folder.glob("*-SIG*")} - {"worker-SIGTERM"}


@pytest.mark.parametrize("names", [["SIGUSR1"], ["SIGTERM"], ["SIGUSR1", "SIGTERM"]], ids=str)
def test_a_task_gets_at_once_what_it_catches_and_its_workers_do_not(start, names):
    assert end_of(start, task(*names)) == {f"task-{it}" for it in names}


def test_a_cancellation_sends_it_to_nobody(start):
    assert not end_of(start, task("SIGUSR1"), evicted=False)


TRAPS = "trap ': >trap-SIGUSR1' USR1; trap ': >trap-SIGTERM' TERM; "


def test_a_signal_for_the_script_changes_nothing(start):
    assert end_of(start, f"{TRAPS}{task('SIGUSR1')} & wait", to_script=True) == {"trap-SIGTERM"}


@known_bug("such a trap is written for the time limit, and may end the job or submit a successor")
def test_a_script_that_saves_only_in_its_trap_on_that_signal_is_told(start):
    noted = end_of(start, f"trap ': >trap-SIGUSR1' USR1; {task('SIGHUP')} & wait", to_script=True)
    with the_bug():
        assert noted


def test_no_word_for_the_trainer_is_left_behind_to_end_the_next_attempt(start, tmp_path):
    end_of(start, f"trap ': >STOP' USR1; {task('SIGHUP')} & wait; wait", to_script=True)
    assert not (tmp_path / "STOP").exists()


def test_nor_does_a_cancellation_run_such_a_trap(start):
    script = f"trap ': >trap-SIGUSR1' USR1; {task('SIGHUP')} & wait"
    assert not end_of(start, script, to_script=True, evicted=False)


def test_a_task_s_script_may_pass_it_on_too(start, tmp_path):
    program = task("SIGUSR1").removeprefix("srun ")
    (tmp_path / "task.sh").write_text(f"trap 'kill -USR1 $!; wait' USR1; {program} & wait")
    assert end_of(start, "srun bash task.sh") == {"task-SIGUSR1"}

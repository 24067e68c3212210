"""Stops that are declined or called off. The job trains on unharmed, and the cure works."""

import shlex
import sys

import pytest

from tests.agent.shim.ends import (
    FULL_DISK,
    TRAIN,
    Script,
    driver,
    python,
    relay,
    short,
    train,
    with_program,
)
from tests.waiting import eventually

WAITS = "until [ -e finish ]; do sleep 0.01; done"
READS = "import signal, sys; signal.signal(15, print); open('ready', 'w'); sys.stdin.read()"
INTERRUPTED = """import time
try: open("ready", "w"); time.sleep(600)
except KeyboardInterrupt: open("saves", "w")"""


@pytest.mark.parametrize(
    ("script", "cause"),
    [
        (relay("open('published', 'w')"), "may be a trainer or only drive one"),
        (f"touch ready; {WAITS}; publish", "none of its processes handles SIGTERM"),
        (f"trap exit TERM; touch ready; {WAITS}; publish", "give --trainer bash"),
        (f"{TRAIN}; publish", "if so, give --trainer train.py"),
    ],
    ids=short,
)
def test_a_stop_is_declined_unless_the_trainer_is_stated(start, script, cause):
    job = start(script)
    assert cause in job.propose()
    job.finish()


@pytest.mark.parametrize(
    ("script", "cause"),
    [
        (f"trap : EXIT; {TRAIN}; publish", "--after-save"),
        (f"(trap exit TERM; {TRAIN}; :); publish", "--after-save"),
        (f'trap exit TERM; echo "$({TRAIN})" >published', "--after-save"),
        (f"BASH_ENV= bash -c 'trap exit TERM; {TRAIN}; publish'", "--after-save"),
        with_program("dash", f"dash -c 'trap exit TERM; {TRAIN}; publish'", "--after-save"),
        (f"{TRAIN} | cat | while read line; do :; done; publish", "would lose the end"),
        (f"{TRAIN} | {python(READS)}; publish", "would lose the end"),
        with_program("script", f"script -qc '{TRAIN}' log; publish", "would lose the end"),
    ],
    ids=short,
)
def test_an_unsafe_stop_is_declined_with_its_cause(start, script, cause):
    job = start(script, trainers=1 + ("stdin" in script), trainer="train.py")
    assert cause in job.propose()
    job.finish()


@pytest.mark.parametrize("cgroups", [False, True])
@pytest.mark.parametrize("parks", [False, True])
def test_a_stop_that_is_called_off_harms_nothing(start):
    busy = "while [ ! -e finish ]; do /bin/true || exit; done"
    script = f"set -em; ({busy}) & timeout 1h bash -c '{TRAIN}; :' | cat; wait $!; publish"
    job = start(script, trainer="train.py")
    for _ in range(5):
        assert job.propose() == ""
    job.finish()


@pytest.mark.parametrize("parks", [True])
def test_a_save_that_fails_declines_the_stop(start):
    job = start(f"{train(FULL_DISK)} && publish")
    assert "No space left" in job.propose()
    job.finish()


@pytest.mark.parametrize("parks", [True])
def test_an_error_of_any_length_and_letters_reaches_the_agent(start):
    job = start(train("raise ValueError('odd\\n\\udcff' * 300)"))
    assert "odd" in job.propose()
    assert "odd" in job.cancel().fault


def test_a_trainer_that_never_comes_to_its_step_declines_the_stop(start):
    program = "from hocket.gate.stops import Stops; import os; stops = Stops(); open('ready', 'w')"
    job = start(python(f"{program}; os.system({WAITS!r})") + "; publish", save_limit_s=0.3)
    assert "--save-limit" in job.propose()
    job.finish()


def test_the_agent_hears_in_advance_whether_it_could_stop(start, tmp_path):
    program = """import os, time
from hocket.gate.stops import Stops
(stops := Stops()).set_objection("it has changed")
while not os.path.exists("next"): time.sleep(0.01)
stops.set_objection("")
while True: stops.save_if_asked(lambda: open("saves", "w")); time.sleep(0.01)"""
    job = start(f"touch ready; {WAITS}; {python(program)}")
    eventually(lambda: "handles SIGTERM" in (job.status.objection or ""))
    (tmp_path / "finish").touch()
    eventually(lambda: job.status.objection == "it has changed")
    assert job.propose() == "it has changed"
    (tmp_path / "next").touch()
    eventually(lambda: job.status.objection == "")
    assert job.saves()


def test_a_wrapper_with_a_handler_is_frozen_once_its_trainer_is_named(start):
    job = start(relay("open('published', 'w')"))
    assert "--trainer" in job.propose()
    job.name_trainer("other.py")
    assert "no process named other.py" in job.propose()
    job.name_trainer("train.py")
    assert job.saves()


@pytest.mark.parametrize("words", ["fit.py", "-u -W ignore lib/fit.py", "-m fit"])
@pytest.mark.parametrize("is_driven", [False, True])
def test_python_around_python_needs_a_name_under_sigint(start, tmp_path, words, is_driven):
    worker = shlex.split(python("import time; print(flush=True); time.sleep(600)"))
    starts = f"import subprocess; subprocess.Popen({worker}, stdout=-1).stdout.readline()\n"
    (tmp_path / "lib").symlink_to(".")
    (tmp_path / "fit.py").write_text(starts * (not is_driven) + INTERRUPTED)
    command = f"{sys.executable} {words}"
    job = start(driver(command) if is_driven else command, warning_signal="SIGINT")
    assert "--trainer" in job.propose()
    job.name_trainer(words.split()[-1].removeprefix("lib/"))
    assert job.saves()


def test_a_trainer_that_starts_slowly_beside_a_helper_with_a_handler_is_not_killed(start, tmp_path):
    """It has its accelerator open."""
    (tmp_path / "dev").mkdir()
    run = f"subprocess.run({shlex.split(TRAIN)}); open('published', 'w')"
    job = start(python(f"import subprocess; gpu = open('dev/nvidia0', 'w'); {run}"))
    assert "cannot save yet" in job.propose()
    job.finish()


def test_a_known_helper_is_neither_a_trainer_nor_a_cause_for_doubt(start, tmp_path):
    helper = shlex.split(
        python("""import signal, time
open("/proc/self/comm", "wb", 0).write(b"wandb-core")
signal.signal(15, print); open("ready", "w"); time.sleep(600)""")
    )
    job = start(
        python(f"""import os, subprocess, time, train
subprocess.Popen({helper})
while not os.path.exists("next"): time.sleep(0.01)
train.main()""")
    )
    assert "none of its processes" in job.propose()
    (tmp_path / "next").touch()
    job.await_trainers(2)
    assert job.saves()


def test_what_copies_a_jobs_output_is_not_taken_for_its_trainer(start, tmp_path):
    job = start(f"touch ready; {WAITS}; publish", output=str(tmp_path / "out"))
    assert "none of its processes" in job.propose()
    job.finish()


def test_a_new_agent_gets_the_same_answer_and_can_call_the_stop_off(agent, scheduler, tmp_path):
    job = Script(scheduler, tmp_path, f"{train('print(1)')} && publish", env={"PARKS": "1"})
    assert job.propose() == ""
    agent.kill()
    agent.start(scheduler)
    eventually(lambda: job.status.answered_stop)
    assert job.status.declined == ""
    job.finish()
    assert job.log == "1\n"


@pytest.mark.slow
@pytest.mark.parametrize("parks", [True])
def test_a_stop_that_nobody_confirms_lapses_and_may_still_be_carried_out(start):
    job = start(f"{train('print(1)')} && publish", save_limit_s=10)
    assert job.propose() == ""
    assert "did not confirm" in eventually(lambda: job.status.declined)
    job.order(stop=True, save=True)
    assert job.end().save == "in_time"


@pytest.mark.parametrize("parks", [True])
def test_a_trainer_that_ends_when_it_is_asked_is_not_said_to_be_slow(start):
    job = start(f"{TRAIN} 'sys.exit()'; until [ -e finish ]; do sleep 0.01; done; publish")
    assert job.propose() == "its training ended before it saved"
    job.finish()


def test_a_cancellation_that_loses_the_save_gives_the_same_cause(start):
    assert "give --trainer NAME" in start(relay("pass"), grace_s=1).cancel().fault


def test_a_trainer_that_loses_a_peer_in_the_save_does_not_stay_parked(start):
    program = """import time
from hocket.gate.stops import Stops
saves = []
stops = Stops(lambda flag: 1 / 0 if saves else flag); open("ready", "w")
while True: stops.save_if_asked(lambda: saves.append(1)); time.sleep(0.01)"""
    job = start(f"{python(program)}; publish")
    assert "was lost" in job.propose()
    job.order()
    assert "lost one of its peers" in job.end().detail

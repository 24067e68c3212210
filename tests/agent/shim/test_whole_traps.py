"""A trap runs whole: with what it needs still alive, and to its end if it has begun."""

import time

import psutil
import pytest

from tests.agent.shim.ends import COPY, TRAIN, python, short, train
from tests.waiting import eventually

pytestmark = pytest.mark.parametrize(
    ("stoppable", "cgroups"), [(False, False), (False, True), (True, False), (True, True)]
)

STAMPS = 'exec > >(while read -r line; do echo "at $line"; done) 2>&1'
AWAITS_GO = "sh -c ': >begun; until [ -e go ]; do sleep 0.01; done'"
HANDLES = python("""import os, signal, time
signal.signal(15, lambda *_: os._exit(1)); open("begun", "w")
while not os.path.exists("go"): time.sleep(0.01)""")
NOTICE = "until ls ready-* >/dev/null 2>&1; do sleep 0.01; done; kill -USR1 $$"


@pytest.mark.parametrize(
    "script",
    [
        "trap 'COPY' EXIT; bash -c 'trap \"kill 0\" EXIT; sleep 600 & TRAIN'; publish",
        "trap 'COPY' TERM; bash -c 'trap \"kill 0\" EXIT; TRAIN'; publish",
        "trap '[ $? = 143 ] && COPY' EXIT; bash -c 'trap \"kill 0\" EXIT; TRAIN'; publish",
        "trap '' TERM; trap 'COPY' EXIT; TRAIN; publish",
        f"{STAMPS}; trap 'echo copying; COPY' EXIT; TRAIN >log 2>&1; publish",
        "exec > >(awk 1) 2>&1; trap 'echo copying; COPY' EXIT; TRAIN >log 2>&1; publish",
        "set -e; trap 'jobs -p | xargs kill; COPY' EXIT; sleep 600 & TRAIN; publish",
        "set -e; trap 'jobs -p | xargs kill; wait; COPY' EXIT; (sleep 600; publish) & TRAIN & wait",
        "trap 'kill $!; while kill -0 $!; do :; done; COPY' TERM; (sleep 600; publish) & TRAIN",
    ],
    ids=short,
)
def test_nothing_that_the_shim_does_cuts_a_trap_short(start, script, stoppable):
    job = start(script.replace("TRAIN", TRAIN).replace("COPY", COPY), stoppable=stoppable)
    assert job.saves("force" if stoppable else "cancel") and job.has("kept/weights"), job.log


def test_a_command_that_ignores_the_warning_does_not_cost_the_trap(start, stoppable):
    script = "trap '' TERM; trap ': >kept' EXIT; sh -c ': >ready; exec sleep 600'; publish"
    (job := start(script, stoppable=stoppable, grace_s=1)).cancel()
    assert job.has("kept")


def test_a_program_that_ignores_the_warning_keeps_its_grace_after_the_traps(start, stoppable):
    waits = "until [ -e tidied ]; do sleep 0.1; done; sleep 0.5"
    deaf = f"""sh -c "trap '' TERM; : >ready; {waits}; : >up" """
    (job := start(f"trap ': >tidied' EXIT; {deaf} & wait", stoppable=stoppable)).cancel()
    assert job.has("tidied") and job.has("up") != stoppable


def cancel_in_its_trap(job):
    eventually(lambda: job.has("begun"))
    shell = psutil.Process(int(next(job.folder.glob("ready-*")).name[6:])).parent()
    eventually(lambda: shell.status() == psutil.STATUS_SLEEPING)
    job.order(stop=True)
    eventually(lambda: job.has("saves"))
    time.sleep(0.3)  # in which its trap would be cut short
    (job.folder / "go").touch()
    job.end()


@pytest.mark.parametrize("command", [AWAITS_GO, HANDLES], ids=["plain", "with a handler"])
def test_a_trap_on_exit_that_has_begun_runs_to_its_end_once(start, tmp_path, command, stoppable):
    keep = f"keep() {{ echo a >>ran; {command}; echo b >>ran; }}; trap keep EXIT"
    script = f"set -e; {keep}; trap : USR1; {TRAIN} & {NOTICE}; exit 3"
    cancel_in_its_trap(start(script, stoppable=stoppable))
    assert (tmp_path / "ran").read_text() == "a\nb\n"


@pytest.mark.parametrize(
    ("rest", "next_command"),
    [
        (f"wait $!; {COPY}; exit", "publish"),
        (f"wait; {COPY}", ": >published"),
        (f"(cd . && {COPY}) | cat", "(publish)"),
    ],
)
def test_so_does_one_on_a_signal_and_its_script_does_not_go_on(
    start, rest, next_command, stoppable
):
    traps = f"leave() {{ {AWAITS_GO}; {rest}; }}; trap leave USR1; trap 'echo >>tidied' EXIT"
    job = start(f"{traps}; {TRAIN} & {NOTICE}; {next_command}; publish", stoppable=stoppable)
    cancel_in_its_trap(job)
    assert job.has("kept/weights") and (job.folder / "tidied").read_text() == "\n", job.log


def test_one_that_never_ends_has_the_grace_and_costs_no_other_trap(start, stoppable):
    script = "trap ': >ready; sleep infinity' USR1; trap ': >tidied' EXIT; kill -USR1 $$; publish"
    job = start(script, stoppable=stoppable, grace_s=1)
    assert "trap" in job.cancel().fault and job.has("tidied")


def test_a_trap_that_waits_for_the_trainer_goes_on_after_the_save(start, stoppable):
    traps = f"leave() {{ trap '' TERM; : >begun; wait; {COPY}; }}; trap leave USR1"
    cancel_in_its_trap(job := start(f"{traps}; {TRAIN} & {NOTICE}; publish", stoppable=stoppable))
    assert job.has("kept/weights")


def test_also_under_set_e(start, stoppable):
    traps = f"set -e; leave() {{ trap '' TERM; : >begun; wait; {COPY}; }}; trap leave USR1"
    cancel_in_its_trap(job := start(f"{traps}; {TRAIN} & {NOTICE}; publish", stoppable=stoppable))
    assert job.has("kept/weights")


def test_unless_the_save_has_failed(start, stoppable):
    traps = "set -e; leave() { trap '' TERM; : >begun; wait $!; publish; }; trap leave USR1"
    fails = train("Path('saves').mkdir(); sys.exit(1)")
    cancel_in_its_trap(start(f"{traps}; {fails} & {NOTICE}", stoppable=stoppable))


@pytest.mark.parametrize("waits", ["wait", "wait $copy"])
def test_a_wait_that_is_under_way_in_a_trap_lasts_until_its_copy_ends(start, waits, stoppable):
    copy = python("""import os, time
while "sleeping" not in open(f"/proc/{os.getppid()}/status").read(): time.sleep(0.01)
open("ready", "w")
while "TracerPid:\\t0" in open(f"/proc/{os.getppid()}/status").read(): time.sleep(0.01)
time.sleep(0.5); os.rename("scratch", "kept")""")
    traps = f"leave() {{ {copy} & copy=$!; {waits}; rm -f scratch; }}; trap leave USR1"
    (job := start(f": >scratch; {traps}; kill -USR1 $$; publish", stoppable=stoppable)).cancel()
    assert job.has("kept"), job.log


def test_but_a_cancellation_ends_one_that_has_not_shielded_itself(start, stoppable):
    script = f"trap ': >begun; wait; publish' USR1; {TRAIN} & {NOTICE}"
    cancel_in_its_trap(start(script, stoppable=stoppable))


def test_a_trap_that_has_begun_keeps_its_set_e(start, stoppable):
    traps = f"set -e; leave() {{ {AWAITS_GO}; kill $!; {COPY}; false; publish; }}; trap leave USR1"
    cancel_in_its_trap(job := start(f"{traps}; {TRAIN} & {NOTICE}", stoppable=stoppable))
    assert job.has("kept/weights")


def test_no_frozen_job_keeps_a_lock_from_a_trap(start, stoppable):
    holder = "flock lock sh -c ': >up; sleep 600' & until [ -e up ]; do sleep 0.01; done"
    job = start(f"trap 'flock -w 60 lock {COPY}' EXIT; {holder}; {TRAIN}", stoppable=stoppable)
    assert job.saves("cancel") and job.has("kept/weights")


def test_a_trap_that_runs_the_trainer_does_not_go_on(start, stoppable):
    assert start(f"trap '{TRAIN} && publish' ERR; false", stoppable=stoppable).saves("cancel")


def test_a_trainer_outlives_the_reader_of_its_output(start, stoppable):
    prints = train("time.sleep(0.3); print(1, flush=True)")
    assert start(f"{prints} | awk 1", stoppable=stoppable).saves("cancel")


@pytest.mark.parametrize("shield", ["", 'trap "" TERM;'])
def test_a_stop_is_declined_while_a_trap_waits_for_the_trainer(start, shield, stoppable):
    job = start(
        f"trap '{shield} : >begun; wait; publish' USR1; {TRAIN} & {NOTICE}", trainer="train.py"
    )
    eventually(lambda: job.has("begun"))
    assert "is under way" in job.propose()
    job.finish()


@pytest.mark.parametrize("waits", ["wait $!", "while kill -0 $!; do sleep 0.3; done"])
def test_a_cancellation_ends_a_trap_whose_trainer_handles_only_its_signal(start, waits, stoppable):
    trainer = python("""import signal, time
signal.signal(signal.SIGUSR1, lambda *_: (time.sleep(0.3), open("begun", "w")))
open("ready-1", "w"); time.sleep(600)""")
    traps = f"trap 'kill -USR1 $!; {waits}; publish' USR1; trap ': >kept' EXIT"
    job = start(f"{traps}; {trainer} & {NOTICE}", stoppable=stoppable)
    eventually(lambda: job.has("begun"))
    job.cancel()
    assert job.has("kept")

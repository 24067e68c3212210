"""Scripts with traps. A trap runs after the save and sees 143, and its script never goes on."""

import os
import shlex
import signal
import subprocess
import time

import pytest

from hocket.agent.executor.batch import script_command
from hocket.agent.shim.batch_folder import SCRIPT_FILE
from hocket.agent.shim.traps import prelude_variables, write_prelude
from hocket.model.batch import Batch
from tests.agent.shim.ends import COPY, TRAIN, driver, python, short, train, with_program
from tests.agent.shim.test_wrappers import STAYS, UNTIL_UP, in_each_way
from tests.known_bugs import known_bug, the_bug

SLOWLY = train("time.sleep(0.3)")
LOOP = "touch ready; while :; do sleep 0.01; done"


@pytest.mark.parametrize(("parks", "cgroups"), [(False, False), (True, True)])
@pytest.mark.parametrize(
    "script",
    [
        "trap 'COPY && false && exit' TERM; TRAIN; : >published",
        "trap 'COPY && cd no/such && exit' TERM; TRAIN; exec publish",
        "trap 'COPY || exit' TERM; TRAIN & wait; publish",
        "trap 'to=kept; cp -r saves $to' TERM; TRAIN | cat; while :; do : >published; done",
        "f() { COPY; exit; }; trap 'f | cat' TERM; TRAIN; publish",
        "trap 'COPY; false || return; exit' TERM; f() { TRAIN; :; }; f; : >published",
        "trap 'COPY; : $((1/0)); exit' TERM\nTRAIN\n: >published",
        """trap 'exec sh -c "COPY"' TERM; TRAIN; publish""",
        "set -m; trap 'COPY' TERM; TRAIN; : >published",
        "set -euo pipefail; exec > >(tee log); trap 'COPY; exit' TERM; TRAIN; publish",
        "exec > >(tee log); trap 'kill $!; wait; COPY; exit' TERM; TRAIN & wait $!; publish",
        "set -eu; sleep 600 & trap 'kill $!; COPY' EXIT; TRAIN; publish",
        "set -e; trap 'kill $!; wait $!; COPY' TERM; TRAIN & wait; publish",
        "set -e; trap 'COPY; test -e finish; publish' EXIT; trap exit TERM; TRAIN",
        "set -u; trap 'COPY; : $result; publish' EXIT; TRAIN; result=1",
        "trap 'while kill -0 $!; do :; done; COPY' TERM; TRAIN & wait; publish",
        "trap : CHLD; trap 'sleep 0.1; COPY; exit' TERM; TRAIN; : >published",
        "trap 'COPY' EXIT; trap 'trap - TERM; kill $$' TERM; TRAIN; : >published",
        "trap 'COPY' EXIT; trap 'kill 0' TERM; TRAIN; : >published",
        "trap 'COPY' EXIT; trap 'wait || exit' TERM; sleep 600 & TRAIN; publish",
        "trap 'COPY' EXIT; trap : TERM; mkfifo idle; TRAIN & read <>idle; publish",
        "trap 'COPY' EXIT; time { TRAIN; } >log; publish",
        "f() { rm -rf kept; mv saves kept; mkdir saves; : >saves/a; }; trap f EXIT TERM; TRAIN",
        "trap 'mv inner kept' EXIT; bash -c 'trap \"cp -r saves inner\" TERM; TRAIN; publish'",
        "echo 'trap \"COPY\" TERM; TRAIN; publish' >run.sh; bash run.sh 2>&1 | tee log",
        "t=tr; echo ${t}ap '\"COPY\" TERM; TRAIN' >run.sh; . run.sh; publish",
    ],
)
def test_a_trap_runs_after_the_save_and_its_script_does_not_go_on(start, script):
    job = start(script.replace("TRAIN", TRAIN).replace("COPY", COPY))
    assert job.saves("force") and job.has("kept/weights")


@in_each_way
@pytest.mark.parametrize(
    "traps",
    [
        "trap '[ $? = 143 ] || publish' EXIT",
        "trap '[ $? = 143 ] || publish' EXIT; trap exit TERM",
        "trap '[ $? = 143 ] || publish' TERM",
        "trap '[ -v stopped ] || publish' EXIT; trap stopped=1 TERM",
    ],
)
def test_no_trap_takes_a_stopped_trainer_for_a_finished_one(start, traps, how):
    assert start(f"{traps}; {TRAIN}; echo done").saves(how.replace("stop", "force"))


@pytest.mark.parametrize("stoppable", [False, True])
@pytest.mark.parametrize(
    "script",
    [
        f"(trap : TERM; {TRAIN}; publish); publish",
        with_program("dash", f"dash -c 'trap \"false && exit\" TERM; {TRAIN}; publish'"),
    ],
    ids=short,
)
def test_a_cancellation_leaves_out_an_unsafe_trap_and_says_so(start, script, stoppable):
    job = start(script, stoppable=stoppable)
    assert "a trap of" in job.cancel().fault and job.has("saves/weights")


@pytest.mark.parametrize("stoppable", [False, True])
@pytest.mark.parametrize(
    "script",
    [SLOWLY, f"trap exit TERM; {SLOWLY} & wait", f"timeout 1h {SLOWLY}", driver(SLOWLY)],
    ids=short,
)
def test_the_trap_on_exit_waits_for_the_save_at_a_cancellation(start, script, stoppable):
    job = start(f"trap '{COPY}; kill -9 $!' EXIT; {script}; publish", stoppable=stoppable)
    assert job.saves("cancel") and job.has("kept/weights")


@pytest.mark.parametrize("stoppable", [False, True])
def test_it_runs_though_a_process_uses_up_the_grace(start, stoppable):
    script = f"trap ': >kept' EXIT; {STAYS} & {UNTIL_UP}; {LOOP}"
    (job := start(script, stoppable=stoppable, grace_s=1)).cancel()
    assert job.has("kept")


def test_also_if_nothing_is_left_to_kill_below_the_script(start):
    script = f"trap ': >kept' EXIT; ({STAYS} &); {UNTIL_UP}; mkfifo idle; : >ready; read <>idle"
    (job := start(script, grace_s=1)).cancel()
    assert job.has("kept")


@pytest.mark.parametrize("first", ["trap 'COPY' INT", "trap 'COPY' TERM", "trap 'COPY' EXIT"])
def test_traps_run_under_sigint(start, first):
    job = start(f"{first.replace('COPY', COPY)}; {TRAIN}; publish", warning_signal="SIGINT")
    assert job.saves("force") and job.has("kept/weights")


def test_a_subshell_does_not_go_on_though_nothing_could_save(start):
    job = start("(trap : TERM; sh -c ': >ready; sleep 600'; publish); :", stoppable=False)
    assert "in a subshell" in job.cancel().fault


def test_a_login_scripts_trap_runs(start, tmp_path):
    text = f"#!/bin/bash -l\ntrap 'touch kept; exit' TERM\nexec 200>lock; {TRAIN}\ntouch published"
    (tmp_path / SCRIPT_FILE).write_text(text)
    job = start(shlex.join(script_command(Batch(text), (), tmp_path)))
    assert job.saves("force") and job.has("kept")


def test_a_script_notices_nothing_of_the_prelude(start):
    job = start("echo 'echo $?' >run.sh; bash -eux run.sh", trainers=0)
    assert job.end().is_success and job.log == "+ echo 0\n0\n"


@pytest.mark.parametrize(
    "command",
    [
        "echo 'echo $_' >run.sh; bash run.sh",
        "echo 'env | grep _hocket; a=1; printenv a' >run.sh; bash -a run.sh",
        r'source own && sh -c "echo \$((\$\$ == $$))" --data_source=bootstrap',
        "f() { 'trap' 'echo returns' RETURN; echo inside; }; f; echo outside",
        "'trap' 'echo failed' ERR; false; echo on",
        "set -e; ('trap' 'echo inner' EXIT); 'trap' : NONE 2>&- || echo $?",
        '. "$BASH_ENV"',
        """set -eu; echo 'echo again' >own; [ -f "$BASH_ENV" ] && . "$BASH_ENV"; : >own""",
    ],
)
def test_a_command_runs_as_it_does_without_the_prelude(tmp_path, command):
    """A quoted `trap` is as unforeseen as one in a file that the command sources."""

    def run(variables):
        env = {"PATH": os.defpath} | variables
        done = subprocess.run(["bash", "-c", command], cwd=tmp_path, env=env, capture_output=True)
        return done.returncode, done.stdout, done.stderr

    write_prelude(tmp_path / "prelude")
    (tmp_path / "own").touch()
    own = {"BASH_ENV": "./own"}
    assert run(prelude_variables(own, "./prelude")) == run(own)


def test_the_jobs_own_bash_env_is_read_too(start, tmp_path):
    (tmp_path / "own").write_text(f"keep() {{ {COPY}; }}")
    script = f'trap keep TERM; source "$BASH_ENV" && {TRAIN}; publish'
    job = start(script, env={"BASH_ENV": "$PWD/own"})
    assert job.saves("force") and job.has("kept")


@pytest.mark.parametrize(
    ("script", "fault"),
    [
        (f"trap 'touch saves; exit' TERM; {LOOP}", ""),
        (f"trap 'touch saves; exit 3' TERM; {LOOP}", "it exited with code 3"),
        ("trap told=1 TERM; touch ready; until [ $told ]; do sleep 0.01; done; touch saves", ""),
        (f"trap 'kill $!; wait; exit' TERM; {TRAIN} & wait; publish", ""),
        (f"trap 'kill $!' TERM; {SLOWLY} & wait", ""),
    ],
    ids=short,
)
def test_a_script_that_is_named_is_the_trainer(start, script, fault):
    job = start(script, trainer="bash")
    assert job.force().fault == fault and job.has("saves")


@pytest.mark.parametrize("first_line", ["#!/bin/bash", "#!/bin/bash -l"])
def test_a_batch_script_has_the_name_under_which_it_was_submitted(start, first_line):
    """Here that is the first word of the command that it replaces."""
    batch = Batch(f"{first_line}\ntrap 'touch saves; exit' USR1\n{LOOP}")
    assert start("", batch=batch, trainer="bash", warning_signal="SIGUSR1").saves("force")


@pytest.mark.parametrize("trainer", [None, "bash"])
def test_a_trap_that_tells_its_trainer_to_save_needs_a_name_and_the_status_says_so(start, trainer):
    waits = train("while not Path('now').exists(): time.sleep(0.01)")
    options = {"stoppable": False, "trainer": trainer, "grace_s": 600 if trainer else 1}
    job = start(f"trap 'touch now; wait; exit' TERM; {waits} & wait; publish", **options)
    assert job.saves("cancel") if trainer else "give --trainer bash" in job.cancel().fault


@known_bug("only its text tells what follows")
@pytest.mark.parametrize(
    ("shell", "options"),
    [with_program("dash", "dash", {"stoppable": False}), ("bash", {"trainer": "bash"})],
)
def test_a_script_that_is_itself_warned_does_not_go_on_after_its_trap(start, shell, options):
    with the_bug():
        start(
            f"exec {shell} -c 'trap : TERM; sleep 9 & : >ready; wait; publish'", **options
        ).cancel()


@pytest.mark.parametrize("shell", [with_program("dash", "dash")])
def test_but_its_trap_keeps_the_results_of_a_program_that_cannot_save(start, shell):
    work = python(
        "import time\nwhile time.process_time() < 1: pass\nopen('ready', 'w')\ntime.sleep(600)"
    )
    script = shlex.quote(f"trap ': >kept; exit' TERM; {work}; publish")
    (job := start(f"exec {shell} -c {script}", stoppable=False)).cancel()
    assert job.has("kept")


@pytest.mark.parametrize("further", [signal.SIGRTMAX, signal.SIGUSR1])
def test_further_signals_neither_cost_a_script_its_trap_nor_let_it_go_on(tmp_path, further):
    """One that came just as bash 5.2 read a `$(...)` of the prelude made it drop the rest."""
    write_prelude(prelude := tmp_path / "prelude")
    variables = os.environ | prelude_variables({}, str(prelude))
    script = "trap : USR1; trap 'echo kept' TERM; sh -c 'echo up; exec cat' && echo published"
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    for _ in range(200):
        with subprocess.Popen(["bash", "-c", script], env=variables, **pipes) as bash:
            assert bash.stdout.readline() == b"up\n"
            bash.send_signal(signal.SIGRTMAX)
            bash.stdin.close()
            for _ in range(30):
                time.sleep(0.0001)
                bash.send_signal(further)
            assert (bash.stdout.read(), bash.wait()) == (b"kept\n", 143)


def test_a_script_does_not_go_on_if_the_preludes_own_trap_fails(start):
    job = start(f"trap : TERM; FUNCNEST=1; {TRAIN}; : >published")
    assert job.saves("force") and not job.has("published")

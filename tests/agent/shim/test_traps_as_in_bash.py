"""A trap that the shim runs behaves as it would without, and what it fails to do is shown."""

import os
import shlex
import signal
import subprocess

import pytest

from hocket.agent.timeouts import OUTPUT_FLUSH_S
from tests.agent.shim.ends import COPY, LOUD, TRAIN, python, train
from tests.known_bugs import known_bug, the_bug

LOSES = "cp -r saves no/such; rm -r saves"
TRACES = """import ctypes, os, sys
ptrace, pid = ctypes.CDLL(None).ptrace, int(sys.argv[1])
print(ptrace(0x4206, pid, 0, 0), flush=True)
while os.WIFSTOPPED(status := os.waitpid(pid, 0)[1]):
    is_paused = status >> 16 and os.WSTOPSIG(status) != 5
    ptrace(0x4208 if is_paused else 7, pid, 0, 0 if status >> 16 else os.WSTOPSIG(status))"""
ON_ERROR = "trap 'exit 1' ERR"


def written_out(script):
    return script.replace("TRAIN", TRAIN).replace("COPY", COPY).replace("LOSES", LOSES)


@pytest.mark.parametrize(
    "script",
    [
        "set -e; trap 'set +e; kill $!; wait $!; set -e' TERM; trap 'COPY' EXIT; TRAIN & wait",
        "IFS=,; trap 'sleep 0.3 & (sleep 0.3; COPY) & wait; rm -r saves' EXIT; TRAIN",
        "trap 'sleep 600 & sleep 0.1; kill $!; wait $!; COPY' EXIT; TRAIN",
        "set -e; trap 'jobs -p | xargs kill; COPY' TERM; TRAIN & wait",
        "trap 'publish' ERR; trap 'COPY; [ -e no ] && :' EXIT; trap 'false && :' TERM; TRAIN",
        "set -eE; trap 'publish' ERR; trap 'kill $!; COPY' EXIT; TRAIN & wait",
        "shopt -s lastpipe; trap 'COPY' EXIT; TRAIN | tee log; publish",
        "set -e; trap 'wait $!; COPY' TERM; sleep 600 & TRAIN",
        "trap 'exit 1' ERR; trap 'wait $!; COPY' EXIT; sleep 600 & TRAIN",
        "mkfifo pipe; exec 3<>pipe 4>pipe; trap 'COPY' EXIT; exec 4>&-; TRAIN 5>pipe",
        "trap 'COPY' EXIT; { TRAIN & while read; do :; done; } < <(sleep 600); publish",
        "set -e; trap 'while kill -s 0 $!; do sleep 0.1; done; COPY' EXIT; TRAIN & wait",
        "set -e; trap 'kill $!' TERM; trap 'kill $!; COPY' EXIT; TRAIN & wait",
        "set -e; trap 'left=$(pgrep -P $$ python); kill $left; COPY' TERM; TRAIN & wait",
        "trap 'exit 1' ERR; trap 'jobs -p | xargs kill; COPY' EXIT; TRAIN & wait",
        "trap 'if kill $!; then wait $!; COPY; fi' TERM; TRAIN & wait",
        "set -e; trap 'while pkill -P $$; do :; done; COPY' TERM; TRAIN",
        "set -e; trap 'wait $! && publish; COPY' TERM; PARKS=1 TRAIN & wait",
        "set -e; trap 'COPY; wait $!; publish' EXIT; PARKS=1 TRAIN & wait",
        "set -e; trap 'set +e; wait $!; [ $? = 0 ] || COPY' TERM; PARKS=1 TRAIN & wait",
        "trap : ERR; trap 'wait $!; [ $? = 0 ] || COPY' EXIT; PARKS=1 TRAIN & wait",
        "trap 'publish' ERR; keep() { false; (false; COPY); }; trap keep EXIT; TRAIN",
        "kill() { COPY; }; trap kill TERM; TRAIN",
        "set -e; trap 'cat /proc/$!/status; COPY' TERM; TRAIN & wait",
        "set -e; trap 'env kill $!; env kill $!; mv saves kept' TERM; TRAIN & wait",
        "set -e; trap 'env kill $!; wait; rm -rf kept; COPY' TERM; TRAIN & wait",
        "set -e; trap 'env kill $!; set +e; wait; cp no/such log; COPY' TERM; TRAIN & wait",
        "set -e; trap : ERR; trap '/bin/kill $!; wait; COPY' EXIT; TRAIN & wait",
        "set -e; trap 'command false || COPY' EXIT; TRAIN",
        "set -eo posix; f() { kill -0 $! && :; }; trap 'f; COPY' EXIT; TRAIN & wait",
        "trap 'kill -0 $! && wait && COPY' TERM; TRAIN & wait",
        "set -e; trap : ERR; trap 'cat /proc/$!/status; wait; COPY' TERM; TRAIN & wait",
        "set -eE; trap 'publish' ERR; trap 'wait $!; COPY' TERM; PARKS=1 TRAIN & wait $!",
        "set -e; trap 'if kill -0 $!; then wait; fi; (false) || true; COPY' EXIT; TRAIN & wait",
        "trap 'COPY; [ -v out ] && publish' EXIT; trap exit TERM; out=$(TRAIN | tee log); :",
        "trap 'COPY' EXIT; TRAIN & port=$(sleep 600); publish",
        "trap 'COPY' TERM; echo \"$(TRAIN)\" >published",
        "trap 'COPY; exit' TERM; trap '[ $? = 0 ] && publish' EXIT; TRAIN",
        "trap '(sleep 0.3; COPY) &' EXIT; TRAIN",
        "exec > >(awk 1); trap '(sleep 0.3; seq 50000 && COPY) &' EXIT; TRAIN",
        "cp() { command cp -r \"$@\"; }; trap 'cp saves kept' EXIT; TRAIN",
    ],
)
def test_it_keeps_the_checkpoint(start, script):
    (job := start(written_out(script), grace_s=20)).cancel()
    assert job.has("kept/weights"), job.log


@pytest.mark.parametrize("on", ["TERM", "EXIT", "EXIT; trap exit TERM"])
@pytest.mark.parametrize(
    ("guard", "parks"),
    [("set -e", False), ("set -e", True), (ON_ERROR, False), (f"set -E; {ON_ERROR}", False)],
)
@pytest.mark.parametrize("work", ["TRAIN", "sleep 600 & TRAIN & wait"])
def test_it_stops_at_an_error_if_its_script_would(start, guard, on, work):
    job = start(written_out(f"{guard}; trap 'kill $! || :; wait; LOSES' {on}; {work}"))
    assert job.saves("cancel") and "cp: " in job.log and "pop_var_context" not in job.log


@pytest.mark.parametrize(
    "fails", ["false & wait $!", "echo saves | xargs false", "(false)", "false; wait"]
)
def test_also_at_one_that_reaches_it_through_another_command(start, fails):
    job = start(f"set -e; keep() {{ {fails}; rm -r saves; }}; trap keep TERM; {TRAIN} & wait")
    assert job.saves("cancel") and "pop_var_context" not in job.log


def test_also_beside_a_daemon(start):
    (job := start(written_out("set -e; trap 'LOSES' TERM; setsid -f sleep 600; TRAIN"))).cancel()
    assert job.has("saves")


@known_bug("it cannot be told from a script that would publish")
@pytest.mark.parametrize(
    "traps",
    [
        "trap '[ $? = 0 ] && COPY' EXIT",
        "trap : TERM {34..64}; trap 'COPY' EXIT",
        "(trap 'COPY' EXIT; TRAIN; publish); exit",
    ],
)
def test_a_trap_keeps_the_checkpoint_though_it_expects_another_end(start, traps):
    assert (job := start(written_out(f"{traps}; TRAIN & wait"))).saves("cancel")
    with the_bug():
        assert job.has("kept")


@known_bug("to the shim that is a trainer which has finished")
def test_a_script_does_not_go_on_if_another_has_signalled_its_trainer(start):
    job = start(f"{TRAIN} && publish")
    os.kill(int(next(job.folder.glob("ready-*")).name[6:]), signal.SIGTERM)
    job.scheduler.exit_of(job.id)
    with the_bug():
        assert not job.has("published")


def test_a_trap_that_polls_for_a_frozen_job_s_end_does_not_wait_for_half_its_grace(start):
    trap = "trap ': >done; while kill -0 $!; do sleep 0.3; done; COPY' EXIT"
    job = start(written_out(f"{trap}; (until [ -e done ]; do sleep 1; done; publish) & TRAIN"))
    assert job.saves("cancel") and job.has("kept/weights")


def test_a_script_that_traps_every_signal_is_not_thawed(start):
    job = start(f"trap : TERM {{34..64}}; trap '{COPY}' EXIT; {TRAIN}; echo went on")
    assert "real-time" in job.cancel().fault and "went on" not in job.log


@pytest.mark.parametrize(
    ("script", "told"),
    [
        ("trap 'COPY' EXIT; TRAIN", "(on EXIT) ran cp (0) and ended with code 143"),
        ("trap 'COPY; cp no such' TERM; trap : EXIT; TRAIN", "TERM and EXIT) ran cp (1), cp (0)"),
        ("trap 'kill $! || COPY' EXIT; TRAIN & wait", "ran no program"),
        ("set -e; trap 'pkill -P $$; COPY' TERM; TRAIN", "ran pkill (1) and ended with code 1"),
        ("trap 'exit 3' EXIT; out=$(TRAIN)", "ended with code 3"),
        ("trap 'sleep 600' EXIT; TRAIN", "did not end"),
    ],
)
def test_its_task_says_which_ran_and_how(start, script, told):
    assert told in start(written_out(script), grace_s=5 if "sleep" in script else 60).cancel().traps


@pytest.mark.parametrize(("checkpoint", "is_doubted"), [("kept", True), ("saves", False)])
def test_its_copy_is_no_evidence_of_a_save(start, checkpoint, is_doubted):
    end = start(f"trap '{COPY}' EXIT; {TRAIN}", checkpoint=checkpoint).force()
    assert (end.save, end.checkpoint_changed, end.may_be_partial) == ("in_time", True, is_doubted)


def test_what_it_leaves_running_has_the_grace_and_is_then_shown(start):
    assert "started with &" in start(f"trap 'sleep 600 &' EXIT; {TRAIN}", grace_s=3).cancel().fault


@pytest.mark.parametrize("stoppable", [False, True])
@pytest.mark.parametrize(
    "reader", ["while read -r line; do echo $line >>log; done", "awk 1 >log", "cat | awk 1 >log"]
)
def test_an_unknown_reader_gets_the_end_of_the_output(start, tmp_path, reader, stoppable):
    job = start(f"{train('print(42)')} | {{ {reader}; publish; }}", stoppable=stoppable)
    assert job.saves("cancel") and (tmp_path / "log").read_text() == "42\n"


def test_but_it_can_start_nothing_then(start):
    assert start(f"""{TRAIN} | awk 'END {{ system(": >published") }}'""").saves("cancel")


def test_a_script_that_cannot_be_traced_still_runs_its_traps(start, tmp_path):
    job = start(f"echo $$ >pid; trap '{COPY}' EXIT; {TRAIN}; publish")
    command = *shlex.split(python(TRACES)), (tmp_path / "pid").read_text()
    with subprocess.Popen(command, stdout=subprocess.PIPE) as debugger:
        assert debugger.stdout.readline() == b"0\n"
        assert job.saves("cancel") and job.has("kept/weights")


def test_a_filter_behind_a_named_pipe_gets_all_output(start, tmp_path):
    assert start(f"mkfifo pipe; tee log <pipe >/dev/null & {LOUD} >pipe", save_limit_s=20).saves(
        "force"
    )
    assert (tmp_path / "log").stat().st_size > 300_000


@pytest.mark.parametrize("grace_s", [3, 600])
def test_a_busy_filter_has_the_grace_or_its_loss_is_shown(start, tmp_path, grace_s):
    (tmp_path / "xz").write_text(
        f"import sys, time\nopen('ready-xz', 'w'); sys.stdin.read(); since_s = time.time()\n"
        f"while time.time() < since_s + {OUTPUT_FLUSH_S + 1} or {grace_s} < 9: pass\n"
        "open('packed', 'w')"
    )
    job = start(f"{TRAIN} | {TRAIN.replace('train.py', 'xz')}", trainers=2, grace_s=grace_s)
    assert bool(job.cancel().lost_output) != job.has("packed") == (grace_s > 9)


def test_a_cancelled_save_s_output_reaches_the_output_file_past_any_reader(start, tmp_path):
    start(f"{LOUD} | awk 1", output=str(tmp_path / "out")).cancel()
    assert "xxx" in (tmp_path / "out").read_text()


def test_one_trap_s_kill_0_spares_the_copy_of_a_sibling_s(start, tmp_path):
    scripts = {
        "kills": "trap 'until [ -e begun ]; do sleep 0.01; done; kill 0; : >go' EXIT; TRAIN; :",
        "keeps": "trap 'sh copies' EXIT; TRAIN; :",
        "copies": ": >begun; until [ -e go ]; do sleep 0.01; done; COPY",
    }
    for name, script in scripts.items():
        (tmp_path / name).write_text(written_out(script))
    job = start("bash kills & bash keeps & wait", trainers=2)
    assert job.saves("cancel") and job.has("begun")
    assert job.has("kept/weights"), job.log


@pytest.mark.parametrize("stoppable", [False, True])
def test_a_job_that_shields_itself_goes_on_once_a_trap_waits_for_it(start, stoppable):
    upload = "(trap '' TERM; : >up; until [ -e go ]; do sleep 0.01; done; COPY) &"
    rest = "trap ': >go; wait $!' EXIT; until [ -e up ]; do sleep 0.01; done; TRAIN"
    job = start(written_out(f"{upload} {rest}"), stoppable=stoppable)
    assert job.saves("cancel") and job.has("kept/weights")


@pytest.mark.parametrize(
    "script",
    [
        "trap '' TERM; (until [ -e go ]; do sleep 0.01; done; publish) & TRAIN",
        "(trap '' TERM; TRAIN; publish) & wait",
        "TRAIN | (trap '' TERM; cat; publish) & wait",
    ],
)
def test_but_not_one_that_inherited_the_shield_or_comes_after_the_trainer(start, script):
    assert start(written_out(f"trap ': >go; wait' EXIT; {script}")).saves("cancel")

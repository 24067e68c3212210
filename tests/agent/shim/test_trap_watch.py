"""Real scripts whose traps may not exit. The traps run, and the scripts do not go on."""

import shlex
import shutil
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Any

import psutil
import pytest
from msgspec.structs import replace

from tests.agent.rig import Scheduler
from tests.agent.shim.test_saving import tell_to_save
from tests.agent.shim.test_wrappers import (
    LOUD,
    STAYS,
    TRAIN,
    driver,
    has_saved,
    job_in,
    python,
    stop,
)
from tests.waiting import eventually

# It tries, since a seccomp filter or a sandbox may refuse what no setting shows.
PROBE = """import ctypes, os
ptrace = ctypes.CDLL(None).ptrace; ptrace.argtypes = [ctypes.c_long] * 4
word, parent, (wait, go) = ctypes.c_int(), os.getpid(), os.pipe()
if os.fork():
    os.close(go); os.read(wait, 1); word.value = 1
elif not ptrace(0x4206, parent, 0, 0):
    print("ptrace"); ptrace(0x4207, parent, 0, 0); os.waitpid(parent, 0)
    if os.uname().machine == "x86_64":
        ptrace(6, parent, 848, ctypes.addressof(word)); ptrace(6, parent, 904, 0xD0001)
    os.close(go); ptrace(7, parent, 0, 0)
    if os.WIFSTOPPED(os.waitpid(parent, 0)[1]): print("watchpoints"); os.kill(parent, 9)"""
ALLOWED = subprocess.run([sys.executable, "-Sc", PROBE], stdout=subprocess.PIPE, text=True).stdout

pytestmark = pytest.mark.usefixtures("agent")
traces = pytest.mark.skipif("ptrace" not in ALLOWED, reason="ptrace is refused")
watches = pytest.mark.skipif("watchpoints" not in ALLOWED, reason="there are no watchpoints")
has_dash = pytest.mark.skipif(not shutil.which("dash"), reason="dash")
COPY = "cp -r saves kept"
UNTIL_TRACED = "until grep -q 'TracerPid:.[1-9]' /proc/$PPID/status; do sleep 0.01; done"
UNTIL_SIGNALLED = "while grep -q 'State:.[tT]' /proc/$PPID/status; do sleep 0.01; done"


@traces
@pytest.mark.parametrize(
    "script",
    [
        "trap 'COPY && exit' TERM; TRAIN && touch published",
        "trap 'COPY && false && exit' TERM; TRAIN; : >published",
        "trap 'COPY && cd no/such && exit' TERM; TRAIN; exec touch published",
        "trap 'COPY || exit' TERM; TRAIN & wait; touch published",
        "trap 'to=kept; cp -r saves $to || exit' TERM; TRAIN | cat; while :; do : >published; done",
        "trap '(COPY; exit)' TERM; out=$(LOG=2 TRAIN); : >published",
        "f() { COPY; exit; }; trap 'f | cat' TERM; TRAIN; touch published",
        "f() { COPY; false || return; exit; }; trap f TERM; g() { TRAIN; :; }; g; : >published",
        "trap 'COPY; : $((1/0)); exit' TERM\nTRAIN\n: >published",
        "trap 'COPY; kill -0 $$' TERM; TRAIN; : >published",
        """trap 'if true; then exec sh -c "COPY"; fi' TERM; TRAIN; touch published""",
        "(trap 'COPY || exit' TERM; TRAIN; : >published); : >published",
        "set -m; trap 'COPY || exit' TERM; TRAIN; : >published",
        "trap 'COPY' EXIT; trap 'if true; then exit; fi' TERM; TRAIN; touch published",
        "set -e; trap 'COPY; exit' TERM; touch published $(LOG=2 TRAIN)",
    ],
)
def test_a_trap_runs_though_it_may_not_exit_and_its_script_does_not_go_on(
    scheduler: Scheduler, tmp_path: Path, script: str
) -> None:
    script = script.replace("TRAIN", TRAIN).replace("COPY", COPY)
    assert has_saved(stop(scheduler, tmp_path, script)) and (tmp_path / "kept/weights").exists()


@watches
@pytest.mark.parametrize(
    "script",
    [
        "trap 'rm -f scratch || exit' TERM; TRAIN; : >published",
        "trap 'rm -f scratch || exit' TERM; TRAIN; touch published",
        "trap 'true || exit' TERM; TRAIN & wait; exec touch published",
        "trap 'true || exit' TERM; TRAIN | cat; while :; do echo >published; done",
        "trap 'true || exit' TERM; touch published $(LOG=2 TRAIN)",
        "trap 'trap - TERM; kill $$' TERM; TRAIN; : >published",
        "trap 'true || exit' TERM; TRAIN && done=1",
        "trap 'true || exit' TERM; TRAIN",
        "trap 'true || exit' TERM; mkfifo idle; TRAIN & read <>idle; done=1",
        "trap 'true || exit' TERM; time { LOG=2 TRAIN; } >log; done=1",
        "set -m; exec > >(cat); trap 'true || exit' TERM; TRAIN; done=1; : >published",
    ],
)
def test_the_trap_on_exit_runs_after_a_trap_that_has_returned(
    scheduler: Scheduler, tmp_path: Path, script: str
) -> None:
    last = f"""trap '[ "$done" ] && touch published; {COPY}' EXIT"""
    script = f"{last}; {script.replace('TRAIN', TRAIN)}"
    assert has_saved(stop(scheduler, tmp_path, script)) and (tmp_path / "kept/weights").exists()


def test_a_trap_that_only_speaks_of_an_exit_is_not_waited_for(
    scheduler: Scheduler, tmp_path: Path
) -> None:
    traps = f"""trap '{COPY}' EXIT; trap 'echo "until all exit"; wait' TERM"""
    end = stop(scheduler, tmp_path, f"{traps}; sleep 600 & {TRAIN}; : >published", save_limit_s=30)
    assert has_saved(end) and (tmp_path / "kept").exists()


def test_a_trap_on_a_childs_end_does_not_cut_another_short(
    scheduler: Scheduler, tmp_path: Path
) -> None:
    script = f"trap : CHLD; trap 'sleep 0.1; {COPY}; exit' TERM; {TRAIN}; : >published"
    assert has_saved(stop(scheduler, tmp_path, script)) and (tmp_path / "kept").exists()


@pytest.mark.parametrize(
    "trap",
    [
        '[ -n "$$" ] && touch told || exit 1',
        "[ -e told ] && exit 1 || touch told",
        'touch told; test -n "$HURRY" && exit 1',
        'touch told && echo "it will save and exit"',
    ],
)
def test_a_script_may_save_after_a_trap_that_is_meant_to_return(
    scheduler: Scheduler, tmp_path: Path, trap: str
) -> None:
    loop = "echo ready; until [ -e told ]; do sleep 0.01; done; touch saves"
    assert has_saved(stop(scheduler, tmp_path, f"trap '{trap}' TERM; {loop}", save_limit_s=20))


def test_no_trap_is_run_that_may_return_from_the_function_that_it_interrupts(
    scheduler: Scheduler, tmp_path: Path
) -> None:
    script = f"trap 'false || return; exit' TERM; f() {{ {TRAIN}; :; }}; f; : >published"
    assert has_saved(stop(scheduler, tmp_path, script))
    assert "a trap is not run" in scheduler.log("1")


@traces
def test_such_a_trap_runs_after_a_plain_warning_too(scheduler: Scheduler, tmp_path: Path) -> None:
    script = f"trap '{COPY} && false && exit' TERM; {TRAIN}; : >published"
    scheduler.desire(job := job_in(tmp_path, script, grace_s=3600))
    eventually(lambda: scheduler.log("1"))
    scheduler.desire(replace(job, stop=True))
    scheduler.exit_of("1")
    assert (tmp_path / "kept/weights").exists() and not (tmp_path / "published").exists()


@traces
def test_a_script_does_not_go_on_if_its_trap_fails_while_its_trainer_starts(
    scheduler: Scheduler, tmp_path: Path
) -> None:
    script = f"trap '{COPY} && exit' TERM; sleep 600 & echo ready; wait; touch published"
    assert stop(scheduler, tmp_path, script).save == "failed"


@traces
def test_such_a_trap_waits_for_the_save_of_a_trainer_that_starts_late(
    scheduler: Scheduler, tmp_path: Path
) -> None:
    late = shlex.join(["sh", "-c", f"echo ready; {UNTIL_TRACED}; exec {TRAIN}"])
    script = f"trap '{COPY} && false && exit' TERM; {late}; : >published"
    assert has_saved(stop(scheduler, tmp_path, script)) and (tmp_path / "kept/weights").exists()


@traces
@pytest.mark.parametrize("first", ["", pytest.param("trap 'rm -f scratch' EXIT; ", marks=watches)])
@pytest.mark.parametrize(("code", "fault"), [(0, ""), (3, "it exited with code 3")])
def test_a_watched_trap_that_is_the_save_is_judged_by_its_own_exit_code(
    scheduler: Scheduler, tmp_path: Path, first: str, code: int, fault: str
) -> None:
    """The shell has a command still to start when its trap is due."""
    waits = shlex.join(["sh", "-c", f"echo ready >&2; {UNTIL_TRACED}; {UNTIL_SIGNALLED}"])
    script = f"{first}f() {{ touch saves && exit {code}; }}; trap f TERM; sleep 600 $(exec {waits})"
    end = stop(scheduler, tmp_path, script)
    assert end.fault == fault and (tmp_path / "saves").exists()


@traces
def test_a_script_ends_with_its_tracer(scheduler: Scheduler, tmp_path: Path) -> None:
    trap = "grep TracerPid /proc/$$/status >tracer && until [ -e go ]; do sleep .01; done"
    script = f"trap '{trap} || exit' TERM; {TRAIN}; touch published"
    tell_to_save(scheduler, job_in(tmp_path, script))
    eventually(lambda: (tmp_path / "tracer").exists() and (tmp_path / "tracer").read_text())
    (tracer := psutil.Process(int((tmp_path / "tracer").read_text().split()[1]))).kill()
    eventually(lambda: not tracer.is_running())
    (tmp_path / "go").touch()
    scheduler.exit_of("1")
    assert not (tmp_path / "published").exists()


@traces
@pytest.mark.parametrize(("ending", "is_run"), [("&& false && exit", False), ("; exit", True)])
def test_where_ptrace_is_refused_only_a_trap_that_must_exit_is_run(
    scheduler: Scheduler, tmp_path: Path, ending: str, is_run: bool
) -> None:
    """A process can have only one tracer."""
    tracer = python("""import ctypes, os
assert not ctypes.CDLL(None).ptrace(0x4206, os.getppid(), None, None); open("up", "w")
while os.WIFSTOPPED(status := os.wait()[1]):
    request, number = (0x4208, 0) if status >> 8 == 0x8013 else (7, os.WSTOPSIG(status))
    ctypes.CDLL(None).ptrace(request, os.getppid(), None, 0 if status >> 16 else number)
""")
    start = f"{tracer} & until [ -e up ]; do sleep 0.01; done"
    script = f"trap '{COPY} {ending}' TERM; {start}; {TRAIN}; touch published"
    assert has_saved(stop(scheduler, tmp_path, script))
    assert (tmp_path / "kept").exists() == is_run != ("a trap is not run" in scheduler.log("1"))


@has_dash
@pytest.mark.xfail(strict=True, reason="only bash shows whether its trap is still running")
def test_such_a_trap_runs_in_any_shell(scheduler: Scheduler, tmp_path: Path) -> None:
    script = shlex.join(["dash", "-c", f"trap '{COPY} && exit' TERM; {TRAIN}; touch published"])
    assert has_saved(stop(scheduler, tmp_path, script)) and (tmp_path / "kept").exists()


@pytest.mark.parametrize("shell", ["bash", "sh"])
@pytest.mark.parametrize("trap", ["exit TERM", "true TERM", "true EXIT"])
def test_no_command_is_run_with_what_a_stopped_trainer_printed(
    scheduler: Scheduler, tmp_path: Path, shell: str, trap: str
) -> None:
    script = shlex.join([shell, "-c", f"trap {trap}; touch published $(LOG=2 {TRAIN})"])
    assert has_saved(stop(scheduler, tmp_path, script))


@traces
@pytest.mark.xfail(strict=True, reason="bystanders are signalled only after the traps")
def test_a_trap_that_waits_for_a_bystander_does_not_spoil_a_save(
    scheduler: Scheduler, tmp_path: Path
) -> None:
    script = f"trap 'wait || exit' TERM; sleep 600 & {TRAIN}; touch published"
    assert has_saved(stop(scheduler, tmp_path, script, save_limit_s=3))


@traces
def test_a_trap_may_wait_for_a_bystander_that_completes_the_save(
    scheduler: Scheduler, tmp_path: Path
) -> None:
    """Until it wakes, it acts as the last test's."""
    uploads = "mkfifo go; (read <go; sleep 2; touch saves/index) &"
    script = f"trap 'echo >go; wait || exit' TERM; {uploads} {TRAIN}; touch published"
    assert has_saved(stop(scheduler, tmp_path, script)) and (tmp_path / "saves/index").exists()


def cancel(scheduler: Scheduler, folder: Path, script: str, **options: Any) -> None:
    scheduler.desire(job := job_in(folder, script, **{"grace_s": 3600} | options))
    eventually(lambda: "ready" in scheduler.log("1"))
    scheduler.desire(replace(job, stop=True))
    scheduler.exit_of("1")
    assert not (folder / "published").exists()


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="each fix lost a save of the next test"
)
@pytest.mark.parametrize(
    ("is_done", "script"),
    [
        ("$? = 0", f"{TRAIN}; echo done"),
        pytest.param("-v out", f"trap exit TERM; out=$(LOG=2 {TRAIN}); echo done", marks=watches),
        ("! -v stopped", f"trap 'stopped=1' TERM; {TRAIN}; echo done"),
    ],
    ids=["its exit code", "its output", "a flag"],
)
def test_the_trap_on_exit_does_not_take_a_stopped_trainer_for_a_finished_one(
    scheduler: Scheduler, tmp_path: Path, is_done: str, script: str
) -> None:
    stop(scheduler, tmp_path, f"trap '[ {is_done} ] && touch published' EXIT; {script}")


@traces
@pytest.mark.parametrize("end", [stop, cancel])
@pytest.mark.parametrize(
    "script",
    [
        pytest.param(
            'echo "$(TRAIN)" >published',
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="bash makes any call while a trap is due"
            ),
        ),
        'out=$(TRAIN); echo "$out" >published',
    ],
    ids=["at once", "assigned first"],
)
def test_no_builtin_writes_what_a_stopped_trainer_printed(
    scheduler: Scheduler, tmp_path: Path, end: Callable[..., object], script: str
) -> None:
    end(scheduler, tmp_path, "trap exit TERM; " + script.replace("TRAIN", f"LOG=2 {TRAIN}"))


UNREAD = pytest.mark.xfail(strict=True, raises=AssertionError, reason="its reader is warned too")
# It prints once its reader has gone, or has had ample time to.
PRINTS = (
    "import select; (p := select.poll()).register(1, 0); p.poll(patience_ms); os.write(1, b'.')"
)


@pytest.mark.parametrize(
    ("script", "patience_ms"),
    [
        pytest.param("TRAIN | tee log", 10_000, marks=UNREAD),
        pytest.param("out=$(TRAIN)", 10_000, marks=UNREAD),
        pytest.param("trap exit TERM; out=$(TRAIN | tee log)", 10_000, marks=UNREAD),
        pytest.param("trap exit TERM; grep -q . <<<$(TRAIN)", 10_000, marks=UNREAD),
        ("TRAIN | (trap '' TERM; tee log)", 500),
    ],
)
def test_a_cancelled_trainer_may_print_before_it_saves(
    scheduler: Scheduler, tmp_path: Path, script: str, patience_ms: int
) -> None:
    prints = shlex.quote(PRINTS.replace("patience_ms", str(patience_ms)))
    script = script.replace("TRAIN", f"LOG=2 {TRAIN} {prints}")
    cancel(scheduler, tmp_path, f"{script}; touch published")
    assert (tmp_path / "saves/weights").exists()


NAMES = "trap 'cp -r $out kept; exit' TERM; out=$(LOG=2 TRAIN '{}')"


@pytest.mark.parametrize("end", [stop, cancel])
@pytest.mark.parametrize(
    "script",
    [
        "trap '[ $? = 0 ] || rm -r saves; COPY' EXIT; TRAIN",
        "trap '[ $? = 0 ] && COPY; exit' TERM; TRAIN",
        pytest.param(NAMES.format('print("saves")'), marks=traces),
        pytest.param(NAMES.format('print("saves", flush=True); time.sleep(1)'), marks=traces),
    ],
    ids=["tidies a failure", "copies a success", "copies what is named", "named a while before"],
)
def test_a_trap_keeps_the_save(
    scheduler: Scheduler, tmp_path: Path, end: Callable[..., object], script: str
) -> None:
    if end is cancel and "EXIT" in script and "ptrace" not in ALLOWED:
        pytest.skip("ptrace is refused")
    script = script.replace("TRAIN", TRAIN).replace("COPY", COPY)
    end(scheduler, tmp_path, f"{script}; touch published", save_limit_s=20)
    assert (tmp_path / "kept/weights").exists()


@pytest.mark.parametrize(
    "traps",
    [
        "f() { rm -rf kept; mv saves kept; }; trap f EXIT TERM INT",
        f"trap '{COPY}' EXIT; sleep 600 & up=$!; trap 'wait $up' TERM",
    ],
    ids=["moves", "waits"],
)
def test_only_the_trap_on_exit_runs_if_the_other_has_no_exit(
    scheduler: Scheduler, tmp_path: Path, traps: str
) -> None:
    stop(scheduler, tmp_path, f"{traps}; {TRAIN}; touch published", save_limit_s=20)
    assert (tmp_path / "kept/weights").exists()


@watches
def test_a_script_does_not_go_on_where_watchpoints_are_refused(tmp_path: Path) -> None:
    traps = "trap '[ $ok ] && touch published' EXIT; trap 'true || exit' TERM"
    script = f"{traps}; sh -c 'echo; exec cat' && ok=1 && exit"
    shim = f"""from subprocess import PIPE, Popen
from hocket.agent.shim import process_tree, trap_watch
trap_watch._watch_writes = lambda *_: None
(shell := Popen(["bash", "-c", {script!r}], stdin=PIPE, stdout=PIPE)).stdout.readline()
is_watched = trap_watch.watch_trap(process_tree.read_process(shell.pid), 15)
shell.send_signal(15 if is_watched else trap_watch.UNTRAPPED); shell.communicate()"""
    subprocess.run([sys.executable, "-c", shim], cwd=tmp_path, check=True)
    assert not (tmp_path / "published").exists()


@traces
def test_a_script_whose_trap_is_the_save_keeps_its_own_exit_code(
    scheduler: Scheduler, tmp_path: Path
) -> None:
    traps = "trap 'exit $?' EXIT; trap 'touch saves && exit 0' TERM"
    script = f"{traps}; echo ready; while :; do sleep 0.01; done"
    assert stop(scheduler, tmp_path, script, checkpoint=None, save_limit_s=20).save == "in_time"


@pytest.mark.parametrize("last", ["kill 0", "kill -TERM 0", "wait", "wait; echo", "wait -n"])
def test_a_trap_that_might_never_end_is_not_run_for_the_sake_of_the_one_on_exit(
    scheduler: Scheduler, tmp_path: Path, last: str
) -> None:
    traps = f"f() {{ touch ran; {last}; }}; trap f TERM; trap '{COPY}' EXIT"
    assert has_saved(stop(scheduler, tmp_path, f"{traps}; sleep 600 & {TRAIN}; : >published"))
    assert (tmp_path / "kept").exists() and not (tmp_path / "ran").exists()


SLOWLY = f"""{TRAIN} 'any(time.sleep(0.01) or Path("left").exists() for _ in range(150))'"""
may_tell = pytest.mark.xfail(strict=True, reason="its trap may be what tells the trainer to save")


@traces
@pytest.mark.parametrize(
    "script",
    [
        SLOWLY,
        f"{SLOWLY} & wait",
        f"timeout 1h {SLOWLY}",
        driver(SLOWLY),
        f"{python(STAYS)} & until [ -e up ]; do sleep 0.01; done; {SLOWLY}",
        f"(trap 'sleep 0.5; mv own saves' EXIT; {SLOWLY} '; open(\"own\", \"w\")'; :)",
        pytest.param(f"trap exit TERM; {SLOWLY} & wait", marks=[watches, may_tell]),
        pytest.param(f"trap exit TERM; out=$(LOG=2 {LOUD})", marks=watches),
    ],
    ids=["plain", "background", "timeout", "driver", "service", "nested", "trapped", "loud"],
)
def test_the_trap_on_exit_waits_for_the_save_after_a_plain_warning_too(
    scheduler: Scheduler, tmp_path: Path, script: str
) -> None:
    last = f"trap '{COPY}; touch left; kill -9 $!' EXIT"
    cancel(scheduler, tmp_path, f"{last}; {script}; touch published")
    assert (tmp_path / "kept/weights").exists()
    assert (tmp_path / "kept/own").exists() == ("own" in script.split())


@pytest.mark.parametrize(
    "traps",
    [
        "trap 'touch told; wait $!; exit' TERM",
        "trap : EXIT; trap 'touch told; wait $!; exit' TERM",
        "trap ': >told' EXIT TERM",
    ],
)
def test_a_trap_that_tells_the_trainer_to_save_runs_at_once_after_a_plain_warning(
    scheduler: Scheduler, tmp_path: Path, traps: str
) -> None:
    waits = f"""{TRAIN} 'while not Path("told").exists(): time.sleep(0.01)'"""
    cancel(scheduler, tmp_path, f"{traps}; {waits} & wait; touch published")
    assert (tmp_path / "saves/weights").exists()


@traces
def test_the_trap_on_exit_runs_within_the_grace_though_a_process_stays(
    scheduler: Scheduler, tmp_path: Path
) -> None:
    service = f"{python(STAYS)} & until [ -e up ]; do sleep 0.01; done"
    script = (
        f"trap 'touch kept; kill -9 $!' EXIT; {service}; echo ready; sleep 600; touch published"
    )
    cancel(scheduler, tmp_path, script, grace_s=8)
    assert (tmp_path / "kept").exists()


def test_a_script_may_save_after_a_trap_that_its_text_does_not_show(
    scheduler: Scheduler, tmp_path: Path
) -> None:
    traps = "trap : EXIT; t=tr; ${t}ap told=1 TERM"
    script = f"{traps}; echo ready; until [ $told ]; do sleep 0.01; done; touch saves"
    assert has_saved(stop(scheduler, tmp_path, script, save_limit_s=20))

"""Real trainers that are stopped under wrappers, and beside bystanders."""

import shlex
import shutil
import sys
from pathlib import Path
from typing import Any

import psutil
import pytest
from msgspec.structs import replace

from hocket.agent.executor.batch import script_command
from hocket.agent.shim.batch_folder import SCRIPT_FILE
from hocket.agent.timeouts import CHECKPOINT_SCAN_S
from hocket.model.batch import Batch
from hocket.model.messages import Exit, Launch, Peer
from tests.agent.launches import launch
from tests.agent.rig import AgentProcess, Scheduler
from tests.agent.shim.test_saving import tell_to_save
from tests.waiting import eventually

TRAINER = """import os, signal, sys, time
from pathlib import Path
told = []
signal.signal(signal.Signals[os.environ["HOCKET_SIGNAL"]], lambda *_: told.append(1))
os.write(int(os.environ.get("LOG", 1)), b"ready\\n")
while not (told or Path("agreed").exists()): time.sleep(0.01)
exec(" ".join(sys.argv[1:]))
Path("saves").mkdir(exist_ok=True), Path("saves/weights").touch()"""
TRAIN = f"{sys.executable} train.py"
LOUD = f"{TRAIN} 'print(\"x\" * 300_000)'"
PEERS = Peer(0, "127.0.0.1", 29_500), Peer(1, "127.0.0.2", 29_500)
STAYS = """import signal, time
signal.signal(signal.SIGTERM, lambda *_: None); open("up", "w"); time.sleep(600)"""
ASKED = """import multiprocessing as mp, os, signal, time
def train(pipe):
    told = []
    signal.signal(signal.SIGTERM, lambda *_: told.append(1)); print("ready")
    while not told: time.sleep(0.01)
    pipe.send("where?"); os.mkdir("saves"); open(pipe.recv(), "w")
ours, theirs = mp.Pipe()
(child := mp.Process(target=train, args=[theirs])).start()
ours.recv(); ours.send("saves/weights"); child.join(); open("published", "w")"""


def python(program: str) -> str:
    return shlex.join([sys.executable, "-c", program])


def driver(trainer: str, options: str = "") -> str:
    run = f"subprocess.run({shlex.split(trainer)}, close_fds=False, {options})"
    return python(f"import subprocess; {run}; open('published', 'w')")


def in_terminal(command: str) -> str:
    return shlex.join(["script", "-qec", command, "log"])


def needs(program: str, script: str) -> Any:
    return pytest.param(script, marks=pytest.mark.skipif(not shutil.which(program), reason=program))


def job_in(folder: Path, script: str, **options: Any) -> Launch:
    (folder / "train.py").write_text(TRAINER)
    (folder / "Makefile").write_text(f"all:\n\texec {TRAIN}\n\ttouch published\n")
    (folder / "run.sh").write_text(f"keep() {{\n touch kept\n exit\n}}\ntrap keep TERM\n{TRAIN}\n")
    usual: dict[str, Any] = {
        "stoppable": True,
        "checkpoint": "saves",
        "save_limit_s": 3600,
        "grace_s": 1,
    }
    return launch(command=("bash", "-c", script), workdir=str(folder), **usual | options)


def stop(scheduler: Scheduler, folder: Path, script: str, **options: Any) -> Exit:
    tell_to_save(scheduler, job_in(folder, script, **options))
    end = scheduler.exit_of("1")
    assert not (folder / "published").exists()
    return end


def has_saved(end: Exit) -> bool:
    return (end.save, end.checkpoint_changed) == ("in_time", True)


@pytest.mark.usefixtures("agent")
@pytest.mark.parametrize(
    "script",
    [
        driver(TRAIN),
        f"LOG=3 {driver(LOUD, 'capture_output=True')} 3>&1",
        python(ASKED),
        f"exec 3>&1; out=$(LOG=3 {LOUD}); touch published",
        f"trap 'rm -f scratch' INT TERM; {TRAIN} && touch published",
        f"trap '' TERM; {TRAIN}; touch published",
        shlex.join(["sh", "-c", f"trap 'rm -f scratch' TERM; {TRAIN}; touch published"]),
        f"{{ {TRAIN}; touch published; }} 2>&1 | tee log",
        f"{TRAIN} & tail --pid=$! -f /dev/null; touch published",
        f"set -m; sleep 600 & {TRAIN}; touch published",
        f"(trap '' TERM; sleep 600) & {TRAIN}; touch published",
        needs("busybox", shlex.join(["busybox", "sh", "-c", f"{TRAIN} && touch published"])),
        needs("make", "make -s"),
        needs("script", shlex.join(["script", "-qec", f"exec {LOUD}", "log"])),
        needs("script", shlex.join(["script", "-qc", f"exec {LOUD}", "log"])),
        needs("script", shlex.join(["script", "-qc", f"{LOUD}; touch published", "log"])),
        needs("script", shlex.join(["script", "-qc", f"{TRAIN}; touch published", "log"])),
        f"{TRAIN} & (while kill -0 $!; do :; done; touch published) & wait",
    ],
    ids=lambda script: script.replace(TRAIN, "train").replace(sys.executable, "python")[:40],
)
def test_no_wrapper_goes_on_and_none_spoils_the_save(
    scheduler: Scheduler, tmp_path: Path, script: str
) -> None:
    assert has_saved(stop(scheduler, tmp_path, script))


@pytest.mark.usefixtures("agent")
@pytest.mark.parametrize(
    "script",
    [
        "bash run.sh 2>&1 | tee log",
        "sh run.sh; touch published",
        "source run.sh; touch published",
        """echo '. "$(dirname "$0")/run.sh"; touch published' >job; bash $PWD/job""",
        f"trap 'touch kept' EXIT INT TERM; {TRAIN} && touch published",
    ],
    ids=["piped", "sh", "sourced", "sourced beside", "cleanup"],
)
def test_traps_run(scheduler: Scheduler, tmp_path: Path, script: str) -> None:
    assert has_saved(stop(scheduler, tmp_path, script)) and (tmp_path / "kept").exists()


@pytest.mark.usefixtures("agent")
@pytest.mark.parametrize(
    "body",
    [f"exec 200>lock; {TRAIN}", f"while read -r _; do {TRAIN}; done <Makefile"],
    ids=["lock", "loop"],
)
def test_an_open_file_does_not_hide_a_login_scripts_trap(
    scheduler: Scheduler, tmp_path: Path, body: str
) -> None:
    text = f"#!/bin/bash -l\ntrap 'touch kept; exit' TERM\n{body}\ntouch published\n"
    (tmp_path / SCRIPT_FILE).write_text(text)
    command = shlex.join(script_command(Batch(text), (), tmp_path))
    assert has_saved(stop(scheduler, tmp_path, command)) and (tmp_path / "kept").exists()


@pytest.mark.usefixtures("agent")
@pytest.mark.parametrize(
    "script",
    [driver(f"{TRAIN} 1/0"), f"{TRAIN} 1/0 & until [ -e up ]; do sleep 0.01; done; {TRAIN}; wait"],
    ids=["driver", "background"],
)
def test_no_wrapper_hides_a_trainer_that_crashes(
    scheduler: Scheduler, tmp_path: Path, script: str
) -> None:
    scheduler.desire(job := job_in(tmp_path, script))
    eventually(lambda: scheduler.log("1"))
    (tmp_path / "up").touch()
    eventually(lambda: scheduler.log("1").count("ready") == script.count("train.py"))
    tell_to_save(scheduler, job)
    assert scheduler.exit_of("1").fault == "it exited with code 1"


@pytest.mark.usefixtures("agent")
def test_a_trap_that_only_passes_word_on_is_run_if_no_trainer_appears(
    scheduler: Scheduler, tmp_path: Path
) -> None:
    trainer = "until [ -e told ]; do sleep 0.01; done; touch saves"
    script = f"trap 'touch told' TERM; sh -c '{trainer}' & echo ready; wait; wait"
    assert has_saved(stop(scheduler, tmp_path, script, save_limit_s=30))


@pytest.mark.skipif(not shutil.which("script"), reason="script")
@pytest.mark.usefixtures("agent")
@pytest.mark.parametrize(
    "script",
    [
        in_terminal(f"{LOUD}; touch published"),
        in_terminal(f"exec {driver(LOUD)}"),
        driver(in_terminal(f"{LOUD}; touch published")),
        in_terminal("trap 'seq 30000 && touch saves; exit' TERM; echo ready; sleep 600 & wait"),
        in_terminal(f"trap 'seq 30000; exit' TERM; {TRAIN}; touch published"),
    ],
    ids=["shell", "driver", "under a driver", "a trap saves", "a trap follows"],
)
def test_a_terminal_of_its_own_blocks_no_trainer_that_prints_much(
    scheduler: Scheduler, tmp_path: Path, script: str
) -> None:
    assert has_saved(stop(scheduler, tmp_path, script))


def relay(then: str) -> str:
    """It passes the signal on, and goes on once its child has left."""
    return python(f"""import os, signal, subprocess
signal.signal(signal.SIGTERM, lambda *_: trainer.terminate())
trainer = subprocess.Popen({shlex.split(TRAIN)}, stdout=subprocess.PIPE, text=True)
print(trainer.stdout.readline()); trainer.wait(); {then}""")


@pytest.mark.xfail(strict=True, reason="until it has published, it acts as the next test's trainer")
@pytest.mark.usefixtures("agent")
def test_a_wrapper_that_passes_the_signal_on_does_not_go_on(
    scheduler: Scheduler, tmp_path: Path
) -> None:
    stop(scheduler, tmp_path, relay('open("published", "w")'))


@pytest.mark.usefixtures("agent")
def test_a_trainer_that_passes_the_signal_on_may_finish_the_save_after_its_worker(
    scheduler: Scheduler, tmp_path: Path
) -> None:
    script = relay('open("draft", "w"); subprocess.run(["mv", "draft", "saves/index"])')
    assert has_saved(stop(scheduler, tmp_path, script)) and (tmp_path / "saves/index").exists()


def listener(then: str) -> str:
    """It acts on the weights that its child sends, and the child waits for that."""
    return python(f"""import multiprocessing as mp, os, signal, time
def train(pipe):
    told = []
    signal.signal(signal.SIGTERM, lambda *_: told.append(1)); print("ready")
    while not told: time.sleep(0.01)
    os.mkdir("saves"); pipe.send("weights"); pipe.recv()
ours, theirs = mp.Pipe()
(child := mp.Process(target=train, args=[theirs])).start()
weights = ours.recv(); {then}; ours.send("done"); child.join()""")


@pytest.mark.xfail(strict=True, reason="until it has published, it acts as the next test's wrapper")
@pytest.mark.usefixtures("agent")
def test_a_wrapper_does_not_go_on_at_its_trainers_word(
    scheduler: Scheduler, tmp_path: Path
) -> None:
    stop(scheduler, tmp_path, listener('open("published", "w")'), save_limit_s=60)


@pytest.mark.usefixtures("agent")
def test_a_wrapper_may_write_what_its_trainer_sends_it_to_save(
    scheduler: Scheduler, tmp_path: Path
) -> None:
    script = listener('open("draft", "w"); os.rename("draft", "saves/weights")')
    assert has_saved(stop(scheduler, tmp_path, script))


WORKS = "import time\nwhile time.process_time() < 2: pass\n"
INTERRUPTED = """import time
try: print("ready", flush=True); time.sleep(600)
except KeyboardInterrupt: time.sleep(0.5); open("saves", "w")"""


def beside(helper: str) -> str:
    """Lines that start it, and wait for its first line."""
    start = f"subprocess.Popen({shlex.split(helper)}, stdout=subprocess.PIPE)"
    return f"import subprocess\n(helper := {start}).stdout.readline()\n"


@pytest.mark.usefixtures("agent")
@pytest.mark.parametrize(
    "script",
    [
        driver(TRAIN),
        driver(driver(shlex.join(["sh", "-c", f"{TRAIN}; touch published"]))),
        python(ASKED.replace("SIGTERM", "SIGINT")),
        python(f"""{beside(python("import time; print(flush=True); time.sleep(600)"))}
try: subprocess.run({shlex.split(TRAIN)})
finally: open("published", "w")"""),
    ],
    ids=["plain", "nested", "forked", "with a helper"],
)
def test_a_python_wrapper_does_not_spoil_a_save_on_sigint(
    scheduler: Scheduler, tmp_path: Path, script: str
) -> None:
    assert has_saved(stop(scheduler, tmp_path, script, warning_signal="SIGINT"))


@pytest.mark.usefixtures("agent")
@pytest.mark.parametrize(
    "first",
    [beside(python(INTERRUPTED.replace("saves", "other"))), WORKS + beside(f"{TRAIN} 1/0")],
    ids=["a helper like it", "a helper with a handler"],
)
def test_a_trainer_may_save_on_a_keyboard_interrupt(
    scheduler: Scheduler, tmp_path: Path, first: str
) -> None:
    script = python(first + INTERRUPTED)
    assert has_saved(stop(scheduler, tmp_path, script, warning_signal="SIGINT"))


@pytest.mark.usefixtures("agent")
@pytest.mark.parametrize("words", ["main.py", "-u lib/main.py", "-m lib.main", "outer.py"])
@pytest.mark.parametrize("save", [True, False], ids=["stop", "warning"])
def test_such_a_trainer_is_told_though_its_busier_worker_has_a_handler(
    scheduler: Scheduler, tmp_path: Path, words: str, save: bool
) -> None:
    worker = python(
        WORKS + STAYS.replace("SIGTERM", "SIGINT").replace('open("up", "w")', "print()")
    )
    program = beside(worker.replace(" -c ", " -uc ")) + INTERRUPTED + "; helper.kill()"
    (tmp_path / "lib").mkdir()
    for name in "main.py", "lib/main.py":
        (tmp_path / name).write_text(program)
    (tmp_path / "outer.py").write_text("import os, main")
    script = f"exec {sys.executable} {words}"
    job = job_in(tmp_path, script, warning_signal="SIGINT", save_limit_s=30, grace_s=30)
    scheduler.desire(job)
    eventually(lambda: scheduler.log("1"))
    scheduler.desire(replace(job, stop=True, save=save))
    scheduler.exit_of("1")
    assert (tmp_path / "saves").exists()


@pytest.mark.xfail(strict=True, reason="only the script and the modules beside it are read")
@pytest.mark.usefixtures("agent")
def test_such_a_trainer_is_told_though_a_library_catches_the_interrupt(
    scheduler: Scheduler, tmp_path: Path
) -> None:
    worker = python(f"{WORKS}import signal; signal.signal(2, print); print(); time.sleep(600)")
    (tmp_path / "lib").mkdir()
    (tmp_path / "lib/fit.py").write_text(beside(worker.replace(" -c ", " -uc ")) + INTERRUPTED)
    script = f"PYTHONPATH=lib exec {python('import fit')}"
    stop(scheduler, tmp_path, script, warning_signal="SIGINT", save_limit_s=3)
    assert (tmp_path / "saves").exists()


@pytest.mark.xfail(strict=True, reason="the word is taken for a handler")
@pytest.mark.usefixtures("agent")
def test_a_driver_that_only_names_the_interrupt_is_not_taken_for_the_trainer(
    scheduler: Scheduler, tmp_path: Path
) -> None:
    run = f"subprocess.run({shlex.split(TRAIN)}, close_fds=False)"
    script = python(f"import subprocess; {run}; KeyboardInterrupt")
    assert has_saved(stop(scheduler, tmp_path, script, warning_signal="SIGINT"))


@pytest.mark.xfail(strict=True, reason="the two look like a trainer and its helper")
@pytest.mark.usefixtures("agent")
def test_a_trainer_under_a_python_wrapper_may_save_on_a_keyboard_interrupt(
    scheduler: Scheduler, tmp_path: Path
) -> None:
    script = driver(python(INTERRUPTED))
    assert has_saved(stop(scheduler, tmp_path, script, warning_signal="SIGINT"))


@pytest.mark.usefixtures("agent")
@pytest.mark.parametrize("shell", ["bash", "sh"])
def test_a_script_does_not_go_on_though_its_trap_fails_before_its_exit(
    scheduler: Scheduler, tmp_path: Path, shell: str
) -> None:
    script = f"trap 'cp -r saves no/such && exit' TERM; {TRAIN} && touch published"
    stop(scheduler, tmp_path, shlex.join([shell, "-c", script]))
    assert "no/such" in (log := scheduler.log("1")) or "a trap is not run" in log


@pytest.mark.usefixtures("agent")
def test_a_trap_that_is_the_save_is_run_at_once_though_it_may_not_exit(
    scheduler: Scheduler, tmp_path: Path
) -> None:
    script = "trap 'touch saves && exit' TERM; echo ready; while :; do sleep 0.01; done"
    assert has_saved(stop(scheduler, tmp_path, script))


@pytest.mark.skipif(not shutil.which("script"), reason="script")
@pytest.mark.usefixtures("agent")
def test_a_terminal_of_its_own_hides_no_trainer_that_crashes(
    scheduler: Scheduler, tmp_path: Path
) -> None:
    script = shlex.join(["script", "-qc", f"exec {TRAIN} 1/0", "log"])
    assert stop(scheduler, tmp_path, script).fault == "it exited with code 1"


@pytest.mark.skipif(not shutil.which("script"), reason="script")
@pytest.mark.usefixtures("agent")
def test_no_onlooker_goes_on_while_a_terminal_leaves(scheduler: Scheduler, tmp_path: Path) -> None:
    waits = "until [ -s pid ]; do sleep .1; done; while kill -0 $(cat pid); do sleep .1; done"
    script = shlex.join(["script", "-qc", f"sh -c 'echo $$ >pid; exec {TRAIN}'; true", "log"])
    onlooker = f"({waits} 2>/dev/null; sleep 1.5; touch published)"
    assert has_saved(stop(scheduler, tmp_path, f"{onlooker} & {script}; wait"))


@pytest.mark.skipif(not shutil.which("script"), reason="script")
@pytest.mark.usefixtures("agent")
@pytest.mark.parametrize("command", [f"exec {TRAIN}", f"{TRAIN}; touch published"], ids=["0", "1"])
def test_a_terminal_keeps_its_record_of_what_was_printed_before_the_stop(
    scheduler: Scheduler, tmp_path: Path, command: str
) -> None:
    script = shlex.join(["script", "-qc", command, "log"]) + "; touch published"
    assert has_saved(stop(scheduler, tmp_path, script))
    assert "ready" in (tmp_path / "log").read_text()


@pytest.mark.usefixtures("agent")
@pytest.mark.parametrize(
    "script",
    [
        "TRAIN | (cat >log; touch published)",
        "TRAIN | grep . | { while read line; do echo $line; done >log; touch published; }",
        "TRAIN | { read line; sleep 0.5; echo $line; cat; touch published; } >log & wait",
        "TRAIN | sh -c 'grep . >log; touch published'",
        "TRAIN > >(cat >log; touch published); touch published",
        "exec > >(cat >log; touch published); TRAIN; touch published",
    ],
)
def test_a_shell_that_reads_the_trainers_output_gets_all_of_it_and_does_not_go_on(
    scheduler: Scheduler, tmp_path: Path, script: str
) -> None:
    trainer = f"LOG=3 {TRAIN} 'time.sleep(0.5); print(\"line\\n\" * 1_000)'"
    assert has_saved(stop(scheduler, tmp_path, "exec 3>&1; " + script.replace("TRAIN", trainer)))
    assert (tmp_path / "log").read_text().count("line") == 1_000


def starting_trainer(child: str, then: str) -> str:
    """It sets its handler only once its child has been signalled, and has said so."""
    return python(f"""import runpy, subprocess
child = subprocess.Popen({shlex.split(child)}, stdout=subprocess.PIPE, text=True)
print(child.stdout.readline(), flush=True); child.stdout.readline()
runpy.run_path("train.py"); {then}""")


@pytest.mark.usefixtures("agent")
def test_a_trainer_is_signalled_though_its_child_had_a_handler_first(
    scheduler: Scheduler, tmp_path: Path
) -> None:
    """As Lightning's first process, which starts the others."""
    waits = "print(flush=True); exec('while not Path(\"saves\").exists(): time.sleep(0.01)')"
    script = starting_trainer(f"{TRAIN} {shlex.quote(waits)}", "child.wait(); open('whole', 'w')")
    assert has_saved(stop(scheduler, tmp_path, script)) and (tmp_path / "whole").exists()


@pytest.mark.usefixtures("agent")
def test_a_trainer_that_has_done_more_than_its_helper_gets_time_to_set_its_handler(
    scheduler: Scheduler, tmp_path: Path
) -> None:
    """It goes on with its start once it has been held, and needs a second for that."""
    helper = beside(f"{TRAIN} 'sys.exit()'")
    script = python(f"""{WORKS}{helper}import runpy, signal
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGCONT]); print("ready", flush=True)
signal.sigwait([signal.SIGCONT])
while time.process_time() < 3: pass
runpy.run_path("train.py")""")
    assert has_saved(stop(scheduler, tmp_path, script))


@pytest.mark.usefixtures("agent")
def test_a_wrapper_that_has_done_more_than_its_trainer_only_delays_the_save(
    scheduler: Scheduler, tmp_path: Path
) -> None:
    script = python(f"{WORKS}import os; os.system({TRAIN!r}); open('published', 'w')")
    assert has_saved(stop(scheduler, tmp_path, script, save_limit_s=40))


@pytest.mark.usefixtures("agent")
def test_a_cancellation_ends_that_delay(scheduler: Scheduler, tmp_path: Path) -> None:
    script = python(f"""{WORKS}import os, signal
signal.signal(signal.SIGCONT, lambda *_: open("held", "w"))
os.waitpid(os.spawnlp(os.P_NOWAIT, *{[sys.executable, *shlex.split(TRAIN)]}), 0)""")
    tell_to_save(scheduler, job := job_in(tmp_path, script, grace_s=30))
    eventually((tmp_path / "held").exists)
    scheduler.desire(replace(job, stop=True))
    scheduler.exit_of("1")
    assert (tmp_path / "saves").exists()


@pytest.mark.xfail(strict=True, reason="it looks like a wrapper whose trainer saved nothing")
@pytest.mark.usefixtures("agent")
def test_a_trainer_is_signalled_though_its_helper_had_a_handler_first_and_left(
    scheduler: Scheduler, tmp_path: Path
) -> None:
    script = starting_trainer(f"{TRAIN} 'sys.exit()'", "")
    assert has_saved(stop(scheduler, tmp_path, script, save_limit_s=60))


@pytest.mark.usefixtures("agent")
def test_a_wrapper_does_not_go_on_though_its_trainer_saved_nothing(
    scheduler: Scheduler, tmp_path: Path
) -> None:
    """Until its child has left, it acts as the last test's trainer."""
    child = shlex.split(f"{TRAIN} 'sys.exit()'")
    wrapper = python(f"""import subprocess
child = subprocess.Popen({child}, stdout=subprocess.PIPE, text=True)
print(child.stdout.readline(), flush=True); child.stdout.readline(); open("published", "w")""")
    assert not stop(scheduler, tmp_path, wrapper).checkpoint_changed


@pytest.mark.usefixtures("agent")
def test_a_service_that_stays_does_not_spoil_the_save(scheduler: Scheduler, tmp_path: Path) -> None:
    script = f"{python(STAYS)} & until [ -e up ]; do sleep 0.01; done; {TRAIN}; touch published"
    assert has_saved(stop(scheduler, tmp_path, script, save_limit_s=12))


@pytest.mark.usefixtures("agent")
@pytest.mark.parametrize(
    "first", ["trap 'rm -f scratch' TERM; ", "trap 'exit 1' TERM; timeout 1h "]
)
def test_a_plain_warning_reaches_the_trainer_and_its_script_does_not_go_on(
    scheduler: Scheduler, tmp_path: Path, first: str
) -> None:
    script = f"{first}{TRAIN}; touch published"
    options = {"grace_s": 60, "stoppable": "timeout" not in first, "checkpoint": None}
    scheduler.desire(job := job_in(tmp_path, script, **options))
    eventually(lambda: scheduler.log("1"))
    scheduler.desire(replace(job, stop=True))
    scheduler.exit_of("1")
    assert (tmp_path / "saves/weights").exists() and not (tmp_path / "published").exists()


@pytest.mark.usefixtures("agent")
def test_a_trainer_under_timeout_is_warned_only_by_timeout(
    scheduler: Scheduler, tmp_path: Path
) -> None:
    trainer = python("""import os, signal
signal.pthread_sigmask(signal.SIG_BLOCK, [15]); print("ready")
print(signal.sigwaitinfo([15]).si_pid == os.getppid())""")
    options = {"grace_s": 60, "stoppable": False, "checkpoint": None}
    scheduler.desire(job := job_in(tmp_path, f"timeout 1h {trainer}; exit", **options))
    eventually(lambda: scheduler.log("1"))
    scheduler.desire(replace(job, stop=True))
    scheduler.exit_of("1")
    assert scheduler.log("1").split() == ["ready", "True"]


def test_a_held_task_is_not_signalled_and_a_new_agent_learns_that_it_is_held(
    agent: AgentProcess, scheduler: Scheduler, tmp_path: Path
) -> None:
    scheduler.desire(job := job_in(tmp_path, f"echo $$; {TRAIN} && touch published", peers=PEERS))
    eventually(lambda: "ready" in scheduler.log("1"))
    scheduler.desire(replace(job, stop=True, save=True, hold=True))
    eventually(lambda: (task := scheduler.task("1")) and task.held)
    agent.kill()
    agent.start(scheduler)
    eventually(lambda: (task := scheduler.task("1")) and task.held)
    assert psutil.Process(int(scheduler.log("1").split()[0])).status() == psutil.STATUS_STOPPED
    assert not (tmp_path / "saves").exists()
    (tmp_path / "agreed").touch()  # as when its peers are the first to be signalled
    assert has_saved(scheduler.exit_of("1")) and not (tmp_path / "published").exists()


@pytest.mark.usefixtures("agent")
def test_at_its_time_limit_a_task_holds_unasked(scheduler: Scheduler, tmp_path: Path) -> None:
    job = job_in(tmp_path, f"{TRAIN} && touch published", peers=PEERS, time_limit_s=0.5)
    scheduler.desire(job)
    eventually(lambda: (task := scheduler.task("1")) and (task.held or task.exit))
    assert not (tmp_path / "saves").exists()
    scheduler.desire(replace(job, save=True))
    assert has_saved(end := scheduler.exit_of("1")) and end.cause == "time_limit"


@pytest.mark.usefixtures("agent")
@pytest.mark.parametrize(("file", "counts"), [("a/b/c/d/e/shard", True), ("train.log", False)])
def test_a_file_at_any_depth_shows_a_save_but_a_log_does_not(
    scheduler: Scheduler, tmp_path: Path, file: str, counts: bool
) -> None:
    script = f"mkdir -p saves/a/b/c/d/e; {TRAIN} 'Path(\"saves/{file}\").touch(); sys.exit()'"
    assert stop(scheduler, tmp_path, script).checkpoint_changed == counts


def test_the_checkpoint_is_looked_at_through_the_launcher_however_slow_that_is(
    unstarted: AgentProcess, scheduler: Scheduler, tmp_path: Path
) -> None:
    """The first look, which may not keep the signal waiting, never ends."""
    looks = tmp_path / "looks"
    hang = f'case "$*" in *newest*) echo >>{looks};; esac; case "$*" in *sort*) sleep 600;; esac'
    launcher = shlex.join(["sh", "-c", f'{hang}; exec "$@"', "launcher"])
    unstarted.start(scheduler, f"--launcher={launcher}")
    assert has_saved(stop(scheduler, tmp_path, TRAIN, save_limit_s=24))
    assert looks.read_text() == "\n\n"


@pytest.mark.slow
def test_a_slow_look_at_the_checkpoint_still_shows_that_what_is_left_is_no_trainer(
    unstarted: AgentProcess, scheduler: Scheduler, tmp_path: Path
) -> None:
    slow = f'case "$*" in *newerct*) sleep {CHECKPOINT_SCAN_S + 1};; esac'
    launcher = shlex.join(["sh", "-c", f'{slow}; exec "$@"', "launcher"])
    unstarted.start(scheduler, f"--launcher={launcher}")
    script = f"{TRAIN} & tail --pid=$! -f /dev/null; touch published"
    assert has_saved(stop(scheduler, tmp_path, script))


@pytest.mark.slow
def test_a_slow_look_at_the_checkpoint_disregards_what_is_written_meanwhile(
    unstarted: AgentProcess, scheduler: Scheduler, tmp_path: Path
) -> None:
    """As by a trainer with no handler, beside a service that has left."""
    writes = f"""case "$*" in *'! -newerct'*) sleep 0.1; touch {tmp_path}/saves;; esac"""
    launcher = shlex.join(["sh", "-c", f'{writes}; exec "$@"', "launcher"])
    unstarted.start(scheduler, f"--launcher={launcher}")
    script = f"{TRAIN} 'sys.exit()' & sleep 600; touch published"
    assert stop(scheduler, tmp_path, script, save_limit_s=45).save == "too_late"
    assert (tmp_path / "saves").exists()


@pytest.mark.slow
def test_a_background_trainer_is_seen_to_save_long_after_a_service_has_left(
    unstarted: AgentProcess, scheduler: Scheduler, tmp_path: Path
) -> None:
    last_look = f"""case "$*" in *'! -newerct'*) touch {tmp_path}/late;; esac"""
    launcher = shlex.join(["sh", "-c", f'{last_look}; exec "$@"', "launcher"])
    unstarted.start(scheduler, f"--launcher={launcher}")
    late = shlex.join(["sh", "-c", f"until [ -e late ]; do sleep 0.1; done; exec {TRAIN}"])
    script = f"{TRAIN} 'sys.exit()' & {late} & tail --pid=$! -f /dev/null; touch published"
    assert has_saved(stop(scheduler, tmp_path, script, save_limit_s=60))

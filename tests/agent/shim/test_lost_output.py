"""Output that a job wrote is delivered, or its loss is reported."""

import errno
import fcntl
import os
import shutil
import signal
import subprocess
import time
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import pytest
from msgspec.structs import replace

from hocket.agent.shim import logs, output_files
from hocket.agent.shim.family import family_of
from hocket.agent.shim.logs import Log, copy_to_logs
from hocket.agent.shim.unread_output import has_draining_reader
from hocket.agent.timeouts import OUTPUT_FLUSH_S, WATCHDOG_S
from hocket.model.messages import Exit, Launch
from tests.agent.launches import launch
from tests.agent.rig import AgentProcess, Scheduler
from tests.agent.shim.test_steps import run
from tests.known_bugs import known_bug, the_bug
from tests.waiting import eventually

LINES = 5000
PRINTED = "".join(f"{number + 1}\n" for number in range(LINES))


@pytest.fixture
def stalled(tmp_path: Path) -> Iterator[int]:
    """A named pipe, which stands for a file on a disk that hangs until this is read."""
    os.mkfifo(tmp_path / "out")
    disk = os.open(tmp_path / "out", os.O_RDWR | os.O_NONBLOCK)
    fcntl.fcntl(disk, fcntl.F_SETPIPE_SZ, 4096)
    yield disk
    os.close(disk)


def print_and_leave(scheduler: Scheduler, folder: Path) -> Launch:
    """It leaves a process behind that disregards its warning, and has its output open."""
    script = f"trap '' TERM; sleep 600 & seq {LINES}; touch printed"
    scheduler.desire(one := launch("1", script, workdir=str(folder), output="out", grace_s=0.1))
    eventually((folder / "printed").exists)
    return one


@pytest.mark.usefixtures("agent")
def test_a_finished_job_waits_for_the_disk_of_its_output(
    scheduler: Scheduler, tmp_path: Path, stalled: int
) -> None:
    print_and_leave(scheduler, tmp_path)
    time.sleep(OUTPUT_FLUSH_S + 3 * WATCHDOG_S)
    written = bytearray()

    def has_it_all() -> bool:
        with suppress(BlockingIOError):
            written.extend(os.read(stalled, 1 << 16))
        return len(written) == len(PRINTED)

    assert not ((task := scheduler.task("1")) and task.exit)
    eventually(has_it_all)
    assert scheduler.exit_of("1") == Exit("exited", 0)
    assert written.decode() == scheduler.log("1") == PRINTED


@pytest.mark.usefixtures("agent", "stalled")
def test_a_stop_ends_that_wait_and_the_loss_is_reported(
    scheduler: Scheduler, tmp_path: Path
) -> None:
    scheduler.desire(replace(print_and_leave(scheduler, tmp_path), stop=True))
    end = scheduler.exit_of("1")
    assert end.short_log and "had not been written" in end.lost_output


@pytest.mark.usefixtures("stalled")
def test_that_wait_has_an_end_though_the_job_has_no_limit(
    unstarted: AgentProcess, scheduler: Scheduler, tmp_path: Path
) -> None:
    impatient = "import hocket.agent.timeouts as timeouts; timeouts.OUTPUT_WAIT_S = 0.1"
    unstarted.program = f"{impatient}; {unstarted.program}"
    unstarted.start(scheduler)
    print_and_leave(scheduler, tmp_path)
    end = scheduler.exit_of("1")
    assert end.is_success and "had not been written" in end.lost_output


@pytest.mark.parametrize("code", [0, 1])
def test_the_copier_of_an_output_file_syncs_it_and_says_if_it_could_not(
    tmp_path: Path, code: int
) -> None:
    """A function stands in for `sync`, and notes what the file held by then."""
    spy = f'sync() {{ [ -d "$2" ] || cat "$2" > synced; return {code}; }}; '
    command = ["/bin/sh", "-c", spy + output_files._COPY, "hocket", f"{tmp_path}/out"]
    copied = subprocess.run(command, input=b"result", cwd=tmp_path, capture_output=True)
    assert (copied.returncode, copied.stdout) == (code, b"result")
    assert (tmp_path / "synced").read_text() == "result"


@pytest.mark.usefixtures("agent")
def test_an_output_file_that_is_a_device_or_has_been_moved_is_no_loss(
    scheduler: Scheduler, tmp_path: Path
) -> None:
    moves = "echo result; until [ -s out ]; do sleep 0.01; done; mv out kept"
    scheduler.desire(launch("1", moves, workdir=str(tmp_path), output="out", error="/dev/null"))
    assert scheduler.exit_of("1") == Exit("exited", 0)


def test_a_log_from_an_old_disk_is_not_taken_for_whole(
    agent: AgentProcess, scheduler: Scheduler, tmp_path: Path
) -> None:
    script = "echo early; until [ -e go ]; do sleep 0.01; done; echo late"
    scheduler.desire(launch("1", script, workdir=str(tmp_path)))
    eventually(lambda: scheduler.log("1"))
    shutil.copytree(folder := agent.data / "logs/1.1", tmp_path / "old")
    (tmp_path / "go").touch()
    scheduler.exit_of("1")
    assert not scheduler.chunk("1").unsealed
    folder.rename(tmp_path / "new")
    (tmp_path / "old").rename(folder)
    assert (scheduler.log("1"), scheduler.chunk("1").unsealed) == ("early\n", True)


@pytest.mark.usefixtures("agent")
def test_a_full_disk_costs_the_file_alone_and_that_is_reported(scheduler: Scheduler) -> None:
    scheduler.desire(launch("1", "echo result", output="/dev/full"))
    why = "its output file could not be written in full"
    assert scheduler.exit_of("1") == Exit("exited", 0, lost_output=why)
    assert "result" in scheduler.log("1")


@pytest.mark.usefixtures("agent")
def test_a_step_s_client_cannot_use_that_wait_to_keep_a_finished_job(
    scheduler: Scheduler, tmp_path: Path
) -> None:
    """What the job leaves behind holds its output open, so the shim does wait for that."""
    script = "trap '' TERM; sleep 600 & until [ -e go ]; do sleep 0.05; done"
    step = run(scheduler, launch("1", script, workdir=str(tmp_path), output="out", grace_s=0.1))
    step.start("touch go")

    def has_ended_though_asked() -> bool:
        step.ask("signal")
        return bool((task := scheduler.task("1")) and task.exit)

    eventually(has_ended_though_asked)


def printing(text: bytes) -> int:
    source, sink = os.pipe()
    os.write(sink, text)
    os.close(sink)
    return source


def test_logs_are_on_the_disk_before_their_copying_ends(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    synced = set()
    monkeypatch.setattr(os, "fsync", lambda file: synced.add(os.fstat(file).st_ino))
    copy_to_logs({0: printing(b"a"), 1: printing(b"b")}, tmp_path / "log", {})
    assert synced == {path.stat().st_ino for path in (tmp_path, *tmp_path.rglob("*"))}


def append_to_full_disk(log: Log, data: bytes) -> None:
    def fill(path: Path, *_: object, **__: object) -> None:
        path.touch()
        raise OSError(errno.ENOSPC, "No space left on device")

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(Path, "open", fill)
        log.append(data)


def test_what_a_full_disk_did_not_take_shows_as_a_gap_and_costs_nothing_earlier(
    tmp_path: Path,
) -> None:
    log = Log(tmp_path)
    log.append(b"before")
    for _ in range(100):
        append_to_full_disk(log, b"lost")
    log.append(b"after")
    assert log.read(0, 1000) == (0, b"before", 411)
    assert log.read(6, 1000) == (406, b"after", 411)
    assert log.sync() and log.fault == "No space left on device"
    append_to_full_disk(log, b"the end")
    assert not log.sync()


def test_a_log_keeps_at_least_what_is_promised(tmp_path: Path) -> None:
    log, piece = Log(tmp_path, rank=0), bytes(logs.PROCESS_SEGMENT_BYTES)
    for data in [piece] * 6 + [b"!"]:
        log.append(data)
    start, _, end = log.read(0, 1)
    assert end - start == (8 << 20) + 1


@pytest.mark.parametrize("code", [0, 1])
def test_a_script_s_own_logger_passes_on_its_last_lines(start, tmp_path, code):
    logger = "cat >kept; sleep 0.1; cat kept"
    script = f"exec > >({logger}); until [ -e kept ]; do sleep 0.01; done; echo last; exit {code}"
    start(script, 0, output=str(tmp_path / "out")).end()
    assert (tmp_path / "out").read_text() == "last\n"


@pytest.mark.parametrize(
    ("script", "is_awaited"),
    [
        ("seq 9 | READER &", False),
        ("READER < <(seq 9) &", False),
        pytest.param(
            "bash -c 'seq 9 | READER &';",
            False,
            marks=known_bug("its logger looks the same"),
        ),
        ("/bin/true > >(READER) & wait $!;", True),
        ("exec > >(READER);", True),
        ("bash -c 'exec > >(READER)' & wait;", True),
        ("exec > >(trap '' INT TERM; READER);", True),
        ("mkfifo pipe; READER <pipe & exec >pipe;", True),
    ],
)
def test_a_failed_script_s_loop_over_a_list_is_not_awaited(tmp_path, script, is_awaited):
    reader = "{ cat >/dev/null; echo $BASHPID; sleep 600; :; }"
    command = "env", "--default-signal", "bash", "-c", f"{script.replace('READER', reader)} exit 1"
    with subprocess.Popen(command, cwd=tmp_path, stdout=subprocess.PIPE, process_group=0) as shell:
        try:
            assert (left := family_of([int(shell.stdout.readline())]))
            with the_bug():
                assert has_draining_reader(left, {shell.pid}, list(command)) == is_awaited
        finally:
            os.killpg(shell.pid, signal.SIGKILL)

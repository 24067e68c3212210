import signal
import subprocess
import sys
from pathlib import Path

import psutil
import pytest

from hocket.lab.processes import is_alive
from hocket.lab.reaper import Reaper
from hocket.lab.teardown import claim_folder, take_down
from hocket.model.errors import HocketError
from tests.waiting import eventually

# Leaves an orphan in a session of its own, with an empty environment, that ignores SIGTERM.
ESCAPE = "(setsid env -i sh -c 'trap \"\" TERM; echo $$; exec sleep 600' &); exec sleep 600"

LAB = f"""
import sys, time
from pathlib import Path
from hocket.lab.teardown import claim_folder
reaper = claim_folder(Path(sys.argv[1]), keep_folder=False)
reaper.spawn(["sh", "-c", {ESCAPE!r}], Path(sys.argv[1], "log"))
time.sleep(600)
"""


def escaped_orphan(log: Path) -> psutil.Process:
    return psutil.Process(int(eventually(lambda: log.exists() and log.read_text())))


def test_stopping_ends_even_an_orphan_that_hides(tmp_path: Path) -> None:
    reaper = Reaper()
    child = reaper.spawn(["sh", "-c", ESCAPE], tmp_path / "log")
    orphan = escaped_orphan(tmp_path / "log")
    reaper.stop()
    assert not is_alive(child)
    assert not is_alive(orphan)


def test_a_lab_that_is_killed_leaves_nothing_behind(tmp_path: Path) -> None:
    folder = tmp_path / "lab"
    with subprocess.Popen([sys.executable, "-c", LAB, folder]) as lab:
        orphan = escaped_orphan(folder / "log")
        processes = psutil.Process(lab.pid).children(recursive=True)
        lab.kill()
    assert orphan in processes
    eventually(lambda: not any(map(is_alive, processes)))
    assert not folder.exists()


def test_a_lab_that_lost_its_reaper_can_be_taken_down(tmp_path: Path) -> None:
    folder, other_folder = tmp_path / "lab", tmp_path / "other"
    reaper, other_reaper = claim_folder(folder, False), claim_folder(other_folder, False)
    child = reaper.spawn(["sleep", "600"], folder / "log")
    reaper.process.kill()
    assert take_down(folder)
    assert not is_alive(child)
    assert not folder.exists()
    assert other_reaper.running
    reaper.stop()
    other_reaper.stop()


def test_a_folder_that_is_not_a_labs_is_left_alone(tmp_path: Path) -> None:
    (tmp_path / "site.toml").touch()
    with pytest.raises(HocketError, match="new or empty folder"):
        claim_folder(tmp_path, keep_folder=False)
    assert not take_down(tmp_path)
    assert (tmp_path / "site.toml").exists()


def test_a_missing_program_is_named(tmp_path: Path) -> None:
    reaper = Reaper()
    with pytest.raises(HocketError, match="cannot start no-such-program: No such file"):
        reaper.spawn(["no-such-program"], tmp_path / "log")
    reaper.stop()


def test_it_collects_a_process_whose_end_runs_no_handler(tmp_path: Path) -> None:
    mask = signal.pthread_sigmask(signal.SIG_BLOCK, {signal.SIGCHLD})  # which the reaper inherits
    try:
        reaper = Reaper()
    finally:
        signal.pthread_sigmask(signal.SIG_SETMASK, mask)
    try:
        process = reaper.spawn(["sleep", "600"], tmp_path / "log")
        process.kill()
        eventually(lambda: not process.is_running())
    finally:
        reaper.stop()

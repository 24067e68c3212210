"""A root shim opens nothing for its job that the job could not open."""

import os
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from tempfile import TemporaryDirectory

import pytest

from hocket.agent.shim import as_the_job
from hocket.agent.shim.bash_state import BashState, state_of
from hocket.agent.shim.process_tree import read_process
from hocket.agent.shim.tapped_traffic import TappedTraffic
from hocket.agent.shim.work import program_source
from hocket.site import linux

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as another")

ANN, BEN = 61_234, 61_235


@pytest.fixture(autouse=True)
def shim_of_ann(monkeypatch):
    monkeypatch.setattr(as_the_job, "_owners", [(ANN, ANN)])


@pytest.fixture
def scratch():
    with TemporaryDirectory(prefix="hocket-") as name:
        Path(name).chmod(0o755)
        yield Path(name)


@pytest.mark.parametrize("mode", [os.O_RDONLY, os.O_WRONLY])
@pytest.mark.parametrize("owner", [ANN, BEN])
def test_only_a_pipe_that_the_job_may_open_is_opened(scratch, owner, mode):
    os.mkfifo(feed := scratch / "feed", 0o600)
    os.chown(feed, owner, owner)
    with os.fdopen(os.open(feed, os.O_RDWR), "rb") as held:
        ends = read_process(os.getpid()).pipe_ends()
        opened = next(it for it in ends if it.number == held.fileno()).open(mode)
    assert (opened is not None) == (owner == ANN)
    if opened is not None:
        os.close(opened)


def test_a_pipe_is_known_by_its_device_too(scratch):
    os.mkfifo(feed := scratch / "feed")
    assert linux.identity_of_pipe(str(feed)) % (1 << 64) == feed.stat().st_ino
    assert linux.identity_of_pipe(str(feed)) >> 96 == os.minor(feed.stat().st_dev)


@pytest.mark.parametrize(("mode", "read"), [(0o755, "text"), (0o700, "")])
def test_a_program_in_a_closed_folder_is_not_read(scratch, mode, read):
    (folder := scratch / "ben").mkdir()
    (program := folder / "main.py").write_text("text")
    folder.chmod(mode), program.chmod(0o644)
    assert program_source(os.getpid(), [str(program)]) == read


def test_no_tap_is_removed_through_a_link_to_another_s_folder(scratch):
    class Ended:
        has_ended, close = (lambda _: True), (lambda _: None)

    class Nobody:
        add_own = list

    (scratch / "ben").mkdir()
    (bens := scratch / "ben/hocket-tap-1").touch()
    (scratch / "tap").symlink_to("ben")
    traffic = TappedTraffic(scratch / "tap", ANN, 0, Nobody())
    traffic._readers[scratch / "tap" / bens.name] = Ended()
    traffic.look_for_taps()
    assert bens.exists()


@pytest.mark.parametrize("account", [ANN, 0])
def test_the_memory_of_a_process_with_another_s_rights_is_not_read(account):
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen(["bash", "-c", "echo; read"], user=account, cwd="/", **pipes) as bash:
        bash.stdout.readline()
        assert bool(read_process(bash.pid).variables()) == (account == ANN)
        assert (state_of(bash.pid) != BashState()) == (account == ANN)


def test_other_threads_and_later_work_keep_root_s_rights(scratch):
    (secret := scratch / "secret").touch(0o000)
    with ThreadPoolExecutor(1) as other:
        other.submit(int).result()
        with as_the_job.as_the_job():
            assert other.submit(secret.read_text).result() == ""
            with pytest.raises(PermissionError):
                secret.read_text()
    assert secret.read_text() == ""

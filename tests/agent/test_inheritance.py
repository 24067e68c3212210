"""A job inherits nothing from its agent, or from an earlier job."""

import platform
import sys
from collections.abc import Iterator
from pathlib import Path

import pytest

from hocket.site.config import Site
from tests.agent.launches import launch
from tests.agent.rig import AgentProcess, Scheduler, has_cgroups
from tests.agent.shared_server import shared_server
from tests.agent.test_hostile_jobs import PYTHON, python

CALLS = {"x86_64": (248, 250), "aarch64": (217, 219)}.get(platform.machine())
KEYS = f"""
import ctypes, os, sys
libc, (ADD_KEY, KEYCTL), SESSION = ctypes.CDLL(None), {CALLS}, ctypes.c_long(-3)
def store(name):
    return libc.syscall(ADD_KEY, b"user", name, b"x", ctypes.c_long(1), SESSION) > 0
def has(name):
    return libc.syscall(KEYCTL, 10, SESSION, b"user", name, ctypes.c_long(0)) > 0
"""
AS_SYSTEMD = f"""{KEYS}
libc.syscall(KEYCTL, 1, None) > 0 and store(b"hocket-test-agent")
os.execvp(sys.argv[1], sys.argv[1:])
"""


@pytest.fixture
def server(site: Site) -> Iterator[AgentProcess]:
    if not (has_cgroups() and Path(PYTHON).exists()):
        pytest.skip("it needs root, and the system's Python")
    with shared_server(site) as agent:
        yield agent


def said_by(scheduler: Scheduler, job: str, program: str) -> str:
    scheduler.desire(launch(job, command=python(program)))
    assert scheduler.exit_of(job).code == 0
    return scheduler.log(job).strip()


@pytest.mark.skipif(not CALLS, reason="the numbers of this machine's system calls are not known")
def test_each_task_has_a_session_keyring_of_its_own(
    server: AgentProcess, scheduler: Scheduler
) -> None:
    server.prefix[:0] = sys.executable, "-c", AS_SYSTEMD
    server.start(scheduler, single_user=False)
    stored = said_by(scheduler, "1", KEYS + 'print(store(b"hocket-test"), has(b"hocket-test"))')
    if stored == "False False":
        pytest.skip("keyrings cannot be used here")
    assert stored == "True True"
    look = KEYS + 'print(has(b"hocket-test"), has(b"hocket-test-agent"))'
    assert said_by(scheduler, "2", look) == "False False"


def test_segments_and_message_queues_go_with_their_job(
    server: AgentProcess, scheduler: Scheduler
) -> None:
    mount = 'mount -t mqueue none /dev/mqueue 2>/dev/null; exec "$@"'
    server.prefix += ["unshare", "--ipc", "sh", "-c", mount, "agent"]
    server.start(scheduler, single_user=False)
    leave = """
import ctypes, os
assert ctypes.CDLL(None).shmget(0, ctypes.c_size_t(4096), 0o1600) >= 0
if os.path.ismount("/dev/mqueue"):
    open("/dev/mqueue/left", "w")"""
    look = """
import glob
print(open("/proc/sysvipc/shm").readlines()[1:], glob.glob("/dev/mqueue/*"))"""
    said_by(scheduler, "1", leave)
    assert said_by(scheduler, "2", look) == "[] []"


@pytest.mark.parametrize("workdir", [".", "/proc/self/cwd", "usr"])
def test_no_job_starts_in_the_agent_s_own_folder(
    unstarted: AgentProcess, scheduler: Scheduler, tmp_path: Path, workdir: str
) -> None:
    (tmp_path / "usr").mkdir()
    unstarted.prefix = ["sh", "-c", 'cd "$0" && exec "$@"', str(tmp_path)]
    unstarted.start(scheduler)
    scheduler.desire(launch("1", "pwd -P", workdir=workdir))
    scheduler.exit_of("1")
    assert scheduler.log("1") == ("/usr\n" if workdir == "usr" else "/\n")


def test_the_working_folder_is_entered_only_inside_the_launcher(
    unstarted: AgentProcess, scheduler: Scheduler, tmp_path: Path
) -> None:
    """Here the folder exists only from then on, as one that a sandbox mounts."""
    (sandbox := tmp_path / "sandbox").write_text(f'mkdir {tmp_path}/inside; exec "$@"')
    unstarted.start(scheduler, f"--launcher=sh {sandbox}")
    scheduler.desire(launch("1", "pwd", workdir=f"{tmp_path}/inside"))
    assert scheduler.exit_of("1").code == 0
    assert scheduler.log("1") == f"{tmp_path}/inside\n"

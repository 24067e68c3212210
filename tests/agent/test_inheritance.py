"""A job inherits nothing from its agent, or from an earlier job."""

import os
import platform
import shutil
import socket
import subprocess
import sys
from collections.abc import Iterator
from contextlib import suppress
from itertools import filterfalse
from pathlib import Path

import pytest
from msgspec.structs import replace

from hocket.agent.executor.device_filter import deny
from hocket.agent.executor.ports import is_taken
from hocket.agent.shim.cgroups import Cgroup, own_cgroup
from hocket.agent.shim.workdir import make_work_folder
from hocket.model.messages import FromAgent, Launch, Peer
from hocket.model.resources import SEATS
from hocket.site.config import Site
from hocket.site.create import local_replicas
from tests.agent.launches import launch
from tests.agent.rig import AgentProcess, Scheduler, has_cgroups
from tests.agent.shared_server import shared_server
from tests.agent.test_hostile_jobs import PYTHON, python
from tests.known_bugs import known_bug, the_bug
from tests.waiting import eventually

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


@pytest.fixture
def first_port() -> Iterator[int]:
    """Of 500 that no other test has meanwhile. They lie above those that Linux gives out."""
    with socket.socket(socket.AF_UNIX) as claim:

        def claim_some() -> int | None:
            for first in filterfalse(is_taken, range(61_000, 65_001, 500)):
                with suppress(OSError):
                    claim.bind(f"\0hocket-ports-{first}")
                    return first
            return None

        yield eventually(claim_some)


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


def test_an_earlier_site_s_working_folder_is_set_aside(
    unstarted: AgentProcess, scheduler: Scheduler
) -> None:
    (old := unstarted.data / "work/1.1").mkdir(parents=True)
    (old / "results").write_text("of another's job")
    unstarted.start(scheduler)
    scheduler.desire(launch("1", "ls -A"))
    assert scheduler.exit_of("1").code == 0
    assert scheduler.log("1") == ""
    assert [file.read_text() for file in old.parent.glob("*/results")] == ["of another's job"]


def test_another_account_s_files_are_never_handed_over(tmp_path: Path) -> None:
    """As when the disk is swapped for an old one between the agent's look and the job's start."""
    (folder := tmp_path / "data/work/1.1").mkdir(parents=True)
    (folder / "results").touch()
    with pytest.raises(FileExistsError):
        make_work_folder(folder, (os.getuid() + 1, os.getgid()))
    assert folder.stat().st_uid == os.getuid()


def test_a_log_is_shown_only_for_the_submission_that_wrote_it(
    agent: AgentProcess, scheduler: Scheduler
) -> None:
    scheduler.desire(launch("1", "echo secret"))
    scheduler.exit_of("1")
    for _ in "while the agent holds the task", "and later":
        assert scheduler.log("1", user="alice", key="key1") == "secret\n"
        assert scheduler.log("1", user="alice", key="of another site") == ""
        assert scheduler.log("1", user="bob", key="key1") == ""
        scheduler.desire()
        eventually(lambda: not any(agent.data.glob("held/*")))


@pytest.mark.parametrize("is_read_meanwhile", [True, False])
def test_a_log_that_goes_on_after_its_disk_was_emptied_is_still_its_owner_s(
    agent: AgentProcess, scheduler: Scheduler, tmp_path: Path, is_read_meanwhile: bool
) -> None:
    script = f"echo old; until [ -e {tmp_path}/go ]; do sleep 0.1; done; echo new"
    scheduler.desire(launch("1", script))
    eventually(lambda: scheduler.log("1"))
    shutil.rmtree(agent.data / "logs")
    (tmp_path / "go").touch()
    scheduler.exit_of("1")
    if not is_read_meanwhile:
        scheduler.desire()
        eventually(lambda: not any(agent.data.glob("held/*")))
    assert scheduler.log("1", user="bob", key="key1") == ""
    assert scheduler.log("1", user="alice", key="key1") == "new\n"


def needs_bpf() -> None:
    """It tries another program than that for ports, so that a fault in that one fails the test."""
    trial = Cgroup(own_cgroup() / f"trial-{os.urandom(8).hex()}")
    trial.create()
    try:
        deny(trial.folder, ())
    except OSError:
        pytest.skip("it needs BPF")
    finally:
        trial.remove()


@pytest.mark.parametrize("option", ["--limits", "--no-limits", "--no-cgroups"])
def test_no_neighbour_can_take_a_job_s_port(
    server: AgentProcess, scheduler: Scheduler, first_port: int, option: str
) -> None:
    """A port that a script names for itself, such as PyTorch's default, is still free."""
    take = f"""
import contextlib, os, socket, time
def take(family, port):
    with contextlib.suppress(OSError):
        listeners.append(socket.create_server(("", port), family=family))
        return port
listeners, own = [], int(os.environ["MASTER_PORT"])
for family in socket.AF_INET, socket.AF_INET6:
    for port in range(own - 3, own + 5):
        take(family, port)
print(take(socket.AF_INET, {first_port}) or own - 3 == {first_port}, flush=True)
time.sleep(600)"""
    meet = """
import os, socket
with socket.socket(socket.AF_INET6 if socket.has_dualstack_ipv6() else socket.AF_INET) as master:
    master.bind(("", int(os.environ["MASTER_PORT"])))"""

    def on(slot: int, program: str) -> Launch:
        peers = (Peer(0, "127.0.0.1", first_port + slot),)
        return launch(str(slot), command=python(program), slots=(slot,), peers=peers)

    needs_bpf()
    server.start(scheduler, option, single_user=False)
    scheduler.desire(neighbour := on(3, take))
    assert eventually(lambda: scheduler.log("3")) != "False\n"
    scheduler.desire(neighbour, on(0, meet), on(7, meet))
    assert scheduler.exit_of("0").code == scheduler.exit_of("7").code == 0


@known_bug("nothing holds the port meanwhile")
def test_nor_one_that_comes_later(
    server: AgentProcess, scheduler: Scheduler, first_port: int
) -> None:
    server.start(scheduler, "--no-cgroups", single_user=False)
    first = launch("1", "echo $MASTER_PORT; sleep 600", peers=(Peer(0, "127.0.0.1", first_port),))
    scheduler.desire(first)
    take = (
        f"import socket; socket.socket().bind(('', {int(eventually(lambda: scheduler.log('1')))}))"
    )
    scheduler.desire(first, launch("2", command=python(take), slots=(1,)))
    with the_bug():
        assert not scheduler.exit_of("2").is_success


def test_a_later_neighbour_that_names_the_usual_port_takes_nobody_s(
    server: AgentProcess, scheduler: Scheduler, first_port: int
) -> None:
    """Many scripts name PyTorch's default, which is the agent's first port too."""
    listen = f"import socket, time; kept = socket.create_server(('127.0.0.1', {first_port}))"
    server.start(scheduler, "--no-cgroups", single_user=False)
    first = launch("1", "echo $MASTER_PORT; sleep 600", peers=(Peer(0, "127.0.0.1", first_port),))
    scheduler.desire(first)
    own = int(eventually(lambda: scheduler.log("1")))
    take = python(f"{listen}; print('taken', flush=True); time.sleep(600)")
    scheduler.desire(first, launch("2", command=take, slots=(1,)))
    assert eventually(lambda: scheduler.log("2")).startswith("taken")
    socket.create_server(("127.0.0.1", own)).close()


LEAVE_A_CONNECTION = """
import os, socket
listener = socket.socket()
listener.bind(("127.0.0.1", int(os.environ["MASTER_PORT"])))
listener.listen()
with socket.create_connection(listener.getsockname()):
    listener.accept()[0].close()
"""
LISTEN = 'import os, socket; socket.create_server(("", int(os.environ["MASTER_PORT"])))'


def test_no_job_can_leave_its_port_unusable_for_the_next(
    server: AgentProcess, scheduler: Scheduler, first_port: int
) -> None:
    """A connection that it has closed would keep the port for a minute after it had gone."""
    trial = (
        'export MASTER_PORT=$0; "$1" -c "$2" && ss -tK state time-wait sport = :$0; "$1" -c "$3"'
    )
    arguments = str(first_port), sys.executable, LEAVE_A_CONNECTION, LISTEN
    if subprocess.run(["sh", "-c", trial, *arguments], capture_output=True).returncode:
        pytest.skip("it needs ss, and a kernel that can destroy closed connections")
    server.start(scheduler, single_user=False)
    if "BPF" in scheduler.machine.unenforced.get("devices", ""):
        pytest.skip("it needs BPF")
    one, two = (
        (Peer(0, "127.0.0.1", first_port),),
        (Peer(0, "127.0.0.1", first_port), Peer(1, "::1", first_port)),
    )
    programs = [(peers, each) for peers in (one, two) for each in (LEAVE_A_CONNECTION, LISTEN)]
    for job, (peers, program) in zip("1234", programs, strict=True):
        scheduler.desire(launch(job, command=python(program), peers=peers))
        assert scheduler.exit_of(job).code == 0


def test_no_job_can_take_the_port_of_one_that_lives_on_elsewhere(
    server: AgentProcess, scheduler: Scheduler
) -> None:
    port = local_replicas(1)[0].api_port
    needs_bpf()
    server.start(scheduler, single_user=False)
    take = f'import socket; socket.create_server(("", {port}))'
    scheduler.desire(replace(launch("1", command=python(take)), taken_ports=(port,)))
    assert scheduler.exit_of("1").code == 1
    assert "PermissionError" in scheduler.log("1")


@pytest.mark.parametrize("first", [b"sealed", b"outdated", b""])
def test_a_new_agent_shows_the_latest_ticket_of_a_task_that_the_log_lacks(
    agent: AgentProcess, scheduler: Scheduler, monkeypatch: pytest.MonkeyPatch, first: bytes
) -> None:
    """A restored scheduler may not know. A task of release 0.4 began with none."""
    heard, hear = list[FromAgent](), scheduler._hear

    def note(message: FromAgent) -> None:
        heard.append(message)
        hear(message)

    monkeypatch.setattr(scheduler, "_hear", note)
    peers = Peer(7, "127.0.0.1", 9000), Peer(0, "127.0.0.2", 9000)
    job = launch("1", "echo ready; exec sleep 600", peers=peers)
    scheduler.desire(
        job := replace(job, node_rank=1, gang_port=9300, ticket=first, submission=b"all")
    )
    eventually(lambda: scheduler.log("1"))
    scheduler.desire(replace(job, ticket=b"sealed"))
    eventually(lambda: first == b"sealed" or any((agent.data / "held").glob("ticket-*")))
    agent.kill()
    scheduler._commit("void", ())  # as a restore does
    agent.start(scheduler)
    eventually(
        lambda: any(it.ticket == b"sealed" for each in heard for it in getattr(each, "tasks", ()))
    )
    assert any(getattr(each, "submissions", ()) == ((b"sealed", b"all"),) for each in heard)


@pytest.mark.parametrize("is_early", [False, True])
def test_a_training_cannot_take_the_port_of_a_later_cpu_gang(
    server, scheduler, first_port, is_early
):
    go = server.data.with_name("go")
    server.start(scheduler, single_user=False)
    takes = f"""import os, socket, time
print("runs")
while not os.path.exists("{go}"): time.sleep(0.01)
try: held = socket.create_server(("", {first_port + 310})); print("took")
except OSError: print("refused")
time.sleep(600)"""
    training = launch("1", command=python(takes), peers=(Peer(0, "127.0.0.1", first_port),))
    peers = tuple(Peer(it, "127.0.0.1", first_port + SEATS[0]) for it in (0, 1))
    places = {"accelerators": 0, "slots": (), "seat": SEATS[0], "peers": peers}
    scheduler.desire(training)
    if is_early:
        go.touch()
    eventually(lambda: ("took" if is_early else "runs") in scheduler.log("1"))
    scheduler.desire(training, launch("2", "echo; sleep 600", gang_port=first_port + 310, **places))
    if is_early:
        assert scheduler.exit_of("2").crowded
    else:
        eventually(lambda: scheduler.log("2"))
        go.touch()
        assert eventually(lambda: scheduler.log("1").split()[1:]) == ["refused"]

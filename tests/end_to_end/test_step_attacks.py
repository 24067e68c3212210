"""Steps under a root agent, with real accounts: nobody reaches another's job, or root."""

import json
import pwd
import select
import shutil
import socket
import ssl
import tempfile
from collections.abc import Iterator
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any

import psutil
import pytest

from hocket.agent.shim.orders import STEPS
from hocket.agent.shim.step_server import MOST_HANDSHAKES
from hocket.client import Client, JobSpec, Refused
from hocket.client.steps import Output, Step, StepLost, StepSpec, Window
from hocket.lab.lab import Lab, lab_cluster
from hocket.model import routes, steps
from hocket.site.authenticator import revoke
from hocket.site.identity import Identity
from tests.agent.rig import has_cgroups
from tests.end_to_end.test_steps import first_line
from tests.waiting import DEADLINE_S, eventually

ACCOUNTS = {"alice": "nobody", "mallory": "daemon", "leaver": "bin"}

pytestmark = pytest.mark.skipif(not has_cgroups(), reason="accounts and cgroups need root")


@pytest.fixture(scope="module")
def public() -> Iterator[Path]:
    """A folder that every account can write to. In it, `root` is for root alone."""
    with tempfile.TemporaryDirectory() as name:
        (folder := Path(name)).chmod(0o1777)
        (folder / "root").mkdir(0o700)
        shutil.copy("/bin/true", folder / "root")
        yield folder


@pytest.fixture(scope="module")
def lab(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Lab]:
    folder = tmp_path_factory.mktemp("step-attacks")
    (folder / "accounts.toml").write_text("".join(f'{u} = "{a}"\n' for u, a in ACCOUNTS.items()))
    options: dict[str, Any] = {"loopback": True, "replicas": 1, "users": [*ACCOUNTS]}
    lab = Lab(lab_cluster(1, 1), folder / "site", policy="best-fit", **options)
    command = [
        word for word in lab.agents[0].command if word not in ("--single-user", "--no-cgroups")
    ]
    lab.agents[0].command = [*command, f"--accounts={folder}/accounts.toml"]
    with lab:
        yield lab


class Person:
    """A user with a running job, on the one server that all share."""

    def __init__(self, client: Client, **fields: Any) -> None:
        self.client = client
        spec = JobSpec(("sleep", "600"), process_per="job", **fields)
        self.job = client.submit(spec).job
        eventually(lambda: client.status(self.job).state == "running")

    def start(self, script: str, **fields: Any) -> Step:
        return self.client.start_step(self.job, StepSpec(("sh", "-c", script), **fields))

    def run(self, script: str, **fields: Any) -> str:
        return said(self.start(script, **fields))

    def tls(self, folder: Path) -> ssl.SSLContext:
        """With the key that its job's processes have."""
        (key := folder / "key").write_text(self.run("cat $HOCKET_STEP_KEY"))
        context = unverified()
        context.load_cert_chain(key)
        return context

    def shim_address(self) -> str:
        """The way to its Unix socket for root, who can do all that a stranger could at a port."""
        return self.run("echo /proc/$PPID/root$HOCKET_STEP_SOCKET").strip()

    def request(self, verb: str, step: object, **body: object) -> bytes:
        key = self.client.status(self.job).key
        fields = {"verb": verb, "step": step, "body": body, "job": self.job, "key": key}
        return json.dumps(fields).encode() + b"\n"


def said(step: Step) -> str:
    return b"".join(each.data for each in step.events() if isinstance(each, Output)).decode()


def unverified() -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    return context


def connect(address: str) -> socket.socket:
    connection = socket.socket(socket.AF_UNIX)
    connection.settimeout(DEADLINE_S)
    connection.connect(address)
    return connection


def ask_shim(address: str, tls: ssl.SSLContext | None, line: bytes) -> bytes:
    with suppress(ssl.SSLError, ConnectionError), ExitStack() as stack:
        connection = stack.enter_context(connect(address))
        connection = stack.enter_context(tls.wrap_socket(connection)) if tls else connection
        connection.sendall(line)
        return stack.enter_context(connection.makefile("rb")).readline()
    return b""


@pytest.fixture
def people(lab: Lab) -> Iterator[ExitStack]:
    with ExitStack() as stack:
        yield stack
    with lab.client() as operator:
        for job in operator.jobs().jobs:
            operator.cancel(job.job)
            operator.wait(job.job, DEADLINE_S)


@pytest.fixture
def alice(lab: Lab, people: ExitStack) -> Person:
    return Person(people.enter_context(lab.client("alice")), workdir="/", restarts=1)


@pytest.fixture
def mallory(lab: Lab, people: ExitStack) -> Person:
    """Her job names no working folder, so root makes one and gives it to her."""
    return Person(people.enter_context(lab.client("mallory")))


def test_a_step_has_its_job_s_account_cgroup_and_shared_memory_and_no_more(alice: Person) -> None:
    nobody = pwd.getpwnam("nobody")
    script = """job=$(cut -d' ' -f1 /proc/$PPID/task/$PPID/children)
        for what in cgroup limits; do cmp /proc/$job/$what /proc/self/$what; done
        [ $(readlink /proc/$job/ns/mnt) = $(readlink /proc/self/ns/mnt) ] || echo apart
        grep -E '^(Uid|Gid|Groups|Cap(Eff|Prm|Amb)|SigBlk)' /proc/self/status | cut -f2-
        ls /proc/self/fd
        grep -c "job-$HOCKET_JOB.1" /proc/self/cgroup"""
    identity = [*[str(nobody.pw_uid)] * 4, *[str(nobody.pw_gid)] * 5]
    for terminal in None, Window(24, 80):
        *found, cgroups = alice.run(script, terminal=terminal).split()
        assert found == [*identity, *["0" * 16] * 4, "0", "1", "2", "3"]
        assert int(cgroups) > 0


def test_neither_a_user_nor_an_operator_reaches_another_s_job_or_step(
    lab: Lab, alice: Person, mallory: Person
) -> None:
    step = alice.start("echo secret; cat", input=True)
    requests: dict[routes.Route[Any, Any], steps.ToStep] = {
        routes.START_STEP: steps.StartStep(StepSpec(("id",)), attempt=1),
        routes.READ_STEP: steps.ReadStep(attempt=1),
        routes.WRITE_STEP: steps.WriteStep(0, b"intruder", attempt=1),
        routes.SIGNAL_STEP: steps.SignalStep("SIGKILL", attempt=1),
        routes.END_STEP: steps.ToStep(attempt=1),
    }
    with lab.client("admin") as operator:
        for route, request in requests.items():
            for intruder in mallory.client, operator:
                with pytest.raises(Refused, match="another user's"):
                    intruder.call(route, request, job=alice.job, step=step.name)
            if route is not routes.START_STEP:
                with pytest.raises(Refused, match="no such step"):
                    mallory.client.call(route, request, job=mallory.job, step=step.name)
    step.write(b"mine", close=True)
    assert said(step) == "secret\nmine"


def test_a_neighbour_reaches_no_terminal_stream_key_or_socket(
    alice: Person, mallory: Person
) -> None:
    script = "echo $(tty) /proc/$$/fd/0 /proc/$$/root$HOCKET_STEP_KEY /proc/$PPID/fd; sleep 600"
    with alice.start(script, terminal=Window(24, 80)) as step:
        terminal, *paths, shim = first_line(step).split()
        device = Path(terminal).stat()
        assert (device.st_uid, device.st_mode & 0o777) == (pwd.getpwnam("nobody").pw_uid, 0o600)
        assert Path(f"{shim}/{STEPS}").is_socket()
        targets = " ".join([terminal, *paths, f"{shim}/{STEPS}", f"/proc/$PPID/fd/{STEPS}"])
        tries = f"for path in {targets}; do [ -r $path ] || [ -w $path ] || echo no; done"
        assert mallory.run(tries).split() == ["no"] * 5


def test_a_job_that_has_neighbours_has_no_port_for_them_to_flood(
    alice: Person, mallory: Person
) -> None:
    assert psutil.Process(int(alice.run("echo $PPID"))).net_connections("tcp") == []
    file = Path(address := alice.shim_address()).stat()
    rights = 0, pwd.getpwnam("nobody").pw_gid, 0o660  # in a /dev/shm that only the job can reach
    assert (file.st_uid, file.st_gid, file.st_mode & 0o777) == rights
    assert mallory.run(f"[ -w {address} ] || echo no") == "no\n"


def test_nothing_that_a_step_chooses_acts_as_root(mallory: Person, public: Path) -> None:
    for folder in public / "root", public:
        env = {"LD_DEBUG": "libs", "LD_DEBUG_OUTPUT": f"{folder}/loader", "LD_PRELOAD": "libm.so.6"}
        mallory.run("true", env=env)
    owners = {path.stat().st_uid for path in public.glob("loader.*")}
    assert owners == {pwd.getpwnam("daemon").pw_uid}

    mallory.run(f"ln -s {public}/root {public}/link")
    for workdir in "root", "root/new", "link", "link/new", "new":
        assert "cannot enter" in mallory.run("echo entered", workdir=f"{public}/{workdir}")
    hidden = mallory.client.start_step(mallory.job, StepSpec((f"{public}/link/true",)))
    assert "Permission denied" in said(hidden)
    assert [path.name for path in (public / "root").iterdir()] == ["true"]
    assert (public / "root").stat().st_uid == 0 and not (public / "new").exists()


def test_a_job_s_key_opens_its_own_attempt_and_no_other(
    alice: Person, mallory: Person, tmp_path: Path
) -> None:
    start = alice.request("start", "inside", spec={"command": ["true"]})
    address, first_key = alice.shim_address(), alice.tls(tmp_path)
    for tls in None, unverified(), mallory.tls(tmp_path):
        assert b"{" not in ask_shim(address, tls, start)
    assert ask_shim(address, first_key, start) == b'{"answer": {}}\n'

    alice.run("kill $(cut -d' ' -f1 /proc/$PPID/task/$PPID/children)")
    status = alice.client.status
    eventually(lambda: (now := status(alice.job)).attempt == 2 and now.state == "running")
    assert ask_shim(alice.shim_address(), first_key, start) == b""
    assert ask_shim(alice.shim_address(), alice.tls(tmp_path), start) == b'{"answer": {}}\n'


def test_no_nonsense_from_inside_and_no_crowd_of_strangers_stops_a_shim(
    mallory: Person, tmp_path: Path
) -> None:
    address, tls = mallory.shim_address(), mallory.tls(tmp_path)
    odd: list[object] = [
        None,
        -1,
        1e308,
        float("nan"),
        "\0",
        "\ud800",
        [],
        [[]],
        {},
        {"=": 1},
        True,
    ]
    lines = [b"\n", b"[" * 100_000 + b"\n", b"\xff\n", b"x" * 300_000 + b"\n"]
    for at, value in enumerate(odd):
        lines.append(mallory.request("start", value, spec={"command": ["true"]}))
        for field in StepSpec.__struct_fields__:
            name = f"{field}{at}"
            lines.append(mallory.request("start", name, spec={"command": ["cat"], field: value}))
            for verb in "read", "write", "signal":
                fields = dict.fromkeys(("first", "offset", "data", "signal", "window"), value)
                lines += [mallory.request(verb, name, **fields)] * (field == "env")
            lines.append(mallory.request("end", name))
    with ExitStack() as stack:
        strangers = [stack.enter_context(connect(address)) for _ in range(2 * MOST_HANDSHAKES)]
        eventually(lambda: len(select.select(strangers, [], [], 0)[0]) == MOST_HANDSHAKES)
        for line in lines:
            ask_shim(address, tls, line)
        assert b"answer" in ask_shim(
            address, tls, mallory.request("start", "s", spec={"command": ["cat"]})
        )
        assert b"must be one of" in ask_shim(
            address, tls, mallory.request("signal", "s", signal="SIGSEGV")
        )
    assert mallory.run("echo alive") == "alive\n"
    mallory.client.cancel(mallory.job)
    assert mallory.client.wait(mallory.job, DEADLINE_S).state == "cancelled"


def test_a_step_is_cut_off_with_its_user_s_credentials(lab: Lab, people: ExitStack) -> None:
    leaver = Person(people.enter_context(lab.client("leaver")), workdir="/")
    step = leaver.start("echo $$; exec sleep 600", abandoned_after_s=4)
    process = Path("/proc", first_line(step))
    revoke(lab.site, [Identity("user", "leaver")])
    with pytest.raises(StepLost, match="revoked"):
        said(step)
    eventually(lambda: not process.exists())

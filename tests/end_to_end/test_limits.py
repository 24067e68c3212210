"""Limits and images as a user meets them: a real scheduler, a root agent and the command line."""

from collections.abc import Iterator
from contextlib import closing
from pathlib import Path

import pytest

from hocket.lab.lab import Lab, lab_cluster
from hocket.model import routes
from hocket.model.api import PoolSettings
from tests.agent.executor.test_limits import hog
from tests.agent.rig import has_cgroups
from tests.agent.shared_server import (
    ALICE,
    HAS_PODMAN,
    build_image,
    devices_option,
    shared_server,
    use_podman,
)
from tests.cli.shell import Shell
from tests.end_to_end.pseudo_terminal import PseudoTerminal
from tests.end_to_end.terminal import HOCKET
from tests.end_to_end.test_steps import hocket as hocket_process
from tests.waiting import eventually

pytestmark = pytest.mark.skipif(
    not (has_cgroups() and HAS_PODMAN), reason="this needs root, and what `make podman` installs"
)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[tuple[Lab, Path]]:
    """One server of two slots and 1G, and the folder that has alice's home."""
    shape, folder = lab_cluster(1, 1, accelerators_per_server=2), tmp_path_factory.mktemp("limits")
    lab = Lab(shape, folder / "site", policy="best-fit", loopback=True, replicas=1, users=["alice"])
    use_podman(lab.site)
    with shared_server(lab.site) as agent:
        lab.agents[0].command = [*agent.command, "--address=127.0.0.1", devices_option(agent)]
        with lab, lab.client() as client:
            if gaps := client.servers()[0].machine.unenforced:
                pytest.skip(str(gaps))
            client.call(routes.SET_POOL, PoolSettings(memory_gib=1), pool="default")
            yield lab, agent.data.parent


@pytest.fixture(scope="module")
def image(cluster: tuple[Lab, Path]) -> str:
    return build_image(cluster[1])


@pytest.fixture
def hocket(
    cluster: tuple[Lab, Path], capsys: pytest.CaptureFixture[str], monkeypatch: pytest.MonkeyPatch
) -> Iterator[Shell]:
    lab, folder = cluster
    monkeypatch.chdir(folder / "home")
    monkeypatch.setenv("HOCKET_SITE", str(lab.folder))
    shell = Shell(capsys, monkeypatch)
    shell.become("alice")
    yield shell
    for job in shell.json("jobs"):
        shell.run(f"cancel {job['job']}")
    eventually(lambda: not shell.json("jobs"))


def test_a_job_that_runs_out_of_memory_is_told_so_and_can_ask_for_more(hocket: Shell) -> None:
    job, told = hocket.script("", hog(600)), "ran out of memory on server0, where it may use 512M"
    assert told in hocket.refused(f"wait {job}")
    assert told in hocket.why(job) and told in " ".join(hocket.run(f"status {job}").split())

    again = hocket.attempt(f"submit --memory 700M -- sh -c '{hog(600)}'")
    assert "so it reserves 2" in again.err
    hocket.run(f"wait {again.out}")
    assert "700M of memory" in hocket.run(f"status {again.out}")
    assert "a server has 1G of memory" in hocket.refused("submit --memory 2G -- true")
    assert "such as 500M" in hocket.refused("submit --memory 2000 -- true")


def test_doctor_says_what_is_enforced(hocket: Shell) -> None:
    findings = hocket.attempt("doctor --json").out
    assert "jobs are kept to their own cores, memory and devices" in findings


def test_exec_enters_a_jobs_container_and_its_limits(hocket: Shell, image: str) -> None:
    job = hocket.running(f"--image {image} --cores 1 --output out.txt")
    script = f"""ls /in-the-image; id -u; nproc; echo $GREETING
        for name in full random; do (: </dev/$name) 2>&- && echo $name; done; {hog(600)}"""
    ended = hocket_process("exec", job, "--", "sh", "-c", script)
    *lines, device = ended.stdout.decode().split()
    assert (lines, ended.returncode) == (["/in-the-image", str(ALICE), "1", "image"], 137)
    assert device in ("full", "random") and hocket.state(job) == "running"


def test_a_shell_in_a_container_has_a_terminal(
    hocket: Shell, image: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("SHELL", "/bin/zsh")  # which the image lacks
    monkeypatch.setenv("LINES", "24")  # which is out of date
    with closing(PseudoTerminal(HOCKET, "shell", "--image", image, rows=31)) as terminal:
        terminal.expect("has started on")
        terminal.type("stty size; tty; ls /in-*; exit 4\r")
        terminal.expect("31 80", "/dev/pts/", "/in-the-image")
        assert terminal.wait() == 4
    missing = hocket_process("shell", "--image", "docker-archive:/no/such.tar", "--", "true")
    job = max(int(job["job"]) for job in hocket.json("jobs --all"))
    assert missing.returncode and "/no/such.tar" in hocket.refused(f"wait {job}")

"""The runbook's procedures, on a running cluster with jobs on it."""

import re
import signal
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path
from urllib.request import urlopen

import psutil
import pytest
from msgspec.structs import replace

from hocket.client import JobSpec
from hocket.lab.lab import Lab, lab_cluster
from hocket.site.tls import client_context
from tests.end_to_end.terminal import Terminal
from tests.waiting import eventually


@pytest.fixture(scope="module")
def hocket(tmp_path_factory: pytest.TempPathFactory) -> Terminal:
    return Terminal(tmp_path_factory.mktemp("maintenance"))


@pytest.fixture(scope="module")
def lab(hocket: Terminal) -> Iterator[Lab]:
    lab = Lab(lab_cluster(2, 1), hocket.site, policy="best-fit", loopback=True)
    for replica in lab.replicas:
        replica.command.append("--keep-store")
    with lab:
        yield lab


def note_run(runs: Path, name: str, accelerators: int, then: str = "true") -> JobSpec:
    script = f"echo {name} $$ >> {runs}; {then}"
    return JobSpec(("sh", "-c", script), accelerators, process_per="server")


def test_a_rolling_restart_disturbs_no_job(lab: Lab, hocket: Terminal, tmp_path: Path) -> None:
    runs = tmp_path / "runs"
    with lab.client() as client:
        job = client.submit(note_run(runs, "long", 16, "exec sleep 600")).job
        eventually(lambda: runs.exists() and len(runs.read_text().splitlines()) == 2)
        eventually(lambda: client.status(job).state == "running")
        before, started = client.status(job), runs.read_text()
        queued = []
        for node in lab.nodes:
            assert node.process
            node.process.send_signal(signal.SIGTERM)
            eventually(lambda: not node.alive)  # noqa: B023
            queued.append(client.submit(JobSpec(("true",))).job)
            lab.start()
        after = client.status(job)  # whose use is sampled anew every few seconds
        assert replace(after, use=None) == replace(before, use=None)
        assert runs.read_text() == started
        assert all(psutil.pid_exists(int(pid)) for pid in started.split()[1::2])
        client.cancel(job)
        assert {client.wait(job).state for job in queued} == {"succeeded"}
    eventually(lambda: hocket.attempt("doctor").returncode == 0)


def test_store_stop_says_so_if_it_finds_no_member(hocket: Terminal, tmp_path: Path) -> None:
    assert "nothing was stopped" in hocket.attempt("store", "stop", "--data", str(tmp_path)).stderr


def test_a_restore_raises_the_epoch_and_runs_nothing_again(
    lab: Lab, hocket: Terminal, tmp_path: Path
) -> None:
    runs, backup = tmp_path / "runs", tmp_path / "backup"
    with lab.client() as client:
        blocker = client.submit(note_run(runs, "blocker", 16, "exec sleep 600")).job
        eventually(lambda: runs.exists() and len(runs.read_text().splitlines()) == 2)
        ran = client.submit(note_run(runs, "ran", 1)).job
        hocket.run(f"store backup {backup}")
        client.cancel(blocker)
        client.wait(ran)
        forgotten = client.submit(note_run(runs, "forgotten", 1)).job
        client.wait(forgotten)
        epoch = client.cluster().epoch

        def await_true_ends() -> None:
            eventually(lambda: hocket.attempt(f"status {forgotten}").returncode == 0)
            jobs, ends = (blocker, ran, forgotten), ["cancelled", "succeeded", "succeeded"]
            eventually(lambda: [client.status(job).state for job in jobs] == ends)

        assert "--yes" in hocket.attempt(f"store restore {backup}").stderr
        hocket.run(f"store restore {backup} --yes")
        assert client.cluster().epoch > epoch
        await_true_ends()

        fresh = client.submit(note_run(runs, "fresh", 16)).job
        assert int(fresh) > int(forgotten)
        assert client.wait(fresh).state == "succeeded"

        for agents_restart in False, True:
            for agent in lab.agents if agents_restart else ():
                agent.kill()
                agent.start()
            hocket.run(f"store restore {backup} --yes")
            eventually(lambda: set(client.cluster().servers) == {"up"})
            await_true_ends()
            hocket.attempt(f"release {ran}")
            assert client.status(ran).state == "succeeded"
        names = runs.read_text().split()[::2]
        assert (names.count("ran"), names.count("forgotten")) == (1, 1)


def test_a_job_comes_back_with_the_size_that_a_restore_forgot(
    lab: Lab, hocket: Terminal, tmp_path: Path
) -> None:
    backup = tmp_path / "backup"
    with lab.client() as client:
        blocker = client.submit(JobSpec(("sleep", "600"))).job
        eventually(lambda: client.status(blocker).state == "running")
        job = client.submit(JobSpec(("true",), 16, min_accelerators=8, hold=True)).job
        hocket.run(f"store backup {backup}")
        client.release(job)
        assert client.wait(job).accelerators == 8
        client.cancel(blocker)
        client.wait(blocker)
        hocket.run(f"store restore {backup} --yes")
        eventually(lambda: client.status(job).state == "succeeded")
        assert client.status(job).accelerators == 8


def test_the_example_alerts_use_metrics_that_exist(lab: Lab) -> None:
    alerts = (Path(__file__).parents[2] / "deploy" / "alerts.yml").read_text()
    context = client_context(lab.site, lab.site.person())
    url = lab.site.replicas[0].api_url
    urlopen(f"{url}/v1/whoami", context=context).close()  # so that a request has been timed
    with urlopen(f"{url}/metrics", context=context) as answer:
        served = set(re.findall(r"^(?:# TYPE )?(hocket_\w+)", answer.read().decode(), re.MULTILINE))
    assert set(re.findall(r"hocket_\w+", alerts)) <= served


def test_a_shell_that_began_after_the_backup_outlives_the_restore(
    lab, hocket, tmp_path: Path
) -> None:
    hocket.run(f"store backup {tmp_path}/backup")
    script = f"touch {tmp_path}/begun; read word; echo got $word; exit 7"
    words = "shell", f"--site={lab.site.folder}", "--", "sh", "-c", script
    pipes = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.PIPE)
    with subprocess.Popen([sys.executable, "-m", "hocket", *words], text=True, **pipes) as shell:
        eventually((tmp_path / "begun").exists)
        hocket.run(f"store restore {tmp_path}/backup --yes")
        output, errors = shell.communicate("this\n")
    assert (output, shell.returncode) == ("got this\n", 7), errors

"""conda-forge's Python was built for an old glibc, and so lacks some of Linux's calls."""

import subprocess
import sys
from pathlib import Path

import pytest

import hocket
from tests.agent.launches import launch
from tests.installed import CONDA_PYTHON
from tests.waiting import eventually

pytestmark = pytest.mark.skipif(not CONDA_PYTHON.exists(), reason="`make test-tools` installs it")

SAVES = "trap 'echo saved; exit 0' TERM; echo began; sleep 600 & wait"


@pytest.fixture(autouse=True)
def under_conda(monkeypatch):
    monkeypatch.setattr(sys, "executable", str(CONDA_PYTHON))
    monkeypatch.setenv("PYTHONPATH", str(Path(hocket.__file__).parent.parent))


def test_its_agent_runs_a_job_and_after_a_restart_ends_another(unstarted, scheduler):
    unstarted.start(scheduler)
    scheduler.desire(launch("1", "true"))
    assert scheduler.exit_of("1").is_success
    scheduler.desire(launch("2", SAVES))
    eventually(lambda: "began" in scheduler.log("2"))
    unstarted.process.kill()
    unstarted.process.wait()
    unstarted.start(scheduler)
    scheduler.desire()
    eventually(lambda: "saved" in scheduler.log("2"))


def test_its_lab_starts_a_process(tmp_path):
    request = (
        f'{{"command": ["sh", "-c", "echo hi"], "environment": {{}}, "log": "{tmp_path}/log"}}'
    )
    command = [sys.executable, "-m", "hocket.lab.reaper"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as reaper:
        reaper.stdin.write(request.encode() + b"\n")
        reaper.stdin.flush()
        assert int(reaper.stdout.readline()) > 0
        eventually(lambda: (tmp_path / "log").read_text() == "hi\n")

"""The tap on a running lab: its trial, its switches, and how it reaches a job's processes."""

import json
import os
import re
import subprocess
import sysconfig
from pathlib import Path

import pytest

from hocket.cli.main import run
from hocket.client import Client
from hocket.gate.nccl.library import LIBRARY
from hocket.lab.lab import Lab, lab_cluster
from hocket.model.api import JobQuery
from hocket.model.spec import JobSpec
from hocket.model.tap_api import TapTrial
from tests.gate.nccl import programs
from tests.installed import needs

pytestmark = pytest.mark.xdist_group("tap on a lab")

# It starts a communicator of two servers, and says whether that made a tap's file.
PROGRAM = """#!/bin/sh
echo init 5 2 2 0 | VERSION=${VERSION:-22809} ./replay >/dev/null
echo "taps=$(ls "${HOCKET_TAP:-none}" 2>/dev/null | wc -l) path=$LD_LIBRARY_PATH"
"""
# A trial's job whose NCCL crashes if it has loaded the tap.
CRASHING = """./program | grep -q taps=0 || kill -SEGV $$; echo step 0 ms 1; echo weights 1"""


@pytest.fixture(scope="module")
def lab(tmp_path_factory):
    folder = tmp_path_factory.mktemp("tap")
    programs.replayer(folder)
    (folder / "program").write_text(PROGRAM)
    (folder / "program").chmod(0o755)
    with Lab(lab_cluster(2, 1, accelerators_per_server=1), folder / "site", loopback=True) as lab:
        yield lab


@pytest.fixture
def client(lab, monkeypatch):
    """At a site that has proved NCCL 2.28.9."""
    monkeypatch.chdir(lab.folder.parent)
    monkeypatch.setenv("HOCKET_SITE", str(lab.folder))
    monkeypatch.setenv("PATH", sysconfig.get_path("scripts"), prepend=os.pathsep)
    monkeypatch.delenv("LD_LIBRARY_PATH", raising=False)
    with Client.for_site() as client:
        client.record_tap_trial(TapTrial("2.28.9"))
        client.switch_tap(watching=True, holding=False)
        yield client


def output(client, job, node_rank=0):
    client.wait(job)
    return b"".join(page.data for page in client.read_log(job, node_rank)).decode().strip()


def submit(capsys, *words):
    assert run(["submit", "-n2", *words]) == 0
    return capsys.readouterr().out.strip()


@pytest.mark.parametrize(
    ("options", "printed"),
    [
        ("", f"taps=1 path={LIBRARY.parent}"),
        ("--env LD_LIBRARY_PATH=/own", f"taps=1 path=/own:{LIBRARY.parent}"),
        ("--env VERSION=22907", f"taps=0 path={LIBRARY.parent}"),
        ("--no-tap", "taps=0 path="),
    ],
)
def test_each_server_s_process_is_tapped_if_its_version_is_proved(client, capsys, options, printed):
    job = submit(capsys, *options.split(), "--", "./program")
    assert [output(client, job, node_rank) for node_rank in (0, 1)] == [printed] * 2


@pytest.mark.parametrize("options", ["", "--export=NONE", "--export=ALL,LD_LIBRARY_PATH=/own"])
def test_the_steps_of_a_batch_script_are_tapped_on_every_server(client, capsys, options):
    script = f"#!/bin/bash\n#SBATCH -N2 --gpus-per-node=1\nsrun {options} ./program"
    Path("job.sh").write_text(script)
    assert run(["submit", "job.sh"]) == 0
    lines = output(client, capsys.readouterr().out.strip()).splitlines()
    assert lines == [f"taps=1 path={'/own:' * ('own' in options)}{LIBRARY.parent}"] * 2


def test_a_script_s_default_for_an_unset_path_is_kept(client, capsys):
    printed = output(client, submit(capsys, "--", "sh", "-c", "echo ${LD_LIBRARY_PATH:-/default}"))
    assert "/default" in printed


def test_a_job_that_a_tapped_one_submits_inherits_nothing_of_the_tap(client, capsys):
    job = submit(capsys, "--", "sh", "-c", "[ $RANK = 1 ] || hocket submit -- ./program 2>&-")
    assert output(client, output(client, job)) == "taps=0 path="


@pytest.mark.parametrize(
    "crash", ["kill -SEGV $$", "echo 'Signal 11 (SIGSEGV) received by PID 7'; exit 1"]
)
def test_a_job_that_dies_of_a_signal_is_told_so_and_restarts_untapped(client, crash):
    script = f"./program | grep taps=0 || {{ {crash}; }}"
    job = client.submit(JobSpec(("sh", "-c", script), 2, restarts=1)).job
    end = client.wait(job)
    assert (end.state, end.attempt, end.tap) == ("succeeded", 2, None)
    assert sum("while it was tapped" in event.what for event in end.history) == 1


def test_the_doctor_says_what_a_site_without_the_tap_loses(client, capsys):
    def findings():
        run(["doctor", "--json"])
        return [it for it in json.loads(capsys.readouterr().out) if it["check"] == "tap"]

    assert findings()[0]["level"] == "ok"
    assert run(["tap", "off"]) == 0 and "No job" in capsys.readouterr().out
    assert "is not placed by its traffic" in findings()[0]["what"]
    assert run(["tap", "hold"]) == run(["tap"]) == 0
    assert re.search(r"(?s)may be held.*NCCL 2\.28\.9 .* passed", capsys.readouterr().out)


def test_a_trial_in_which_the_tap_crashes_withdraws_its_version(client, capsys):
    assert run(["doctor", "--nccl", "--", "sh", "-c", CRASHING]) == 1
    assert "died of signal 11" in capsys.readouterr().out
    assert "2.28.9" not in client.tap().proved


@pytest.mark.parametrize(
    "script",
    [
        "exit 3",
        "true",
        "echo step 0 ms 1; echo weights 1",
        "./program; echo step 0 ms 1; echo weights 1",  # its steps are too short to be a loop
        "./program; echo step 0 ms 200; echo weights $$",  # it is not deterministic
    ],
)
def test_a_trial_that_shows_nothing_records_nothing(client, capsys, script):
    before = client.tap()
    assert run(["doctor", "--nccl", "--", "sh", "-c", script]) == 1
    assert "nothing was recorded" in capsys.readouterr().out and client.tap() == before


@needs("torch")
@pytest.mark.slow
def test_a_trial_of_real_pytorch_is_recorded(client, capsys):
    """On a busy machine it may fail by its timing, which is not judged here."""
    run(["doctor", "--gloo"])
    trial = client.tap().trials[-1].trial
    assert trial.library == "gloo", capsys.readouterr().out
    assert not any("weights" in fault or " run, " in fault for fault in trial.faults)


@pytest.mark.parametrize(
    "line",
    [
        "hocket submit --no-tap job.sbatch",
        "hocket submit --file job.toml",
        "sbatch --no-tap job.sbatch",
        "SBATCH_NO_TAP=1 sbatch job.sbatch",
        "salloc --no-tap -N2 --gpus-per-node=1 true",
        "hocket shell -n2 --no-tap -- true",
    ],
)
def test_every_way_of_submitting_can_opt_out(client, tmp_path, line):
    (tmp_path / "job.sbatch").write_text("#!/bin/sh\n#SBATCH -N2 --gpus-per-node=1\ntrue")
    (tmp_path / "job.toml").write_text('command = ["true"]\naccelerators = 2\ntap = false')
    script = f'hocket slurm-commands bin && PATH="$PWD/bin:$PATH" && {line}'
    subprocess.run(["sh", "-c", script], cwd=tmp_path, stdin=subprocess.DEVNULL, check=True)
    end = client.wait(client.jobs(JobQuery(limit=1)).jobs[0].job)
    assert (end.state, end.spec.tap, end.tap, len(end.tasks)) == ("succeeded", False, None, 2)
